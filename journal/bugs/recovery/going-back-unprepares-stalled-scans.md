# After a return to 0.9.0, `rebuild` left out stalled scans

Found by a model that tested upgrades from outside.

**How it showed.** A cluster was upgraded, went back to 0.9.0, had its stores' disks replaced one by one, and was upgraded again. After the ledger's loss, `rebuild` brought back
neither a stalled scan nor a stalled series, with 260 acknowledged frames: "Nothing sound in it names its scan".

**Cause.** The first upgrade had marked their headers as prepared for a rebuild. Release 0.9.0 keeps that mark, but repairs no sidecars, so their declarations went with the disks.
It then noted what was left as their layout, and so the next leader saw no cause for an audit.

**A fix that was too narrow.** An earlier one withheld the mark until `finalize` only from scans with measured angles.

**Fix.** No scan gets the mark before `finalize`. Until then each leader prepares every stalled scan once, and remembers that only for its term. The same mistake had three other forms:

| What was lacking | Now |
|---|---|
| The angles that stores of 0.9.0 took for a scan that never stalls, and the receipts of all their frames | Preparing a scan saves all its frames' records as a `winners` sidecar. `finalize` has that done for running scans with measured angles |
| The order of publications that a leader of 0.9.0 gave to readers, for an unfinished series | The stores are owed those, as after a read while none could write |
| Receipts stayed behind when a drain or a repair moved their frames. With an unanswered rival on a store that was down, `rebuild` named the frame and left it out | An audit saves the records of an unfinished scan's frames as a `winners` sidecar before it gives them new holders |

Copying the file of receipts in a drain was weighed. That would not help after a disk's failure, and the file is of all scans.
The last row is not waited for if no store takes the sidecar, since a frame's own copies come first.

**Two faults of this fix**, found by a model that tested it from outside:

- A disk that was replaced under its old name changed no holder, so its frames were not described. Now they are, after each round of copies.
- A frame that was retaken between a restore and `rebuild` left a winner whose pixels were then dropped, and a second rebuild left out the retake. A winner that no store has now gives way to one that is there, or to a frame with a receipt.

**After 0.10.0.** That release still set the mark too early, and its stores refuse each other's receipts. So second receipts wait for cluster version 8, and the mark is a new field, `is_prepared`, which only that version sets.

**Cost.** About 60 bytes a frame, on two stores, at a scan's first stall and whenever the frames of an unfinished scan move. Before `finalize`, that is at each stall, and each takeover loads every stalled scan.

**Tests.** The last four in `tests/coordinator/test_rebuilding.py`, `test_frames_that_are_copied_to_a_replaced_disk_are_described_anew`, `test_publications_that_0_9_0_gave_of_an_unfinished_series_outlast_the_ledger` and
`test_a_rebuild_knows_a_retaken_frame_although_both_stores_with_its_receipt_have_been_drained`.
