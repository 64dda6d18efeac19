# Ending a restored scan dropped its later frames

A model suspected it from the code of `rebuild`, and another reproduced it with real processes.

**How it showed.** A ledger was restored from a backup that had 12 of a scan's 30 acknowledged projections. The scan was cancelled before `rebuild`, and the other 18 were erased.
So were a series', and finishing one at the length that its status gave did the same.

**Cause.** Once a scan has ended, an audit drops every blob without a record. It spared them only beside a fuller manifest, which an unfinished scan lacks.

**Fix.** Cancelling or finishing a scan from before the restore first rebuilds that one scan. So it has its frames before it ends, or turns out to have ended long ago.

Sparing the orphans instead would have kept them with no way back, since an ended scan's records never change. Archiving would also have erased them.
The other ways to end were read, and lose nothing. A stall drops only the rivals of recorded frames, a scan fails only once it has all its frames, and a deletion is meant to erase them.

**Cost.** Between a restore and the first complete `rebuild`, those two requests get 503 for such a scan while a store of the tier is down and not drained.

**Test.** `test_ending_it_costs_no_frame_that_was_saved_after_the_backup` in `tests/system/test_clearing.py`.
