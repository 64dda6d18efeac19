# The ordinary troubles of a beamline

Release 0.5.0 got eleven made-up but ordinary scans wrong. They were of four kinds. To fix the kinds and not the cases, `experiments/checks`
got 57 more kinds of scan: eleven troubles on five samples, and two half acquisitions. [The report's page](../docs/report.md#how-far-to-trust-it)
has today's figures. Plain scans, with rings, Paganin or an axis off the middle, have the bytes and the centres that they had.

## Pixels with no beam

Stray light behind a slit passed for a beam, and its transmission is the frame's mean, so it looked like a sample. A slice must not
depend on its task, so a row can only judge by itself and its margins.

| Option | Verdict |
|---|---|
| One mask for the detector | Every worker would fetch whole flats, or wait for one that did |
| A higher threshold on the beam | It cuts a beam that only fades, where the data is good |
| **A cliff: a fivefold rise within a tenth of the width** | Chosen. The half shadow goes too, since its last pixel is repeated to the edge |
| For Paganin, weighting rows by their beam | It would change every scan in a beam that is not even |
| Leaving out rows far dimmer than the brightest in the margins | Built first. A gap marked by the ceiling is then the brightest, and would empty every slice near it |
| **Leaving out rows far dimmer than the slice's own** | Chosen. Rows that agree are filtered together, so a plain scan still takes one call |

The filter used to make up for missing rows by their weight at frequency zero, which would double fine detail beside a slit. Each frequency now has its own factor.
A full turn's shares fall to zero where the lit columns end, row by row, so the sums are arranged only once the flats are in.

## Things that do not turn

A stripe is a perfect mirror image of itself. But it is the same from both sides, so the difference of opposite views lacks it exactly.
Subtracting the mean over all angles would be exact only for a full turn. The difference is noisier and is empty for a cylinder on the axis, so it only overrules.
Three wrong guesses about it:

- That only precise matches should count. A faint sample's are vague, yet plainly 30 columns from the stripe.
- That a good match is the true one. A bare half acquisition's smooth difference matched 36 columns off. A far rival now stands if the difference fits it too.
- That it is unbiased. With steps of 2 degrees it was 2.7 columns off in some rows. A near rival now stands unless the views' sum shows a still part.

Round and faint samples were still captured, and I took that for too little signal. But the differences of every faint sample that I looked at matched the true centre clearly.
The stripe stood because the differences "fitted" it: they are empty around a stripe in the air. A far rival must now also leave no more of them without a mirror image.
Comparing only correlations was simpler, and put a bare half acquisition 29 columns off.

Where nothing turns, no test can tell a still tube from a turning one. If much of the picture has no mirror image about the winner, the best match in narrower windows about the bulk is taken,
always with a doubt that names both. That assumes that the sample is inside. It can also spoil a right answer, as it did by 20 columns once in 240, by taking a stripe near the middle.

| 240 new scans, round or faint, behind stripes or a furnace | Off by over a column, with no doubt | With a doubt | Right, with a doubt |
|---|---|---|---|
| 0.6.0 | 24 | 2 | 43 |
| Now | 2 | 5 | 51 |

## Outliers

A median over time would hide shuffled frames and erase thin, fast details. A value is an outlier only if nothing within the rim's
movement in its three nearest projections could have become it. That alone would also tidy away wrong angles, so a row is changed only if its sums get steadier.
Comparing with the neighbours' sums before they were cleaned failed when every line had spots. Without slack for details that merge, a good wide sample was refused,
in one scan of 30.

A refill adds a constant to a line. A projection is now called blocked only if it is also odd after its own air is taken off, or is nearly dark.

## Stripes that move between the flats

Shares of 400 rows that lose flats, for stripes of 15% that rise by their own height:

| Rule | Stripes alone | With a sample that takes 63% | With one that takes 26% |
|---|---|---|---|
| 0.5.0 | 0.63 | 1 | 0.98 |
| Allow for the beam's texture | 0.04 | 0.68 | 0.04 |
| **Only as far as the ratio also rises, and by 40% at most** | 0.01 | 1 | 0.04 |

The last column is the price, and is paid only if the stripes did move. Stripes a fifth of the row wide still cost 11 to 14% of the rows some flats, against 32 to 93%.

## Optics

No single range catches a wrong unit, since pixels run from 20 nm to 100 um. The width of a fringe in pixels varies far less, so the limits go by that.
They are checked on admission, and not when settings are decoded, or stored scans would no longer open. A first limit of half the detector's width refused
ordinary filters on scans of 19 columns.

## What it cost

False alarms on the 960 good scans fell from 5 to 3. At first a still part excused any finding about the angles' scale, and 3 of 30 scans with a counter for
angles got through. A still part cannot bend the path of the centre of mass, so that test now always counts. Faults in samples wider than the view were
measured only before this, and in part: for five kinds of wrong angles, 41 of 150 were missed against 35.

The check read each row of each frame by itself. It now reads consecutive frames in one call, and `reconstruct` no longer imports the client. The new tests
take back much of that. For 3000 x 32 x 2048 on one thread of an overloaded machine, user time was 3.9, 4.4 and 4.1 s, in turn with 5.2, 4.6 and 4.4 s for 0.5.0.
The sums and the inversions are about half of it, and starting Python a quarter.
