# A file whose flats led a wide, plain sample passed

Found by a model testing the file readers from outside, with `leading_flats_pass_before_a_dense_sample`. Every version had it.

**How it showed.** 40 flats led the projections of a sample that is wider than the view and has little detail. `reconstruct` gave slices that were off by 18%, with no warning.

**Cause.** [The refusal of leading flats](many-flats-among-projections.md) asked each view for 16 times the contrast of an empty one. Such a sample mostly dims the view.

**Fix.** If too few views have that contrast, those count that are dim all over, by 0.2 in p. The others must be as bright as the flats, with next to none in between, and the mean of 16 views must gain a pattern at the step.
A beam that drops may look like that, so the refusal gives [both readings](lost-beam-passes-for-the-sample.md). Of 80 such scans, 73 are refused with just their flats, where 56 were.

**Wrong guess.** The first version looked for a pattern in the mean of all dim views. A drifting beam has one, so it refused 4 of 400 sound scans whose beam drops. Now none of 400 with a faint sample is.

**Cost.** A scan is refused if its opening shows nothing at all, and its beam then loses a fifth and changes its pattern in the same moment. `--keep-bad-frames` goes on.

**Still open.** A sample that is fainter than that, or whose pattern is lost in the noise, gives the frames of a beam that drops, which must pass.
`test_a_file_whose_flats_lead_a_wide_sample_that_shows_no_pattern_is_refused` in `tests/known_issues/test_science.py` is expected to fail.

These trials also showed more of the earlier refusal's cost: a drop of the beam can make a sample that swings into view seem to come suddenly. That refused 25 of 100 such scans, before this fix and after it.
`test_a_beam_that_drops_does_not_make_a_sample_swing_into_view_suddenly`, in the same file, is expected to fail.

**Tests.** The last two in `tests/engine/test_mixups.py`, and the kinds `wide and plain` and `a beam that dropped` of `experiments.checks.mixups`.
