# A long test exposure after the flats replaces them

Found by a model testing the fixes of bridges from outside. It is still open.

**How it shows.** An unmarked Dectris image at 20 times the exposure comes between the flats and the projections, and becomes the only flat, with a warning.

**Cause.** The last series that is brighter than the projections passes for new flats. `count_time` serves only to explain [an earlier bright series](../series/long-test-series-strands-a-scan.md).

**Not fixed.** No fix was tried. Preferring the series with the projections' exposure may do, but earlier changes to these rules caused regressions.

**Cost.** Such a scan has wrong slices. Markers prevent that, and so does `--flats` if the lengths differ.

**Test.** `test_a_long_unmarked_test_exposure_after_the_flats_does_not_replace_them` in `tests/known_issues/test_bridge.py` is expected to fail.
