# Darks with a fading afterglow were refused as projections

A regression from [an earlier fix](../files/projections-taken-as-flats.md). A model testing that from outside found it, with the script `afterglow_darks_refused`.

**Cause.** Unlabelled frames that changed steadily by 5% were taken for a turning sample. In a dark that is a few counts.

**Fix.** Darks may fade. A sample that turns also makes some place brighter, and an afterglow does not. Trusting the word `dark` in every name was rejected, since it may be the sample's.

**Cost.** Projections with no recorded angles pass for darks if the beam falls by ten times what the sample changes.

**Test.** `test_darks_with_an_afterglow_that_fades_do_not_pass_for_a_sample` in `tests/sources/test_other_scans.py`.
