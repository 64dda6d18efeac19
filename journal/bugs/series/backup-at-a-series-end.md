# A series was called ended before its segments had manifests

Three models found it separately, each testing 0.9.0 from outside.

**How it showed.** Wait for `complete` or `cancelled`, and copy the stores' folders at once. Restored from that copy, the last projections and volumes got 503 `manifest_missing`.
If the ledger was lost at that moment, `rebuild` brought back a complete series whose data got 404.

**Cause.** [The fix for scans](../recovery/backup-at-a-scans-end.md) has the status wait for the scan's first manifest. That of a series lists only its flats and darks. Its segments got theirs at their next audit.

**Fix.** A series' first manifest is written after those of all its segments. The ledger's index of ended scans names the ones that may lack theirs, so a new leader finds them too.
The event feed had the same gap for every scan: it said `complete` without waiting for any manifest. It now waits as a status does.

**Cost.** The status of a series that has just ended comes later by two ledger writes, one read and one synced write on two stores. An event of a scan's end comes as late as its status. Slices and `tail_s` do not wait.

**Test.** `test_nobody_hears_of_a_series_end_before_all_its_folders_have_manifests` in `tests/coordinator/test_segments.py`.
