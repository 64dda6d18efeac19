# A takeover threw away a series' sums

**Found by** a model that tested admission from outside (`takeover_restarts_a_series`).

**How it showed.** After a takeover most workers began their volumes again, and a small scan's tail went from 0.3 to 9 s.

**Cause.** The new leader opened volumes only at its first tick. Workers that reported sooner got orders without them.

**Fix.** A worker's first report opens the volumes that it names. If their segments must be loaded first, its answer waits for up to a second.

**Cost.** That wait. If loading takes longer, those sums are still made again.

**Test.** `test_a_new_leader_adopts_the_sums_of_volumes_from_the_very_first_reports` in `tests/coordinator/test_standing.py`.
