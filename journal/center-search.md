# Finding the rotation centre

One worker must find the centre after the last frame, through the shared link, and `slicefarm reconstruct` must get the
same number to the last bit. One block of 8 rows of a whole Kestrel sinogram is 98 MB, so a method that needs whole
sinograms can afford one place on the detector. But one place is not enough: rows are empty, or mislead.

## Options

| Method | Idea | Reads |
|---|---|---|
| **Engine** | Mirrors views that are fitted through the projections near the two ends | 49 to 79 frames of each block |
| Nearest pair | Mirrors the two most nearly opposite projections | 2 projections |
| Centroid | Fits a sine to the centre of mass | All |
| Double wedge | Vo's method, which TomoPy's `find_center_vo` uses | All |
| Least negative | Reconstructs about many centres | All |

`python -m experiments.centers.compare` printed this. The first three rows are centres. The others are the worst error
in columns over five samples, with seeds that were not used for tuning, though the kinds of scan were. The other methods
were told which rows hold the sample, and the last three were started at the nearest pair's answer. Started from the
middle, the double wedge put the tooth at 557, where the mirrored sample has left the view.

| Scan | engine | nearest pair | centroid | double wedge | double wedge, angles unblurred | least negative |
| --- | --- | --- | --- | --- | --- | --- |
| pin | 85.84 | 85.84 | 85.61 | 85.38 | 85.88 | 86.00 |
| tooth | 296.00 | 295.58 | 296.35 | 295.12 | 295.88 | 295.88 |
| tooth's slice, projected about 295.85 | 295.87 | 295.50 | 295.85 | 295.12 | 295.88 | 295.88 |
| plain | 0.08 | 0.25 | 0.01 | 0.39 | 0.08 | 0.04 |
| both end points | 0.02 | 0.02 | 0.02 | 0.73 | 0.23 | 0.04 |
| coarse steps | 0.17 | 1.25 | 0.03 | 2.87 | 0.04 | 0.04 |
| backwards | 0.04 | 0.18 | 0.01 | 0.28 | 0.11 | 0.04 |
| three degrees short | 0.15 | 0.80 | 0.02 | 1.14 | 1.01 | 0.14 |
| full turn | 0.01 | 0.02 | 0.02 | 0.58 | 0.14 | 9.98 |
| full turn, odd count | 0.02 | 0.37 | 0.12 | 0.89 | 0.25 | 0.04 |
| 270 degrees | 0.02 | 0.04 | 0.02 | 0.51 | 0.08 | 0.05 |
| golden angles | 0.09 | 0.23 | 0.02 | 0.39 | 0.03 | 0.04 |
| random angles | 0.09 | 0.24 | 0.03 | 0.39 | 0.26 | 0.04 |
| axis far left | 0.03 | 0.10 | 0.68 | 0.19 | 0.06 | 0.05 |
| axis far right, sample cut | 0.06 | 0.25 | 167.81 | 0.54 | 0.06 | 11.86 |
| sample wider than the view | 0.06 | 0.31 | 11.93 | 0.89 | 0.14 | 4.41 |
| small sample far out | 0.19 | 0.65 | 0.22 | 1.50 | 0.04 | 0.04 |
| bare cylinder | 0.04 | 0.02 | 0.03 | 0.04 | 0.04 | 0.04 |
| air at 0.6 | 0.10 | 0.28 | 0.03 | 0.39 | 0.04 | 0.04 |
| dim beam | 0.29 | 0.43 | 0.18 | 0.58 | 0.59 | 1.22 |
| faint sample | 0.29 | 0.74 | 0.31 | 0.83 | 0.72 | 4.19 |
| dense sample | 0.16 | 0.15 | 0.34 | 0.45 | 0.12 | 0.11 |
| stripes | 0.05 | 0.19 | 0.12 | 0.39 | 0.04 | 0.09 |
| mostly empty rows, stripes | 0.05 | 0.17 | 0.10 | 0.37 | 0.14 | 0.04 |
| mostly empty rows, beam drift | 0.07 | 0.19 | 1.75 | 0.39 | 0.27 | 0.16 |
| one row | 0.09 | 0.18 | 0.08 | 0.48 | 0.12 | 0.14 |
| two noisy rows | 0.46 | 0.34 | 0.18 | 0.64 | 0.62 | 2.12 |
| 24 columns | 0.05 | 0.09 | 0.01 | 0.18 | 0.15 | 0.04 |
| 64 columns | 0.04 | 0.16 | 0.01 | 0.36 | 0.05 | 0.05 |
| 2048 columns | 0.16 | 0.25 | 0.04 | 0.37 | 0.18 | 0.25 |
| Median error | 0.03 | 0.09 | 0.02 | 0.22 | 0.04 | 0.04 |
| Within 0.5, of 135 | 135 | 124 | 118 | 112 | 130 | 114 |
| Core-seconds at 2048 columns | 0.06 | 0.00 | 0.02 | 9.86 | 9.02 | 13.63 |

