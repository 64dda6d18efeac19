# A drain called a store empty although it held scans that the ledger had forgotten

Suspected by a model testing drains from outside. A test of the leader alone showed it first.

**Cause.** `scans_to_move` counted only folders that have a header. After a ledger is restored, the others may be someone's only copy.

**Fix.** They count too, and `some_to_move` names them. No audit can move them, so the drain waits until the operator has.

**A store that is down** cannot say what it holds. At first it counted nothing, and a model testing from outside ended a waiting drain by a restart (`restart_ends_waiting_drain`).
Then it counted what the present leader had seen during the drain. That went with a takeover, and a drain that began after the store's death had seen nothing (`takeover_ends_waiting_drain`).

Now every search for leftovers notes each store's unknown folders, drain or not, and the ledger keeps up to 50 for each. A folder that is seen for the first time is also
put down to the stores that did not answer, so one that has been down since the restore is covered by the other copy. Only a store's own listing clears it.

**Rejected.** Counting whatever unknown folders the running stores have needs no record. But it ends the drain once the operator has cleared those, when the dead store may have the last copy.

**Cost.** The wait, and one small write when the folders change. The drain of a dead store with such folders never ends, even if it only may have them, and undoing it no longer clears them.
The manual and the command say when such a store can leave the file all the same. If both holders of a forgotten scan have been down ever since the restore, nothing shows that it existed. That is two failures at once.

**Tests.** Those about forgotten folders in `tests/coordinator/test_drains.py`, such as `test_a_forgotten_folder_still_counts_after_a_takeover_while_its_store_is_down`.
