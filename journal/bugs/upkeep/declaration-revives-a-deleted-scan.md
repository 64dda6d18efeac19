# A restored leader's own declaration brought a deleted scan back

Found by a model that tested restores from outside. Every store had a new disk, and deleted scans returned as lost.

**Cause.** An inherited tombstone counts only if no folder contradicts it. The audit of the backup's stalled scan had made one, for its declaration.

**Fix.** Until a rebuild, audits declare no scan of which the stores have nothing.

**Test.** `test_a_restored_ledger_makes_no_folder_for_a_scan_that_was_erased`.