The engine's method is the only one that never missed by half a column, and it reads 41 MB of a Kestrel scan for 16
places. The centroid is finer when the whole sample is in view, and useless when it is not. The nearest pair is off by
half of what the sample moves in the missing step. The losers are in `experiments/centers/methods.py`.

## The tooth is not at 295.0

The target was 295.0 +- 0.5, from `find_center_vo`. The search said 295.9, and I took that for a bug of mine. But the
slice has vertical streaks at 295.0 and none at 296.0, and its negative mass and its entropy are both least near 295.8.

My version of Vo's method gives 295.0 to 295.12 if the sinogram is first blurred along the angle, and 295.88 if not.
At the sinogram's two ends that blur reaches inwards only, so it widens the missing step. To be sure, I projected the
tooth's own slice about a known 295.85: the blurred method read 295.12 again, and the engine 295.87. TomoPy itself was
not run. Meeting the target would take that bias, which is 2.9 columns on scans with coarse steps, so it is missed.

## What failed on the way

- One threshold of evidence for each block found nothing at 24 columns, or with 10 photons a pixel. Matching all blocks
  together as a last resort finds both.
- Pearson's correlation removes the mean slope, which is all that a smooth sample offers. Half acquisitions of a bare
  cylinder came out 127 columns off, one in twelve with no doubt. Uncentred, all twelve are refused.
- A median against stripes, taken after fitting the views, left a thin wire 0.78 columns off. Taken before, 0.29.
- With less blur (half of the rim's movement, not 0.8 of it), coarse steps were 0.19 off and not 0.10.

## Off-centre full turns

Refusing only axes in the outer quarters left a hole: with the axis at 30% of the width, a sample that only one side sees
whole came out 32% wrong (RMS). Weighting the columns brings that to 1.0%, for one multiplication a sample. The angles'
weights still treat opposite projections as repeats, so with 8 of 800 frames lost it is 3.7%, and 5.8% at random angles.
Stitching into a wider slice was left out at first, because every size in the system assumed N x N. See [half-acquisition](half-acquisition.md).

## Half turns that stop short

With four projections of 180 left out, the centre was 0.6 columns off, and for a bare rod far from the axis 4.2, with no doubt.
The line through two neighbouring frames had too short a base to reach across the gap, so it was given no slope. A rigid sample's two
unextrapolated views match perfectly about the wrong column, and that most precise match won. The frames of a fit are now spread over a base
as long as the gap, and the centre of mass decides where it is precise. Worst error without a doubt, over five samples:

| Sample | 2 degrees short, before and now | 4 degrees | 25 degrees, now |
|---|---|---|---|
| In view, with grains | 0.67, 0.07 | 1.14, 0.13 | 0.02, or a doubt |
| A bare rod, far out | 2.28, 0.25 | 4.22, 0.25 | 0.06, or a doubt |
| Wider than the view | 1.37, 0.31 | 2.72, 0.45 | A doubt |

We had thought that the centre of mass could not choose a centre, because its last bits depend on the CPU. But lines that are rounded to
2^-16 have exact sums in float64, in any order, so the search calls the check's own function. It is not used for whole half turns: on the tooth it
gives 295.6, where the mirror gives 296.0 and the best slice 295.85, and it needs 32 more frames. Five evenly spaced frames used to stand for a
typical one, and bad frames at every ninth place hit all five. They are now unevenly spaced.
