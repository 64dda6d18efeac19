# A drain from the backup hid stores from `rebuild`

Found by a model that tested restores from outside.

**How it showed.** Two stores were drained at the backup, and used again afterwards. After the restore they started late, and `rebuild` exited with 0 without their scans. A cancellation then erased acknowledged frames.

**Cause.** A silent store was excused if the ledger had it as draining, however old that ledger was.

**Fix.** Until a rebuild has succeeded, only drains that were asked for since the loss excuse a store. The ledger keeps their names.

**Cost.** A store that really is gone must be drained once more.

**Test.** `test_a_drain_that_only_the_backup_knows_of_excuses_no_store_from_a_rebuild`.
