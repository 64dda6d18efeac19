# A noisy scan that lost its beam is refused, with the advice to skip its good projections

A regression from [the refusal of leading flats](bug-many-flats-among-projections.md). A model that compared random scans on a cluster with `reconstruct` found it, in 3 of 89. **It is open, and no fix was tried.**

**How it shows.** The detector's noise is a tenth of the beam or more, and the beam is lost early in the scan. `reconstruct` says that most projections show nothing, and names good ones to skip.
`--keep-bad-frames` goes on. In the test's scan, the advice would leave only the frames without beam.

**Cause**, by a reading of `_opening_like_flats`. A frame counts as lit if any part of it is, and noise lights some part. The logarithm then gives such frames far more contrast than the sample has.

**To try.** Take no frame for one that shows the sample if the engine leaves it out for lack of beam.

**Cost.** None, since nothing was changed.

**Test.** `test_a_loss_of_beam_in_a_noisy_scan_does_not_make_its_good_projections_pass_for_flats` is expected to fail.
