# Repair waited too long, and misjudged what it saw

**Found by** the authors of 0.7.0, by models that reviewed the fixes, and by one that tested the operator's tools from outside (`second_copies_unseen_after_restore`).

| How it showed | Cause | Fix |
|---|---|---|
| Takeovers kept a silent store's data on one machine for ever | Each leader counted the grace from its own start | The ledger has the seconds that are used. A date would count a stop of the whole cluster too |
| Data was called lost while a silent store had it | Only the recorded holders had to answer, but a repair's copy is recorded a round later | It is unreachable until every store that could have it has answered. Slices are recomputed all the same |
| `repairs_pending` was 0 while an audit made its first copies | A turn became a repair only when it ended | It does as soon as its plan shows a single copy |
| After a restore, a scan that had got more frames was called archived before the archive had them | The archive's description was enough | The stores write what it lacks first |
| After a restore, a scan was lost although `second-copies/` had all of it | Only the first tree was listed | Both are |
| Leftovers of an archived scan stayed while others were archived | Archiving takes its turns back to back | It gives way to one that has waited 10 s |

**Costs.** One small write a second while a store is in its grace. A frame is called lost later while any store of the tier is down, and an `incomplete` re-run waits for that. Draining that store ends the wait.

A backup from between a scan's end and its first audit had no manifest. That has [its own entry](../recovery/backup-at-a-scans-end.md).

**Tests.** The last ones in `tests/coordinator/test_upkeep.py` and `tests/system/test_kept_data.py`, and `tests/coordinator/test_repair.py`.
