# One long test exposure replaced a Dectris scan's flats, with no warning

Found by a model testing the bridges from outside, with `long_test_exposure_replaces_flats`. It was a regression from [telling unmarked series by their brightness](../bridges/dectris-unmarked-kinds.md).

**Cause.** A series was dark if it lay in the lowest 2% of the range of all. One image at 20 times the exposure put the true flats there. With darks and 100 times, the flats became the darks.

**Fix.** No dark is brighter than the first projection, or than half of it if that has beam. If `--order` has no darks, flats are not held against that range at all.

**Cost.** It let [a still of a dense sample replace the flats](../series/dense-still-replaces-flats.md), which has its own fix.

**Test.** `test_a_long_test_exposure_does_not_make_the_flats_look_dark` in `tests/bridges/test_series.py`.
