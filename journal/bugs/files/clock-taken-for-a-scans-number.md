# One scan was refused as several if its names held a clock

A regression from [an earlier fix](other-scans-flats.md). A model testing that from outside found it, with the script `clock_in_flats_names_refused`.

**Cause.** All projections had the same minute, and only some flats did. So the minute passed for the scan's number.

**Fix.** No part of a clock that runs through the projections numbers a scan. One that stands still does, as it is the time of the start. Dropping the test wherever there are no other projections was rejected, since `s1_flat` and `s2_flat` would then be averaged.

**Cost.** None to speak of. A clock is known only [in its plain forms](scans-number-taken-for-an-hour.md). With other forms such a folder may still need `--flats`.

**Test.** `test_a_clock_in_the_names_numbers_no_scans` in `tests/sources/test_other_scans.py`.
