# An unanswered rival hid an acknowledged frame from `rebuild`

Found by a model that tested [the rebuilding of unfinished scans](../series/lost-ledger-strands-unfinished-scans.md) from outside.

**How it showed.** One store answered 503 for a frame, and another acknowledged other pixels in its place. After the ledger's loss, `rebuild` could not tell which had won. It named the frame, and left it out.

**Cause.** Only the process that had answered 503 knew that the winner must be noted on the stores.

**Fix.** Each store that takes a copy now says if its disk has other pixels for that slot. The writer then saves the winner's record before it answers.
A rival on any other store is dropped at the leader's next look at the running scans, within 15 s. It used to stay until the scan stalled or ended.

**The second fix.** That left a rival which lies only on stores that took no copy of the winner, and which no leader has seen. Only a write after *every* commit can tell the two apart.
So a store now syncs an eight-byte *receipt* of each recorded frame before it answers, in one file for all scans, and `rebuild` asks for those of contested slots. It keeps the last half million or more. That replaced its memory of the frames that had got 503.

Going by the number of copies was weighed again. A rival has two as well if the ledger was what failed, and the winner has one if a store's disk went with the ledger. It would then have chosen the wrong pixels.
A sidecar after every commit would have doubled the requests between stores.

**The third fix.** The receipt was on one disk, which may go with the ledger's machine. From cluster version 7 on, it goes to two machines, which are chosen as for a frame.
All receipts that are ready share one request, so there is at most one for each of a store's calls to the ledger. They have a hedger of their own, so that a slow receipt moves no frames.

At first the wait ended after half a second. [It no longer does](slow-disks-skip-receipts-and-marks.md).

Marking the frame that got 503 as the loser would give wrong pixels, since it may be sent again through another store, and win.

**Cost.** One more sync on each of two machines before each acknowledgement, shared by all that are ready, and up to 8 MB of disk. A store counts the blobs of each slot while a scan's index is in memory. The leader's look also asks the scan's other stores.

The second receipt was timed in its worst case: frames of 64 bytes, one a request, to three stores on three crowded cores. The runs took turns.

| Senders | Receipts | Acknowledgement at p50, ms | The stores' CPU a frame, ms |
|---|---|---|---|
| 1 | One | 14.2, 11.0, 13.0 | 6.5, 5.9, 5.7 |
| 1 | Two | 18.7, 13.5, 18.6 | 8.5, 7.7, 8.4 |
| 24 | One | 48, 43, 39 | 2.3, 2.1, 2.1 |
| 24 | Two | 49, 50, 55 | 2.5, 2.4, 2.7 |

**Tests.** `test_a_rebuild_knows_a_retaken_frame_although_the_store_that_acknowledged_it_was_lost_with_the_ledger`, `test_a_rebuild_knows_a_frame_whose_rival_lies_only_on_stores_that_were_down`, `test_a_frame_that_got_503_does_not_hide_the_one_that_was_acknowledged_in_its_place`, and `test_a_running_scans_frame_that_lost_its_slot_leaves_stores_that_hold_nothing_else`.
