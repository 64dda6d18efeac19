# Weighting a full turn about an axis off the middle

Angles were weighted modulo 180 degrees, so a lost projection's weight went to its opposite. That is right only while
both have the same column shares. Relative error of a slice of 200 columns from 800 angles, with the axis at 0.3 of the
width and a sample that leaves the view:

| Angles | Modulo 180 | **Modulo 360** | No shares |
|---|---|---|---|
| Even | 1.0% | 1.0% | 32% |
| One in 20 lost | 2.9% | 1.0% | 32% |
| Random | 7.2% | 1.5% | 32% |
| A gap of 4, 9 or 14 degrees | 3.7, 8.4, 12% | 1.2, 2.4, 3.7% | 32% |

Centred turns keep modulo 180, which fills any gap exactly (1.7% against 2.0% at 14 degrees). So a sweep may need two plans.

## Turns with a gap

Keeping the shares across a gap of 27 degrees gave 11% against 32% for that sample, but 7.8% against 1.5% for one that stays
in view. So a projection whose opposite is in the gap counts in full, in every column. We expected that to be the whole fix.
It is exact for a sample in view (0.5%), but left 23% at 265 degrees for one that fills the slice, because some of its rays
were never measured. Ways to supply them, as the mean error over four samples of each kind, at 265 and at 342 degrees:

| Beyond the near edge | Leaves the view | Fills the slice | Rod far out | Wider than the slice |
|---|---|---|---|---|
| The edge's value for ever | 14, 6.3% | 23, 7.2% | 16, 8.4% | 26, 6.1% |
| Falls to zero over a fixed length | 12, 5.7% | 13, 5.9% | 13, 7.2% | 6.7, 2.4% |
| Interpolated between the gap's two sides | 7.4, 0.7% | 8.2, 1.0% | 12, 2.8% | 7.2, 1.2% |
| **A square root that makes up the total attenuation** | 1.2, 0.8% | 2.6, 1.0% | 2.5, 1.7% | 5.6, 2.3% |
| The last two, blended near the gap's sides | 1.2, 0.5% | 2.7, 0.7% | 2.9, 2.0% | 5.3, 1.3% |

The blend was not worth keeping more projections. With errors this small nothing is refused, and the warning now follows from
the frames: a sample that stays in view gets none. The worst seen is 8%, for a wide sample in a turn of 200 degrees.

## A beam that dims

A dimmer beam adds a constant to p, which the ramp filter ignores until the shares bend it into a step. A fall of 40% gave an error of 0.07
for a sample in view and 0.14 for a wide one, in whole turns too. Taking the far edge for air would fail for wide samples. Opposite projections
share the rays around the axis for any sample, so half their difference there is taken away afterwards, as a multiple of a constant line. The
errors are then those of a steady beam (0.011 and 0.065). The continuation beyond the edge still gave 0.28, because it believed in at most 0.1 of air.
It now believes a far edge that is level, and gives 0.037. For a sample wider than the view in a partial turn it still cannot tell (0.14 against 0.09).
