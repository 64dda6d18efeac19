# A drain waited for ever for leftovers of an archived scan

Found by a model testing the operator's tools from outside. Script: `drain_waits_for_archived_scan`, also with `--unmounted`.

**How it showed.** A store was down while a scan was archived, and came back with its copies. If the archive had lost a frame of it, or was not mounted, the store's drain never ended.

**Cause.** Such copies are rightly kept until the archive vouches for them, but nothing moved them.

**Fix.** They are handed over to two other machines, like any blob that may not be dropped.

**Cost.** They take room on three stores until the archive is whole again, or the scan is deleted.

**Test.** `test_a_drain_takes_along_the_leftovers_of_an_archived_scan_that_has_lost_a_frame`.
