# Drawing the streaks of late lines

## The problem

Closing flats and ring removal add two lines to every projection, and those are known only at the end. The decoder drew their rings as if the angles were dense.
Whatever fewer angles add to that was spread, flattened and coded after the last frame. A profile of 16 rows showed it to be most of the closing of every slow recipe:
52 to 173 ms a slice where half a turn takes 15, and 3.6 MB of a half acquisition's 13. [At full size](where-the-time-goes.md), 1,500 angles had a tail of 4.6 s and interlaced passes 3.9.

## The options

| Option | Verdict |
|---|---|
| Add a provisional line halfway through the scan, so that the late one is small | Not built. On paper it leaves 1.3 MB of 3.6, and saves no CPU. Without ring removal, the closing flats' noise cannot be foreseen at all |
| Flatten the streaks with the short filter | Not built. It would save about 28 ms of 73, and no byte. Its error of 3% is too large beside strong stripes |
| Draw them in the picture, as a function of the radius times a cosine | That holds only for a whole turn with a steady line. The seams of half a turn need the spectrum |
| **Draw the first term of the rays' comb in the spectrum, and estimate the rest** | Chosen |

`engine/sectors/streaks.py` has the method. The same term also puts streaks outside the slice, which would wrap round the grid. A fade by frequency alone would leave an estimated 0.03 of the noise in the circle.
So the lines are cut into up to five bands of columns, each with its own fade.

The estimate goes by the Fourier series of the angles' weights, so it needs no case for each recipe. A row's streaks go uncoded if what is missed is less than their rounding would have changed.
Interlaced passes draw nothing: their steady line has no streaks, and their changing one [is smooth](rounding-by-the-noise.md). Any other row is coded as before.

## What it gains by itself

These are for one slice of an ordinary Kestrel scan at a tolerance of 1e-4, in a task of 16 rows, on busy cores. Errors are from the exact pass, over the noise.

| | Corrections, ms: before, after | Late MB | Error | Decoding, ms |
|---|---|---|---|---|
| Half a turn | 13, 12 | 0.11, 0.11 | 0.0009, 0.0009 | The same |
| Four interlaced passes | 67, 14 | 0.11, 0.11 | 0.0011, 0.0009 | The same |
| A full turn | 57, 17 | 0.18, 0.13 | 0.0087, 0.0014 | 36, 44 |
| 1,500 angles of 2,448 columns | 70, 16 | 0.80, 0.19 | 0.016, 0.0016 | 34, 41 |
| A half acquisition | 174, 31 | 4.3, 0.32 | 0.018, 0.0022 | 88, 110 |

**The cost** is that last column, which every reader of those slices pays too. A client of 0.10.0 ignores the new field, so [a store packs such a slice anew for it](release-0.11.md#clients-of-0100-could-not-read-some-slices).

Of 60 awkward scans of `benchmarks.sectors errors` in each order, the new way took 32 half turns, 20 full ones, 17 with the axis off the middle and 8 interlaced ones. Most others have very few angles.
The worst error was 0.026 of the noise, where coding had given 0.015 for that scan. The estimate then got a margin of a quarter.

**A wrong guess.** The formula was first taken to miss 5% of the streaks, which left a half acquisition right at the limit. It misses about 1%.

## Tails

These are **single runs** of `benchmarks.tail` on a 64th, as in [one sum](one-sum.md). The two versions ran at once on the same four cores, which other work also used, so the tails are long and noisy.
*Before* is 175ee6f3. *After* also has [the smaller form of a slice](waiting-for-the-link.md#what-the-logs-then-showed), and that day's other changes to the closing.

| Seconds | Before | After | At 1e-4: before | After | Where computing takes 64%: after |
|---|---|---|---|---|---|
| 1,500 angles | 2.8 | 1.8 | 4.2 | 3.1 | Not run |
| Four interlaced passes | 3.9 | 2.9 | 6.9 | 6.1 | 2.5 |
| A full turn | 2.3 | 2.7 | 2.7 | 2.9 | 2.8 |
| A half acquisition | 21.9 | 17.4 | 41.0 | 37.9 | 20.5 |
| Golden angles, plain | 4.1, in an earlier run | Not run | Not run | Not run | 4.2 |

The full turn showed no gain in these pairs, though its worker took 7% less CPU. Alone on those cores, it then had a tail of 1.3 s.

**A half acquisition still misses its 7 s by far.** Its pixels are 13.8 s of link, and only the rows that go early as sectors take anything off that: 6.4 MB for each 9.4 sent.
Those cannot set out until the sums, which begin again 8 s before the end, have passed 180 degrees. At full size that was about at the last frame. So it needs its centre earlier, or a quicker second sum.

**Flats that all come last** are bound by adding on the slowest workers, and by 4 s of link that begin only with the first bundle. Summing against a stand-in flat would cure that, but the bad pixels, the verdicts and the noise all come from the flats. It was not built.
