# A wide porous sample is `unmirrored` in a beam that falls

Found by a model that counted false alarms for [another fix](wide-porous-samples-tilt.md). It is partly open.

**Cause.** A beam that falls by 20% also changes its stripes. Without closing flats nothing measures that, and little else varies in such a sample.

**Failed attempt.** Both tests of the mirror image allowed for stripes of an eighth of the dimming between the two views. With seeds 200 to 224, false findings fell from 16 of 25 to none. But that [hid samples that move](falling-beam-hid-a-moving-sample.md), so it was undone.

**What is fixed.** The test for slight misfits of wide samples is new since 0.7.0, and made these findings more frequent. Only that one allows for the dimming now, so nothing is hidden that 0.7.0 showed.
With seeds 300 to 319, false findings fell from 11 of 20 to 6, as in 0.7.0. The cost is one of 19 true findings for a tilt in such a beam. In a steady beam, tilts, leans and helical scans have as many findings as before.
The test is `test_a_beam_that_falls_excuses_a_wide_sample_that_mirrors_slightly_badly` in `tests/engine/test_check.py`.

**Also open.** 3 of 25 wide laminates get a false `motion`, and some of their rows are `unmirrored`. An attempt asked that the shifts explain some of the change between views. They leave 99% of it in those three,
and at most 84% in shaken grainy samples. But they leave up to 97% in laminates that truly shake, so it would hide those, and was dropped.

**Tests.** `test_a_beam_that_falls_does_not_make_a_wide_porous_sample_unmirrored` in `tests/known_issues/test_science.py` is expected to fail. The laminates [were mended later](../../false-findings.md).
