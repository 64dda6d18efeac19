# A scan that was found in the archive got a false tail

Found by a model that tested restores from outside. It had no tail, or was said to have missed its deadline.

**Cause.** An audit completed the backup's header anew, and the tail was worked out from today's clock.

**Fix.** It takes the tail from the label of the archive's manifest.

**Test.** `test_a_scan_that_is_found_in_the_archive_keeps_its_tail`.
