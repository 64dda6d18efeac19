# A sick standby or member counted as a spare

Found by a model testing from outside (`leads/standby_with_hung_disk_counts_as_spare`, `leads/lossy_member_counts_as_spare`).

**How it showed.** `ready` succeeded and health had a node to spare. Stopping a sound node then stopped the cluster.

**Cause.** Both faults were found only by the work that they held up, and a spare has none. A disk was called hung only when a write waited for the mark. A network was judged only after a late call, and that verdict did not count against `can_lose`.

**Fix.** Every write of the mark is timed. Each member and coordinator races against the members every 2 s, and a lost race starts the usual trial against its rivals. One that is outrun is no spare, for health and for `ready`.

**A failed attempt.** Only counting the existing verdict did nothing for an idle follower: in the simulator it was never named.

**Cost.** Each of those nodes sends eight echoes of 2 kB to each member every 2 s.

**Test.** `test_a_standby_whose_disk_hangs_is_no_spare` and `test_a_member_or_a_standby_behind_a_bad_port_is_no_spare_for_as_long_as_that_lasts` in `tests/system/test_sick_leaders.py`.
