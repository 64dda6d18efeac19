# An unanswered rival hid an acknowledged frame from `rebuild`

Found by a model that tested [the rebuilding of unfinished scans](bug-lost-ledger-strands-unfinished-scans.md) from outside.

**How it showed.** One store answered 503 for a frame, and another acknowledged other pixels in its place. After the ledger's loss, `rebuild` could not tell which had won. It named the frame, and left it out.

**Cause.** Only the process that had answered 503 knew that the winner must be noted on the stores.

**Fix.** Each store that takes a copy now says if its disk has other pixels for that slot. The writer then saves the winner's record before it answers.
A rival on any other store is dropped at the leader's next look at the running scans, within 15 s. It used to stay until the scan stalled or ended.

**The second fix.** That left a rival which lies only on stores that took no copy of the winner, and which no leader has seen. Only a write after *every* commit can tell the two apart.
So a store now syncs an eight-byte *receipt* of each recorded frame before it answers, in one file for all scans, and `rebuild` asks for those of contested slots. It keeps the last half million or more. That replaced its memory of the frames that had got 503.

Going by the number of copies was weighed again. A rival has two as well if the ledger was what failed, and the winner has one if a store's disk went with the ledger. It would then have chosen the wrong pixels.
A sidecar after every commit would have doubled the requests between stores. If the acknowledging store's disk is lost too, or hangs for half a second, the slot is named and left out as before.

Marking the frame that got 503 as the loser would give wrong pixels, since it may be sent again through another store, and win.

**Cost.** One more sync before each acknowledgement, shared by all that are ready, and up to 8 MB of disk. A store counts the blobs of each slot while a scan's index is in memory. The leader's look also asks the scan's other stores.

**Tests.** `test_a_rebuild_knows_a_frame_whose_rival_lies_only_on_stores_that_were_down`, `test_a_frame_that_got_503_does_not_hide_the_one_that_was_acknowledged_in_its_place`, and `test_a_running_scans_frame_that_lost_its_slot_leaves_stores_that_hold_nothing_else`.
