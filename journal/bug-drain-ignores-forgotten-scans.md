# A drain called a store empty although it held scans that the ledger had forgotten

Suspected by a model testing drains from outside. It was shown by a test of the leader alone, and not on a cluster.

**Cause.** `scans_to_move` counted only folders that have a header. After a ledger is restored, the others may be someone's only copy.

**Fix.** They count too, and `some_to_move` names them. No audit can move them, so the drain waits until the operator has.

**Cost.** That wait. A store that is down cannot say what it holds, so it counts what this leader last saw there, until the drain is undone.
At first it counted nothing, and a model testing from outside ended a waiting drain by a restart (`restart_ends_waiting_drain`).

**Still open.** What a leader saw is only in its memory. So a takeover while the store is down forgets those folders, and the drain ends. So does one that begins while the store is down.
The files stay on its disk. No fix was tried. `test_a_forgotten_folder_still_counts_after_a_takeover_while_its_store_is_down` is expected to fail.

**Tests.** `test_a_forgotten_folder_still_counts_while_its_store_restarts` and `test_a_drain_waits_for_a_folder_that_the_ledger_has_forgotten_to_be_moved_by_hand`.
