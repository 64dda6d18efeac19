# A drain called a store empty although it held scans that the ledger had forgotten

Suspected by a model testing drains from outside. It was shown by a test of the leader alone, and not on a cluster.

**Cause.** `scans_to_move` counted only folders that have a header. After a ledger is restored, the others may be someone's only copy.

**Fix.** They count too, and `some_to_move` names them. No audit can move them, so the drain waits until the operator has.

**Cost.** That wait. A store that is down cannot say what it holds, so its drain still goes by the records alone.

**Test.** `test_a_drain_waits_for_a_folder_that_the_ledger_has_forgotten_to_be_moved_by_hand`.
