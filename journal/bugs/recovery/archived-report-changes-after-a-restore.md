# A cancelled, archived scan got an earlier report after a restore

A model that tested restores saw it now and then, for a series.

**Cause.** The backup had all the scan's frames, but not the workers' last checks. An audit found nothing more in the archive, and so cancelled the scan without reading its manifest. If `rebuild` came first, all was well.

**Fix.** The audit takes the archived checks before it cancels the scan.

**Test.** `test_a_cancelled_scan_that_is_found_in_the_archive_keeps_its_report`, which pauses the worker until the backup is taken.
