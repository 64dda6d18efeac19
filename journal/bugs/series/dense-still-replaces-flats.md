# A still of a dense sample replaced a Dectris scan's flats

Found by a model testing the bridges from outside, with `dense_still_replaces_flats`. It was a regression from [the fix for long test exposures](../engine/test-exposure-makes-flats-dark.md).

**How it showed.** With `--order flats,projections`, one unmarked still with 7% of the flats' counts became the only flat. The slice was off by 82% of its peak, with a warning.

**Cause.** Without darks in `--order`, no series was too dark for flats any more, so the latest won.

**Fix.** If the last series has under a tenth of a rival's counts, neither is used, and the scan has lost its flats. Two cases keep their flats, with the warning:
several images after a single bright one, and single images within 2% of the first projection after a bright series of several.

**Rejected.** Brightness alone cannot decide. Flats, a still and a dense sample have the same levels as a test exposure, flats and a faint sample. So going back to the brighter series would have brought the earlier bug back.

**Cost.** Flats that are taken again in a tenth of the beam are set aside, unless `--flats` tells them apart. It also caught
[flats after a series of long test exposures](long-test-series-strands-a-scan.md), which has its own fix.
The two exceptions can still be wrong where the true flats are a single image: before several stills of a dense sample, or after several images in ten times the beam if the sample takes under 2%.

**Tests.** `test_a_lone_still_of_a_dense_sample_leaves_the_scan_its_flats` and `test_no_flats_are_used_if_the_last_series_may_be_stills_of_a_dense_sample` in `tests/bridges/test_series.py`.
