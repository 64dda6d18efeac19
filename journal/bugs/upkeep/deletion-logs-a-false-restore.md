# A deletion during an audit was logged as a restored ledger

Found by a model that tested the stores from outside. Script: `copies/deletion_logs_a_false_restore`.

**How it showed.** The leader logged "The ledger is from a backup" on a sound cluster.

**Cause.** The deleted scan no longer named its manifest, which then seemed to be further than the ledger.

**Fix.** The audit looks for a deletion before it says so. So does the archiver, whose line was later found in the log of an outside record.

**Cost.** None.

**Tests.** `test_a_scan_that_is_deleted_during_its_audit_is_not_taken_for_one_from_a_backup` and `test_a_scan_that_is_deleted_while_it_is_archived_is_not_taken_for_one_from_a_backup`.
