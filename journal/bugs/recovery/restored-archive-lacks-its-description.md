# `rebuild` left out archived scans that had been restored from the stores' backup

Found by a model that tested the operator's tools from outside.

**How it showed.** Archived scans lost their folders in the archive, and were put back on the stores as the manual says. The stores archived them again, and erased their copies.
After the ledger's loss, `rebuild` left out those that no reader had touched.

**Cause.** Only the check of a whole scan wrote its `scan.json`, and the next may be a day away. The check of the blobs that the stores held did not. `rebuild` takes a folder without that file for an archiving that never ended.

**Fix.** Every check of a scan's frames or slices mends its `scan.json` too. So the stores keep their copies until it is there.

**Cost.** One more small read in each of the archive's trees, for such a check.

**Test.** `test_an_archived_scan_that_is_restored_on_the_stores_gets_its_description_before_they_let_go_of_it`.
