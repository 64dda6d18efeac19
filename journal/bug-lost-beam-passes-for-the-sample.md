# A noisy scan that lost its beam is refused, with the advice to skip its good projections

A regression from [the refusal of leading flats](bug-many-flats-among-projections.md). A model that compared random scans on a cluster with `reconstruct` found it, in 3 of 89.

**How it showed.** The detector's noise is a tenth of the beam or more, and the beam is lost early in the scan. `reconstruct` says that most projections show nothing, and names good ones to skip.
`--keep-bad-frames` goes on. In the test's scan, the advice would leave only the frames without beam.

**Cause.** A frame counts as lit if any part of it is, and noise lights some part. The logarithm then gives such frames far more contrast than the sample has.

**Fix.** Frames that are dim all over count as showing the sample only if they are most of the scan.

**Cost.** Leading flats before a dense, wide sample are no longer refused if they outnumber its projections.

**Still open.** A beam that is lost for over half of a noisy scan can pass for a sample. Asking also that the pattern lasts from one frame to the next mended that, and was undone.
A model testing it from outside (`leading_flats_pass_before_a_dense_sample`) got errors of 15 to 55%: at golden or interlaced angles a sample's pattern does not last either, so its leading flats passed.
It also found that they pass before a wide sample with little detail, in every version. No fix was tried for that.

**Tests.** The last three in `tests/engine/test_mixups.py`. The two open cases are the last in `tests/known_issues/test_science.py`.
