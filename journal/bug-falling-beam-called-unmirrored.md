# A wide porous sample is `unmirrored` in a beam that falls

Found by a model that counted false alarms for [another fix](bug-wide-porous-samples-tilt.md). It is still open.

**Cause.** A beam that falls by 20% also changes its stripes. Without closing flats nothing measures that, and little else varies in such a sample.

**Failed attempt.** Both tests of the mirror image allowed for stripes of an eighth of the dimming between the two views. With seeds 200 to 224, false findings fell from 16 of 25 to none. But that [hid samples that move](bug-falling-beam-hid-a-moving-sample.md), so it was undone.

**Also open.** 3 of 25 wide laminates get a false `motion`, and some of their rows are `unmirrored`. No fix was tried.

**Tests.** `test_a_beam_that_falls_does_not_make_a_wide_porous_sample_unmirrored` and `test_a_sound_wide_laminate_has_no_finding` in `tests/known_issues/test_science.py` are expected to fail.
