# An unanswered rival hid an acknowledged frame from `rebuild`

Found by a model that tested [the rebuilding of unfinished scans](bug-lost-ledger-strands-unfinished-scans.md) from outside.

**How it showed.** One store answered 503 for a frame, and another acknowledged other pixels in its place. After the ledger's loss, `rebuild` could not tell which had won. It named the frame, and left it out.

**Cause.** Only the process that had answered 503 knew that the winner must be noted on the stores.

**Fix.** Each store that takes a copy now says if its disk has other pixels for that slot. The writer then saves the winner's record before it answers.
A rival on any other store is dropped at the leader's next look at the running scans, within 15 s. It used to stay until the scan stalled or ended.

**What is left.** The rival lies only on stores that took no copy of the winner, and no leader has seen it before the ledger is lost.
Swap the two frames' roles, and every disk has the same bytes. So only a second synced write after *every* commit could tell them apart. That was not built, and the case keeps an expected failure.

Marking the frame that got 503 as the loser would give wrong pixels, since it may be sent again through another store, and win.

**Cost.** A store counts the blobs of each slot while a scan's index is in memory. The leader's look also asks the scan's other stores.

**Tests.** `test_a_frame_that_got_503_does_not_hide_the_one_that_was_acknowledged_in_its_place`, and `test_a_running_scans_frame_that_lost_its_slot_leaves_stores_that_hold_nothing_else`.
