# A scan's number passed for an hour, and another scan's flats were averaged in

A model testing [the rule for clocks](bug-clock-taken-for-a-scans-number.md) from outside found it, with the script `scan_number_taken_for_an_hour`.

**How it showed.** `scan05_11-30-00_0000.tif` got the flats of `scan04` too. Slices were 4% off, with no note.

**Cause.** Any three parts of two digits were a clock, so `05_11-30` was one, and the scan's number was ignored.

**Fix.** Only plain forms are clocks: `11:30:00`, `11h30m00`, an `11-30-00` that is joined to no word, and a time after a date that has equal separators and no fourth part. Taking the last three parts was rejected, since the number may follow the clock.

**Cost.** With other forms, such as `10_20_58` without a date, a lone scan is refused again if its flats span a change of the minute. It needs `--flats`.

**Still open.** That refusal, and `scan_05-11-30` where 05 is the scan's number: it has just the form of a clock. Both are in `tests/known_issues/test_files.py`.

**Test.** `test_a_scans_number_before_a_clock_is_no_hour` in `tests/sources/test_other_scans.py`.
