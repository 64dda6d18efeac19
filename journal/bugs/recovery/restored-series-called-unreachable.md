# After a restore, a series' frames were called unreachable

**Found by** a model testing restores from outside. `ready` failed for good, although the frames could be read.

**Cause.** `archive_after_s` had archived a full segment of a series that was still running. The restored ledger knew only its beginning, and `rebuild` adopts no segment of a running series.

**Fix.** None of its own. A running series now stays on the stores, so a segment is archived only with its series, which `rebuild` then adopts whole.

**What stays.** A segment that 0.9.0 archived, of a series that is still running at a restore, was not tried.

**Check.** The script passed. Since `rebuild` brings back a running series' later frames too, it must finish the series at its whole length, and passes then. `test_a_restored_series_that_was_old_enough_to_archive_is_whole_and_raises_no_alarm` takes those steps.
