# Good scans were refused for their angles, and the report misnamed tilts

Found by a model testing the engine from outside. Its scripts in `science/` were `dense_sample_refused_for_its_angles`, `regular_array_refused_for_its_angles`,
`drifting_beam_refused_for_its_angles`, `tilt_of_porous_sample_misnamed` and `no_move_for_a_full_turn`. All now pass.

| Showed as | Cause | Fix |
|---|---|---|
| A dense sample was refused | Noise was one median, and starved columns have a hundred times that | It is a mean where the sample is dense, and eight times that under one count |
| An array was refused, or `unmirrored` | Mirror images were interpolated between coarse bins | The fine line is binned anew for each axis |
| A wide laminate got `motion` | Noise was held against the mean sharpness, which the few views edge on make | It is held against the median |
| A round sample in a drifting beam was refused | The drift was fitted as a scale | What the flats' trend could fake is part of the fit's error |
| A tilted porous sample was `unmirrored` | Opposite views cut other pores | A tilt that the centres of mass show, or that is given, explains that symptom |
| A wide sample was refused with rows naming scales of 2 to 9 | Chance matches | Rows must agree on a scale |
| A wide sample's tilt was off by 0.4 degrees, or its centre by 24 columns | Errors from four rows, and a centre from one | Such a tilt needs three standard errors, and one row of many names no centre |
| A tilt of 1.3 columns was no finding | Three standard errors were taken off first | It must be over a column, and over half a column without them |
| A full turn got no move | The bound was skipped from 2% off the middle | Only a half acquisition goes without |

**Wrong guesses.** The noise of a wide starved sample was nine times the estimate, and I blamed the removal of outliers. It was the mending of short runs of zeros beside
the clamping of long ones, which makes patches. Allowing for the flats' whole range, not their trend, cost 4 of 18 refusals of truly wrong angles. Asking three standard
errors of every tilt from mirror images hid 178 of 435 right ones.

At first the factor held under ten counts. A model testing the fix from outside found that shuffled angles then passed behind a wide sample with 11 to 41 counts. Of 24 such
scans, with line integrals of 6 to 11, 3 were refused then, and now over half are. A factor of 4 refused a good one. [A later fix](../engine/shuffled-angles-behind-a-starved-sample.md) finds the rest.

**Counts**, with the kinds of `experiments/checks/awkward.py` and seeds 20 to 34, which were not tuned to.

| Scans | Before | Now |
|---|---|---|
| 135 awkward good ones: with a finding, and refused | 44, 25 | 2, 0 |
| 15 tilted porous ones in view: tilt not named | 5 | 2 |
| 15 tilted by 1.2 to 1.8 columns: not named | 5 | 1 |
| 30 wide ones with flat grains: tilts given, and off by over 0.11 degrees or a tenth | 17, 8 | 7, 2 |
| 15 full turns that leave the view: with a move | 0 | 15 |
| 300 awkward ones with wrong angles: refused, and with no finding | 196, 44 | 191, 54 |
| 890 good and troubled ones of `experiments.checks` (seeds 0 to 9): false alarms, and centres over a column off | 7, 12 | 5, 5 |
| Its 390 faulty ones: missed | 32 | 30 |

The tooth and the pin have the reports that they had. **The cost** is the sixth row: some false symptoms had happened to fall on scans that were faulty.

**A wide sample's lean** of 3 degrees was mostly no finding. Without the aliasing, `unmirrored` can begin at 4% of the variation instead of 15%. Of 400 wide scans, that names 18 more
faulty ones, and one good one with many white spots. For samples in view it raised two false alarms in the tests, so they keep 15%.

**A wide porous sample's tilt** has [its own entry](../engine/wide-porous-samples-tilt.md).

**Tests.** From `test_the_angles_of_an_awkward_but_good_scan_are_not_blamed` on, in `tests/engine/test_check.py`.
