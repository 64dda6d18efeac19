# Epochs, and proofs that last

**Problem.** In 0.11.0 an offer counted against a frame for ever, and the receipt that cleared it expired. Stores took frames between a restore and `rebuild`,
and two machines' clocks decided which scans were from before it. Each could cost acknowledged frames.

## What proves a frame

| Option | Verdict |
|---|---|
| An offer with every batch | It needs no leader. But every large frame gets a second blob, which doubles listings and repairs, for an event that is rare |
| Claim the scan before writing a frame | No loser writes anything. But a store that fails next leaves an empty scan bound, and the sender's next try gets 409 |
| The loser's frames are dropped at once | The winner may be writing the same pixels to the same store |
| Receipts that never expire | They grow without bound, and do not move with the frames |
| The leader turns receipts into lists of winners | Chosen. Those are blobs beside the frames, so they are repaired and drained with them. 0.11.0 reads them, and its scans get them |

A scan is listed each time that it stalls. A running one is listed once the stores have taken a third of the receipts that they keep, twice over. So short scans pay nothing.
A store now also reads the binding when it meets a scan, and so writes a rival's frames only in a race for the first one, or around a handover.

That leaves half a million frames with no leader, and scans of 0.11.0 that are lost before their first audit. `rebuild` then names the frames, and exits with 1.
It cannot tell those from frames that were truly refused, so on stores that have ever dropped receipts it names both.

## Who is held back

| Option | Verdict |
|---|---|
| Refuse everything until `rebuild` has ended | An archive that is away would stop all new scans |
| The leader closes the scans' doors | Stores commit before any leader has started |
| The leader catches up all scans as it starts | A store that the backup does not know may not be running yet |
| Stores compare the scan's epoch with the ledger's | Chosen. They do so when they meet a scan, before they write, and each commit expects that epoch |

A commit makes one more comparison. A scan is let go by a key of its own, which an earlier release ignores.

**A wrong guess.** I took the epoch to be fixed while a leader runs. The simulator's first seeds hung: an etcd ledger wrote its loss twice, at its founding and a second later, and a running ledger can accept one too.
Both writes now have the time of the operator's file, and a leader that sees another epoch reads its catalog again.

**Tests.** `checker/sim/restoring.py`, which `tests/system/test_restoring.py` runs.
