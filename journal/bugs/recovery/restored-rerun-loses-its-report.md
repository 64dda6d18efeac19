# A restored re-run lost its report

Found by a model testing the fixes of restores from outside.

A backup had a running series, and a re-run that had caught up with it. After a restore, `finish` was repeated before `rebuild`. The re-run needed no worker, so it completed at once from the backup's state, which lacked its report. A rebuild leaves a complete scan as it is.

A re-run that may have ended before the restore got no leases already. Now it does not complete either, until it is cleared or rebuilt. That wait is the cost.

The test is the last in `tests/system/test_reviving.py`.
