# A series of long test exposures held the next Dectris scan, or replaced its single flat

Found by a model testing the bridges from outside, with `test_series_strands_scan`. It was a regression from [the fix for stills of a dense sample](dense-still-replaces-flats.md).

**How it showed.** Three unmarked images at 20 times the exposure came before the flats. The flats were set aside, and the scan stayed in the spool.
Before a sample that took under 2%, the test images were used in place of a single flat, with a warning.

**Cause.** A series with under a tenth of an earlier one's counts passed for stills. No rule of counts can do better: tests, one flat and a faint sample
(50,000, 2,500 and 2,470) are in the same ratios as flats, one still and a dense sample.

**Fix.** A series' start gives its exposure, as `count_time`. The earlier series' counts are scaled down to the exposure of the last one or of the projections, whichever is longer.
They are never scaled up, and the other rules still go by counts, so a still at a short exposure gains nothing. The first script passes once its stand-in sends that field, and the dense still's script still does.

**Cost.** If flats are exposed for longer than the projections, a still that is brighter than the projections replaces them as it would at equal exposures, with the warning. Such flats give wrong slices anyway.

**Still open.** If the beam itself was ten times as strong, as before an attenuator went in, or if no exposure is sent, nothing tells the two cases apart. The rule against dense stills is kept, since the bug before it was worse:
any one still of a dense sample gave wrong slices. Now most such scans wait, and a wrong one takes that change of beam, a single flat and a sample under 2% together.
`test_an_unmarked_series_in_a_far_stronger_beam_leaves_the_scan_its_flats` in `tests/known_issues/test_bridge.py` is expected to fail.

**Tests.** `test_an_unmarked_series_of_long_test_exposures_leaves_the_scan_its_flats` and the one after it, in `tests/bridges/test_series.py`.
