# A scan's number passed for an hour, and another scan's flats were averaged in

A model testing [the rule for clocks](clock-taken-for-a-scans-number.md) from outside found it, with the script `scan_number_taken_for_an_hour`.

**How it showed.** `scan05_11-30-00_0000.tif` got the flats of `scan04` too. Slices were 4% off, with no note.

**Cause.** Any three parts of two digits were a clock, so `05_11-30` was one, and the scan's number was ignored.

**Fix.** Only plain forms are clocks: `11:30:00`, `11h30m00`, an `11-30-00` that is joined to no word, and a time after a date that has equal separators and no fourth part. Taking the last three parts was rejected, since the number may follow the clock.

In `scan_05-11-30` the 05 may still be either, so the hour of such a clock counts as the scan's number. With other forms, such as `10_20_58`, flats whose counter runs through are used
if [their frames agree](other-scans-flats.md).

**Cost.** A lone scan with such names needs `--flats` if its flats span a change of the hour, or in the other forms of the minute, and their counter restarts or the beam has changed.

**Tests.** `test_a_scans_number_before_a_clock_is_no_hour`, and the three from `test_a_scans_number_that_reads_as_the_hour_of_a_clock_keeps_its_flats_apart` on, in `tests/sources/test_other_scans.py`.
