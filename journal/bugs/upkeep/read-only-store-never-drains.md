# Drains and moves that never ended

Scripts: `stores/read_only_store_never_drains`, `stores/backup_folder_blocks_drain`, `stores/slices_never_reach_the_tier`. Found by a model testing the stores of 0.7.0 from outside.

| How it showed | Cause | Fix |
|---|---|---|
| A store with a read-only disk was never drained | A drain waits for drops, which failed | Such a store stops listing what it was told to drop, until its disk takes writes again. It also starts, and reports trouble |
| A folder `ID.bak` stopped a drain | Its name was sent back in a request, which was refused whole | Only folders that are named like a scan's id are listed |
| Over a slow link, slices never reached the tier | Each copy had a fixed time, however many shared the link, so all were cut off together | The time is made four times as long after a timeout, and then follows what copies take |

Giving up only on silence was considered for the last. A store whose disk hangs is not silent, so it would hold a turn for a minute at every first try.

**Cost.** The first round over a slow link is still wasted. After slow copies, a hung store holds a turn for longer. What a read-only store has given up stays on its disk,
and is listed again after a restart. Nothing was timed.

Tests: those about a read-only disk and a backup in `tests/store/test_failing_disks.py`, and `test_copies_that_share_a_slow_link_get_the_time_that_they_need`.
