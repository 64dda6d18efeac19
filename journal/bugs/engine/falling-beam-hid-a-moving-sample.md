# A falling beam silenced the warning about a sample that moved

A regression from [an attempt at a false alarm](falling-beam-called-unmirrored.md). A model testing that from outside found it, with the script `falling_beam_hides_a_moving_sample`.

**How it showed.** A part of a faint sample crept by 14 of 192 columns while the beam fell by 10%. There was no warning, where 0.7.0 says `unmirrored`.

**Cause.** The check allowed for changed stripes whenever the beam had dimmed. In a faint sample that allowance exceeded the misfit.

**Fix.** The allowance is undone. It stays only in a test for wide samples that 0.7.0 did not have.

**Cost.** The false alarm is back, as often as in 0.7.0.

**Test.** `test_a_beam_that_falls_does_not_hide_a_faint_sample_that_changes` in `tests/engine/test_check.py`.
