# Sound plates and flats were blamed, and a stack kept a height that was far off

The manual admitted these. The counts are of [the fixed set](../../guesses.md).

| How it showed | Cause | Fix | Before and now |
|---|---|---|---|
| A plate that is longer than the view was said to change | Seen face on it covers both edges, and passed for a weaker beam | A weaker beam leaves the mass as it was. Views whose edges darken while most of the mass goes are not weighed | 19 and 1 of 60 plates, with the next row |
| It was called `unmirrored` | Its ends move by more than its grain in one step | The grain is not asked of a sample that is seen edge on | |
| Flats in a settled beam were said to show the sample | The shadow that they lack was lost in the noise, once the level was taken out | Where all views look alike, the flats must be just as bright | 2 and 0 of 200 |
| A stack with tiny details was joined 18 slices off | Only offsets within 12 slices were tried | If the overlap has details that the scans do not share, every offset is tried. A better one refuses the export | |

**Cost.** Of 50 scans whose flats do show the sample, 40 get the warning, where 42 did. One faint, wide sample in moving stripes is newly said to leave the view. A stack with unshared details reads both scans once more.

**Failed attempt.** Naming flats only if the sample is seen to turn lost 7 of those 42.

**What stays.** A changed beam before a sample that is too faint to see in any way gives the same frames as flats with a sample, so the warning still gives both readings.
Of the 12 stacks that are not right, 9 keep the given height for want of any evidence. The others move towards the truth, and stop 1 to 5 slices short of it.

**Tests.** `tests/engine/test_sound_input.py`, and `test_details_that_match_far_from_the_given_offset_refute_it_however_tiny_they_are` in `tests/export/test_stacks.py`.
