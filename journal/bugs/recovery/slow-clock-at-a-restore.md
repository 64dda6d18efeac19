# A slow clock at a restore erased frames, and renumbered publications

Found on 0.11.0 by a model that tested it from outside: `slow_clock_at_a_restore_erases_frames` and `slow_clock_at_a_restore_reorders_slices`.

**How it showed.** A scan that was cancelled before `rebuild` lost 30 of 40 frames.

**Cause.** `may_lack_records` compared the leader's time of acceptance with the ledger's time of the loss.

**Fix.** It compares [epochs](../../epochs.md), for equality. `keep` no longer moves a scan into the new one before the rebuild.

**Test.** `test_a_scan_that_is_cancelled_under_a_wrong_clock_keeps_its_frames` in `tests/system/test_restoring.py`.
