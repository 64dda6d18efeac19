# Telling what to move

"51 pixels off the axis" aligned nothing, a sample that left the view got no figure, and a lean along the beam was silent or `motion`.
The fit of the centres of mass already had x and y, so the first needed only signs. A test checks them against the sample's place in a slice.

## A sample that leaves the view

The mass that a projection lacks, against the fullest ones, is put at the edge that the sample crosses, and the sinusoid is fitted with the
axis held fixed. In 8 random phantoms at each distance, half of them without a centre:

| Off the axis, in half-widths | 0.8 | 1 | 1.3 | 2 |
|---|---|---|---|---|
| Length, as a share of the true one | 0.97 to 1.01 | 0.93 to 0.98 | 0.84 to 0.95 | 0.88 to 1.00 |

Directions were within 2 degrees. One scan at 1.3 was called `motion` and got no move. At 2, most views are empty, and the check used to call
those with the sample blocked. So the bound is now tried before views are set aside.

## A lean along the beam

I expected a lean to bend the path of the centre of mass. It does, but it also scatters the rows' masses, which widens the tolerance: none of
32 phantoms in view, leaning by 3 degrees, had any finding.

| Option | |
|---|---|
| One row's mass swings once a turn | Not built. Over half a turn a cosine is almost a steady creep, and a sine almost beam hardening |
| Each checked row reads its neighbour | Not built. The neighbour may be another worker's, and the report must not depend on tasks |
| **Some checked rows come in pairs, two apart** | Chosen. The pair predicts the swing up to one factor, the lean, which all pairs share |

To keep the cost, 16 heights became 12 and 4 partners. Scans of 60 to 290 rows check 9 rows in place of 6 to 9. Partners have no vote: with
one, two rows at the pin's tip made `changing_sample` of its wrong angles.

| Phantom, 8 of each | Beads | Beads, full turn | Faint grains | The same, full turn | A ball | Tall grains | Wider than the view |
|---|---|---|---|---|---|---|---|
| 3 degrees are named | 4 | 8 | 2 | 4 | 5 | 1 | 0, and 7 `motion` |
| A creep along the axis is taken for a lean | 0 | 0 | 0 | 0 | 1 | 0 | 0 |

In a wide sample the far parts rise by many times their own size, so no first-order rule holds. Such a scan only fails to mirror, as one does whose sample
creeps along the axis. Telling them apart would take many rows of two opposite frames on one worker. So both get `unmirrored`, which names the causes, and neither is called `motion`.

## A tilt that hides

Once phantoms were really turned, a tilt of 1 degree was reported as anything from -0.86 to 1.02. A row cuts a tilted sample aslant, and has more of it on the side where it widens.
Its centre of mass is then that of the axis at the height z + I'(z) / M, with the row's mass M and its second moment I. For a ball that is zero at every z.
So the line is fitted to those heights, with I' from the checked rows. The table has the least and the greatest of ten reports of 1 degree, for 128 to 640 columns.

| Rows, and the sample's height in views | Before | With the heights | And no figure if they span under half of the rows |
|---|---|---|---|
| 512, 3 | 0.97 to 1.01 | 0.99 to 1.02 | The same |
| 256, 3 | 0.88 to 1.02 | 0.99 to 1.06 | The same |
| 512, 1 | 0.76 to 1.00 | 0.99 to 1.23 | The same |
| 256, 1.2 | 0.33 to 0.98 | 1.00 to 2.12, and one unknown | 1.00 to 1.07, and three unknown |
| 64, 3 | -0.86 to 0.93 | -0.51 to 1.09, and two unknown | 0.98 to 1.09, and four unknown |

Correcting only the centres of mass left half of the short samples as they were, since mirror images follow the outline in the same way. A sample wider than the view has no
moments. With flat grains its tilt was 0.53 to 1.20, which is not mended.

## When it is ready

Answers came with each 30% of a scan, and the last with the row's slice, which may wait for the whole tail. Now one is also due at half a
turn, and the last goes ahead of the slice.

A full turn also waited for opposite views from all round it. Now the first pair is used until the others come. At half a turn, in 6 phantoms
of each kind, that gave wide samples a centre within 0.04 where they had none, and ended 9 passing `wrong_center` alarms from stripes and tubes.

With 600 projections of 64 x 512, two workers and a machine loaded twice over, all rows had answered 0.56 to 0.89 s after the half turn's last
frame was saved, in 8 scans. In 10 seeds of each kind of `experiments.checks`, the counts of false alarms and misses were the same before and after.
