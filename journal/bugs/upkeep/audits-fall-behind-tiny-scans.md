# Audits fell behind tiny scans for good

Seen by a model that measured a long history, and [noted then](../../losses.md).

**How it showed.** 48 senders each opened a scan, saved one frame and cancelled it, on three cores and SQLite. At about 90 scans a second, `audits_pending` reached 2,086 in 25 s.
Deletions wait in that queue, and the ledger keeps each scan's records until its turn.

**Cause.** There were four turns, whatever a scan's size. A tiny scan's audit mostly waits, for the ledger and the stores, and any number of senders wait side by side.

**Fix.** Scans of up to 8 MB that have just ended, stalled or been deleted have up to 64 further turns. The first audit also names the [first manifest](../recovery/backup-at-a-scans-end.md), and needs no second round.
With both, the same load kept 212 to 283 pending from the 20th to the 65th second, and none 5 s after its end. The two changes were not measured apart.

Refusing scans while the queue is long would bound it for any load, but would refuse work that fits. The second look that stores ask for, 2 s after their last write, still takes an ordinary turn. It is one summary.

**Cost.** The audits now take their share of the leader while the scans come. In single runs, the first 25 s had 2,243 scans before, and 2,344 and 2,016 after. The longer run fell to 65 a second.

**Test.** `test_tiny_scans_that_end_or_are_taken_over_are_audited_together_and_large_ones_in_turn`.
