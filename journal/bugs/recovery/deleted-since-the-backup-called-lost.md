# A scan that was deleted after the ledger's backup was called lost

Found by a model that tested restores from outside.

**How it showed.** Between a restore of the ledger and `rebuild`, the leader raised `data_lost` for such a scan, and advised putting its files back.

**Cause.** Only `rebuild` read the stores' tombstones.

**Fix.** A leader that finds the ledger restored and not rebuilt reads them before its first audit. What those scans lack counts as unreachable, with the advice to run `rebuild`.
It deletes nothing, since only `rebuild` weighs a tombstone against what contradicts it.

**Cost.** One call to each store at such a takeover. If no store with the tombstone answers it, the alarm is raised as before.

**Test.** `test_a_scan_that_was_deleted_after_the_backup_is_not_called_lost_before_the_rebuild`.
