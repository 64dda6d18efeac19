# A scan that had lost its darks got a dark level of zero

Found by a model testing [an earlier fix](unfitting-darks-taken-as-zero.md) from outside, with `lost_darks_still_taken_as_zero`.

**How it showed.** A group's first scan completed with a warning, although its darks were lost or had another size.

**Cause.** Only the search for a lender refused such a scan, and only if there was one.

**Fix.** The refusal is where the level of zero is chosen. A scan that took no darks at all still gets it.

**Cost.** Such a scan waits in the spool for `--darks-from`.

**Test.** `test_a_scan_whose_own_darks_are_of_no_use_waits_for_others`.
