# Leaving out bad frames

One lit dark in 20 gave an error of 0.66 on a rod whose clean scan has 0.03, and nothing said so. The verdicts must not
depend on a task's rows or chunks, and projections are summed while the scan runs.

## Who decides

| Option | Why not, or why |
|---|---|
| One verdict for the whole frame, made at ingest | It would be stored, so `reconstruct` and the stores would need the same code, and a store would need the flats before it acknowledged a projection |
| A first pass over all projections | Nothing could be summed before the last frame |
| **Each row, as its lines are summed** | Any task gives the same bytes. The price is that rows may disagree, so the warning says in how many slices |

Only the last was built. The statistic comes from the logarithms that the engine has in cache anyway, and the verdict falls
between a line's transform and its spreading. It is in C because the rule is sequential: we estimated 25 numpy calls for
every 16 projections, about 3% by themselves and all under the GIL. By `perf`, the native part costs 1.4% at 2,048 columns
and the flats and the rest about 1%. Whole runs on a busy machine differed by -1 to 5%. At 256 columns it is 0.9 against 1.1 ms.

## Which statistic

The mean transmission was the first idea. It fails for a dense sample whose last sliver of air closes: the mean then falls
eightfold between two good projections. The mean of p changes by a pixel's worth there, and by exactly ln k when the beam
falls by k. With edge padding a constant in p has no effect on a slice, so a dim projection only adds noise, and the
threshold can be as low as 13.5%.

A flat among the projections is told by its lack of contrast. Comparing with the last few projections would take the
air after a passing pillar, or after a refill, for flats until the scan's end. So the comparison is with the least contrast
that the row has ever had, which a row that was once empty never passes.

A scan's first lines have nothing before them, and late shutters make them the likeliest to be bad. Holding them back would
delay previews. They are summed on trust and kept, and summed again if hindsight finds a bad one. A longer dark start simply
clears the row's sum at first light.

The first rule for flats called 30 rows of 320 shadowed at 3 photons a pixel, since a ratio of small counts has long tails.
It now abstains when the ratio's noise is over 0.2. Then none of 2,000 good scans lost a frame.

## Where the weight goes

Lines beside a bad one are kept, and added once more after the last projection, so the order of additions is fixed. We
expected that to beat sharing the weight among all for any gap. RMS change against the full scan, smoothed by one pixel:

| Gap, degrees | Rod: neighbours | Rod: all | Grainy: neighbours | Grainy: all | Wider than the view: neighbours | Wider: all |
|---|---|---|---|---|---|---|
| 12 | 0.085 | 0.150 | 0.107 | 0.137 | 0.188 | 0.186 |
| 20 | 0.161 | 0.235 | 0.185 | 0.206 | 0.326 | 0.259 |
| 30 | 0.268 | 0.332 | 0.290 | 0.287 | 0.505 | 0.321 |
| 45 | 0.440 | 0.464 | 0.442 | 0.404 | 0.730 | 0.414 |

So neighbours take gaps of up to 25 degrees. Angles that were never declared, or are skipped, keep the older limit of 10
degrees: the gain between the two is small and mixed, and those scans keep their bytes.

## Skipping by number

Re-runs did without missing frames by shortening the settings. Doing that for a live scan would have given the coordinator
two numberings. Instead the engine drops unused frames as they come in, and computes with the shortened settings, which
re-runs and exports get from the same `ScanSettings.without`. The cost is that workers fetch frames that they do not use.
