# The tilt of a wide porous sample was no finding

Left open by [an earlier fix](../files/good-scans-blamed-for-their-angles.md), and listed by a model that collected the open bugs.

**Cause.** A tilt makes opposite views cut other pores, while the outline mirrors as before. That misfit had to exceed three times the noise, the rim's movement and the flats' range together,
in a row that varies by ten times its noise. Small pores do neither.

**Fix.** `Views.has_mirrored_details` holds the misfit against the difference of neighbouring views at both ends, which has the noise and the movement in it. A wide row that has no
mirror match, and exceeds that by half, is `unmirrored`. The tilt is not measured.

**Failed attempts.** Correlating the finest details found nothing more: in the missed scans, even neighbouring views correlate by under 0.5 there. The first version raised 3 new false alarms
in drifting beams, so a beam that has dimmed between the two views now excuses them.

**Counts.** Of 25 wide porous samples tilted by 1.5 to 3.5 degrees (seeds 200 to 224), 18 had a finding and 23 have. Of 100 without a tilt, 16 had one and the same number have. Those 16 are all among the 25 in a beam that
falls by 20% and changes its stripes, with no closing flats, and [are still open](falling-beam-called-unmirrored.md). The 690 scans of `experiments.checks` with seeds 7000 to 7004 have the findings that they had.

**Cost.** One more comparison of mirror images for each wide row.

**[A limit](../../limits-of-the-inputs.md).** Pores that are near the noise show neither a tilt nor a lean.

**Test.** `test_the_tilt_of_a_wide_porous_sample_is_a_finding_until_it_is_corrected` in `tests/engine/test_check.py`.
