# What the inputs cannot show

Seven tests were expected to fail because a worker or the engine gave a wrong slice, or the report had no finding. Each asks for a decision between two cases that need
different answers, and whose inputs are the same or differ only within the noise. This entry gives the argument for each, and says what is tested in its place.

## A lone worker that computes wrongly

The leader gets a digest and the stores get pixels. Take a worker that doubles every slice of one scan, and is right in all else. Its own test passes, since that is one of the other inputs. A check that runs on the
same machine can be spared or spoilt by the same fault. A check elsewhere must know the right value of any pixel that could be wrong, and each pixel depends on every projection of its row. So it has to fetch
the row's frames and repeat the steps that are not linear, which makes it a second worker. With one worker there is none.
[The cheaper checks](bugs/admission/faulty-workers-slice.md) each miss some faults.

The frames are kept without loss, so a re-run on a sound worker is right. `test_a_lone_workers_wrong_slices_leave_the_frames_for_a_right_rerun` shows that.

## Frames with a wrong label

A count is B(u, t) exp(-p(u, t)), with the beam B and the sample's line integral p. Only the product is measured, and only the label says that p is zero.

| Frames | One reading | Another with the very same counts |
|---|---|---|
| Three of ten flats are 7% dimmer, with a smooth pattern g(u) | They show a faint, wide sample, and must be skipped | The beam changed by exp(-g) before the scan, so they are the only right flats |
| The first 36 projections show nothing | They are flats, and must be skipped | The row is empty at those angles, and something outside the view then swings in. They are measurements, and must stay |

Any rule gives both readings the same slice, so it is wrong for one of them. Both rules were tried, and both did harm: refusing the first kind [refused sound scans](bugs/engine/sound-flats-refused-as-mixed-up.md), and leaving out the second
[cost a sound scan 335 of its 360 projections](bugs/engine/many-flats-among-projections.md). Several rows together can make one reading likelier, but not certain. So the engine follows the labels, and the report names the frames.
`test_doubtful_frames_are_used_as_they_are_labelled_and_the_warning_names_them` checks both.

## Flats that lead a file whose sample has no pattern

A file can be looked at whole, so `reconstruct` and `submit` usually refuse such a run of flats. What gives it away is a pattern that comes all at once, and then turns. A round, even sample that is five times as wide as the view has none:
it only multiplies every frame from number 40 on by exp(-g(u)), where g is 1.5 in the middle and 1.47 at the edges.

Now take a sound scan of a sample that is too faint to see in one frame, and put a filter with that g into the beam at frame 40. Each pixel of each frame has the same mean, and so the same Poisson distribution. Any rule refuses the two equally often.
Sound scans whose beam drops must pass, and a wider rule [refused 4 of 400 of those](bugs/engine/flats-before-a-plain-sample.md).
`test_flats_that_lead_a_sample_with_no_pattern_are_used_as_labelled_until_they_are_skipped` checks that the labels are followed, and that the skips give the bytes of the file without those frames.

## A tilt, a wrong scale or disorder below the noise

A round, even sample on the axis looks the same from every side. So its frames have the same distribution under any list of angles. If it is also wider than the view, its shadow is nearly a parabola, and the shift that a tilt gives
each row is a slope, which a beam that has drifted since the flats gives too. These faults show only in the sample's details.

Give such a sample details of contrast c in p, and n counts a pixel. For Poisson counts, the Kullback-Leibler divergence D between the faulty scan and the sound one is about the sum of n c^2 / 2 over the pixels with details. By
Pinsker's inequality, any test names the faulty scan at most sqrt(D / 2) more often than it blames the sound one. That goes to zero with the contrast or the counts. So every check has scans for which it must either stay silent or blame sound ones.

**This proves that there is such a limit, and not that the check has reached it.** It reads a few rows, and knows neither the sample nor the beam. A test that knew both could tell the three scans of the old tests from sound ones.
Moving the thresholds was tried, and [0.7.0 refused 169 of 360 sound scans](bugs/engine/shuffled-angles-behind-a-starved-sample.md) for the few more faults that it named.

`tests/engine/test_limits.py` checks that the same faults are named in enough light, that no sound scan is blamed without it, and that a hidden tilt gets no made-up value.

## The centre in a beam that tilts

Only B(u, t) exp(-p(u, t)) is measured, and the flats give B at one time. So a broad change of ln B during the scan is unknown.

**An even sample that is wider than the view** has p = k - a (u - c)^2, to within the noise. About c + d that is the same parabola plus 2 a d (u - c) and a constant, which is a tilt of the beam.
For a rod of 1.7 detector widths that lets 45% through, a tilt of 1% at the edges is a shift of 1.8% of the width. The two scans have the same counts at every angle.

**Half a turn of a laminate.** Half a turn measures each direction once. So by the Fourier slice theorem, its lines can be read about any centre: they are then those of another sample, with arcs where the first has points.
Only the seam can object, where the last view must be the first one's mirror image, and the sums over whole lines, which a sample that is wider than the view does not show.
Plates with the period P that are edge on at the seam mirror about c + P / 2 as well as about c. What is left is the body's parabola, which is a tilt that grows through the scan.
So these frames are also those of a laminate with other tips, about another centre, in another beam. Preferring the sharper tips would be an assumption about the sample,
and it is a weak one: the search's measure of sharpness differs by 0.4% between seven such centres, and the true one is not the best.

The search gives a doubt in both cases. `test_half_a_turn_of_a_perfect_laminate_fits_another_centre_in_a_beam_that_tilts_so_the_search_doubts` takes the scan that was expected to fail.
It shows that the seam closes about the other centre to a fifth of a pixel's noise, with a tilt of under 3.5% at each end, and that the doubt is given.

## Since then

The engine [leaves out flats after which the picture jumps](bugs/engine/jumps-were-summed.md), and the check [names the three faults of the old tests](bugs/engine/report-misses-faint-faults.md).
The test that asserted the use of doubtful frames is gone. What is left has expected failures in `tests/known_issues/test_spoilt_scans.py`.
