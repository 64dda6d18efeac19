# A held scan got old flats after 50 later scans

Found by a model testing the fixes of bridges from outside, with `held_scan_gets_old_flats_after_50_scans`. It was a gap in [the fix for a read-only spool](../bridges/read-only-spool-lends-old-flats.md).

**How it showed.** A scan was rightly held, as the spool did not know the one before it. After 50 more scans or re-runs and a restart, it was sent with the flats of the scan before last.

**Cause.** The bridge read only the first page of the cluster's list.

**Fix.** It reads every page. The list goes by acceptance and not by name, so it cannot stop early.

**Cost.** One request for each 50 scans with the prefix, whenever flats are borrowed from a scan of an earlier start. That delays such a scan on a cluster with a long history, and was not timed.
The pages are no snapshot: a deletion between two requests can hide one name.

**Test.** `test_a_scan_that_the_spool_does_not_know_is_found_behind_pages_of_later_ones` in `tests/bridges/test_previous.py`.
