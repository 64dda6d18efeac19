# Ending a restored scan dropped its later frames

A model suspected it from the code of `rebuild`, and another reproduced it with real processes.

**How it showed.** A ledger was restored from a backup that had 12 of a scan's 30 acknowledged projections. The scan was cancelled before `rebuild`, and the other 18 were erased.
So were a series', and finishing one at the length that its status gave did the same.

**Cause.** Once a scan has ended, an audit drops every blob without a record. It spared them only beside a fuller manifest, which an unfinished scan lacks.

**Fix.** Cancelling or finishing a scan from before the restore first rebuilds that one scan. So it has its frames before it ends, or turns out to have ended long ago.

Sparing the orphans instead would have kept them with no way back, since an ended scan's records never change. Archiving would also have erased them.
The other ways to end were read, and lose nothing. A stall drops only the rivals of recorded frames, a scan fails only once it has all its frames, and a deletion is meant to erase them.

A model that tested the fix from outside found two holes. It did not ask stores that had joined again after the backup, whose frames were then dropped.
And it did without an archive that was away, or was begun after the backup, so `finish` cut an archived series short for good. It now looks wherever `rebuild` does, and refuses on any doubt.

**Cost.** Between a restore and the first complete `rebuild`, those two requests get 503 for such a scan while a store or the archive is away, or one of its frames is in doubt.

**Test.** `test_ending_it_costs_no_frame_that_was_saved_after_the_backup` and the next two in `tests/system/test_clearing.py`.
