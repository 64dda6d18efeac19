# Scans that would fit are refused

Known T18. Found by the authors of 0.7.0 with `python -m benchmarks.shift`, whose [runs](../../shift-runs.md) compare each refusal with an ideal schedule. **It is open, and no fix was tried.**

**How it shows.** 5 of 11 refusals at 200% of the cores were needless, and 8 of 11 with the stores' CPU short.

**Cause.** The ideal schedule knows every scan's data and loses no machine. Admission keeps slack for a lost worker and store, and for frames that come last.
It also cannot order work within a starved store's CPU. How much each of those adds was not measured.

The promise covers only work of under 30 s, or 6 s where stores or disks are short. These counts do not say whether a refusal was within that.
[Counting a late frame](bad-luck-at-a-scans-end.md) and [starved stores](admission-misjudges-starved-stores.md) have since made admission refuse sooner.

**Test.** `test_no_scan_that_would_fit_is_refused` is expected to fail.
