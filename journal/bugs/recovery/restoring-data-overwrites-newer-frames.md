# The steps that restore a scan's data could destroy newer frames, or restore nothing

Found by a model that tested restores from outside.

**How it showed.** Restoring one lost flat of a running series, on two stores in a loop, lost hundreds of projections. And for a scan without its manifest, the steps copied no folder.

**Cause.** The backup's packs replace newer ones, so repair must run between two stores. But `ready` said `Data is LOST` at its first answer, before the leader had missed the store, and the manual says to go on then.
In the second case nothing gave the scan's id, and repair had already made the folders that the store was to lack.

**Fix.** That verdict must be steady for as long as a good one. The manual's `cp` keeps the files that it replaces, and the warning has the id.

**Test.** `test_a_loss_is_told_only_after_the_repairs_that_a_restart_brings`.
