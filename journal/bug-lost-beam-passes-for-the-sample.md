# A noisy scan that lost its beam is refused, with the advice to skip its good projections

A regression from [the refusal of leading flats](bug-many-flats-among-projections.md). A model that compared random scans on a cluster with `reconstruct` found it, in 3 of 89.

**How it showed.** The detector's noise is a tenth of the beam or more, and the beam is lost early in the scan. `reconstruct` says that most projections show nothing, and names good ones to skip.
`--keep-bad-frames` goes on. In the test's scan, the advice would leave only the frames without beam.

**Cause.** A frame counts as lit if any part of it is, and noise lights some part. The logarithm then gives such frames far more contrast than the sample has.

**Fix.** Frames that are dim all over count as showing the sample only if they are most of the scan, and their pattern lasts from one to the next.

**Cost.** Leading flats before a dense, wide sample are no longer refused if they outnumber its projections, or if its views are mostly noise.

**Tests.** The last two in `tests/engine/test_mixups.py`.
