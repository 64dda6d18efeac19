# Work between a restore and `rebuild` lost frames, or whole scans

Found on 0.11.0 by models that tested it from outside: `rebuild_skips_scan_that_was_bound_anew`, `rebuild_strands_a_complete_scan` and `old_results_complete_a_restored_scan`.

**How it showed.** A refused retake bound the restored scan, and all its frames were gone. A complete scan whose name was taken stayed out of reach. A worker's old results completed a scan that had no centre.

**Cause.** Only the manual kept senders and workers away.

**Fix.** Stores hold back the frames of a scan of an earlier [epoch](../../epochs.md). An ended scan comes back as `NAME~ID`, as an unfinished one does. Results are passed over while their scan has no centre, or may have ended.

**Test.** `tests/system/test_restoring.py`, and `test_no_other_acquisition_can_bind_a_scan_between_a_restore_and_the_rebuild` in `tests/system/test_acquisitions.py`.
