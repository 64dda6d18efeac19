# `rebuild` missed a scan that was deleted meanwhile

A model that tested restores saw it exit with 1 for that. In two runs with seven such deletions each, the scans stayed deleted, and their folders were erased.

**Cause.** Any step's failure made its scan count as lacking, even a 410.

**Fix.** At its end, it names nothing of a scan that the ledger has as deleted. Catching the 410 would not do, since a step may also fail on a folder that has just been erased.

**Test.** `test_a_scan_that_is_deleted_during_a_rebuild_is_not_missed`.
