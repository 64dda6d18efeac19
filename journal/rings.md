# Removing rings while the scan runs

Stripes are usually found in a whole sinogram. A worker never holds one: it adds each projection to a sum and drops it.
The slice must have the same bytes for any chunking, and the time after the last frame must not grow.

## When to correct

| Option | Cost after the last frame, for a Kestrel slice | |
|---|---|---|
| Keep the sinogram, and sum once it is whole | 42 ms, and 12 MB more a row | Gives up computing during the scan |
| Keep column means, and subtract their back-projection at the end | About 45 ms | Exact, since the sum is linear |
| Correct each projection from those before it | 9 ms | The first ones cannot tell sample from stripe, and each angle draws its own part of a ring, so later ones cannot make up for them |
| **Keep column means, subtract at seven eighths, and correct the rest through the gain** | 9 ms, as without removal | Chosen |

Only the last was built. The others' costs follow from the measured 42 ms for a slice, 9 of them for its last chunk and
its inversion. The price is 81 ms in all, and an estimate that ignores the last eighth.

## What counts as a stripe

A column's mean over all angles has a cusp wherever a dense grain turns round, so there are seven means, and the median
of what stands out in each. A plain running median returns a stripe on a slope unchanged, so slopes are taken out first.

RMS error against the true slice, as a share of the sample's attenuation, at 400 columns and 600 angles. Noise alone
gives 0.036. The pin's column is how much its slice changes at the worst pixel.

| Reach of the median | Gains off by 1% | By 0.2% | Dense specks, no stripes | Pin |
|---|---|---|---|---|
| No removal | 0.180 | 0.050 | 0.037 | |
| 7 | 0.048 | 0.041 | 0.045 | 6.9% |
| 7, faded where the seven means disagree | 0.050 | 0.041 | 0.038 | 5.7% |
| 3, faded | 0.048 | 0.036 | 0.036 | 2.8% |
| **4, faded** | 0.047 | 0.036 | 0.036 | 1.7% |

I expected a longer reach to do better. It drew new rings near the axis, where the sample moves slowly, so the reach is
now a hundredth of the width. On the tooth, the rings in the air around it fall from 1.06e-4 to 0.45e-4 a pixel.

A tube on the axis is a stripe too, but on both sides, so stripes with a mirror image are kept. At first any mirror
image above the noise counted, and a weak one could shelter a strong stripe: 31% of the stripes' squared error stayed in
one scan of twelve. Asking for half the height brought that to 8%, where the others are (3 to 9%, and one at 24%).

## A strength

Wide and partial stripes stayed, and so did those of columns that die after the flats. A constant for each column cannot follow the last two.
Keeping the sinogram for Vo's sorting would move all work into the tail. So the seven means became 28, and each angle is corrected by a line
between two of them. That is still one pass. Errors are shares of the tooth's RMS, at strength 3 (`python -m experiments.rings`).

| What counts as a stripe in the 28 means | No new stripes | Wide | Partial | Dead |
|---|---|---|---|---|
| Nothing, as at strength 1 | 0 | 0.105 | 0.034 | 0.098 |
| What stands out from a wider median for nine parts, by 4 sigmas | 0.063 | 0.103 | 0.067 | 0.064 |
| What is rebuilt from jumps between columns that stay for nine parts, by 4 sigmas | 0.012 | 0.033 | 0.019 | 0.020 |
| **The same, by 7 sigmas** | 0.003 | 0.027 | 0.014 | 0.015 |

I expected the wider median to be enough. But a sample is full of bumps as wide as such a stripe, and it removed as much sample as stripe.
Their edges move, though, so the median over time must be taken of the jumps, before they are added up. The price is that stripes with soft
edges mostly stay. A window of 13 parts gained a little on wide stripes and lost a third on partial ones. These limits were chosen on the
same three scans that the docs report.

Algotom's error is mostly what its sorting does to the sample, which is worst for the pin with its 91 projections. All stripes but the
scans' own narrow ones were put in by us, since the sample data has no others.
