# A restore reordered a scan's publications

**Found by** a chance failure of a test, and shown from outside by a model. A reader who went on from its number missed a slice.

**Cause.** The backup caught the scan on its way, and workers completed it anew before `rebuild` ran.

**A fix that was none.** Once `rebuild` halted such scans, the script passed, but only because the command won the race.

**Fix.** A running scan that was accepted before the ledger last accepted a loss gets no leases until the leader has looked on the stores and in the archive.
If either has a fuller manifest that agrees with it, it waits for `rebuild`, and its status says so.

**Cost.** Such a scan also waits while two store machines or the archive cannot be read.

**Test.** `test_a_rerun_that_the_backup_caught_is_not_computed_again_however_late_the_rebuild_comes` in `tests/system/test_rebuilding.py`.
