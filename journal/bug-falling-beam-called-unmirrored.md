# A wide porous sample was `unmirrored` in a beam that fell

Found by a model that counted false alarms for [another fix](bug-wide-porous-samples-tilt.md).

**Cause.** A beam that falls by 20% also changes its stripes. Without closing flats nothing measured that, and little else varies in such a sample.

**Fix.** Both tests of the mirror image now allow for stripes of an eighth of the dimming between the two views. Only one did.

**Counts**, with seeds 200 to 224. False findings fell from 16 of 25 to none. Wide samples that are tilted, helical, leaning or have angles 10% too large have a finding in 96 of 100, as before.

**Cost.** A slight tilt can hide in such a beam.

**Still open.** 3 of 25 wide laminates get a false `motion`, and some of their rows are `unmirrored`. No fix was tried. See `tests/known_issues/test_science.py`.

**Test.** `test_a_beam_that_falls_does_not_make_a_wide_porous_sample_unmirrored` in `tests/engine/test_check.py`.
