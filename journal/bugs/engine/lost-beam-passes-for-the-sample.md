# A noisy scan that lost its beam is refused, with the advice to skip its good projections

A regression from [the refusal of leading flats](many-flats-among-projections.md). A model that compared random scans on a cluster with `reconstruct` found it, in 3 of 89.

**How it showed.** The detector's noise is a tenth of the beam or more, and the beam is lost early in the scan. `reconstruct` says that most projections show nothing, and names good ones to skip.
`--keep-bad-frames` goes on. In the test's scan, the advice would leave only the frames without beam.

**Cause.** A frame counts as lit if any part of it is, and noise lights some part. The logarithm then gives such frames far more contrast than the sample has.

**Fix.** Frames that are dim all over count as showing the sample only if they are most of the scan.

**Cost.** Leading flats before a dense, wide sample are no longer refused if they outnumber its projections.

**Failed attempt.** A beam that is lost for over half of a noisy scan still passed for a sample. Asking also that the pattern lasts from one frame to the next mended that, and was undone.
A model testing it from outside (`leading_flats_pass_before_a_dense_sample`) got errors of 15 to 55%: at golden or interlaced angles a sample's pattern does not last either, so its leading flats passed.
It also found that they [pass before a wide sample with little detail](flats-before-a-plain-sample.md).

**Second fix.** The check no longer chooses. If most of the views that seem to show the sample are dim all over, the refusal gives both readings, each with its skips, and the report's finding gives both too.

**Its cost.** Such a file is still refused, and its user must look at the frames, also where they are flats before a dense sample. The finding's `projections` are those of the first reading.
A row's check has one more list, which is empty in sound scans.

**Tests.** `test_a_loss_of_beam_in_a_noisy_scan_does_not_make_its_good_projections_pass_for_flats` and the three after it, in `tests/engine/test_mixups.py`.
The expected failure had asked for no refusal at all. Its successor asks for the skips of just the frames without beam, and that the file passes with them.
