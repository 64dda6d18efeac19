# Slices in layers

The Kestrel tail was the link's time for 9 GB of rounded slices, while the way back stood idle for the scan's 30 s.
[An earlier round](returning-early.md) sent results early to *finishers* in the tier, and gave that up for the cores that they need.
Its last option needs none: store an early estimate and what it misses, and let readers add them. That is now the default
wherever the link is the limit. A worker inverts a running sum, and sends that estimate early. At the end it sends the whole steps by which that misses the slice. [Since 0.11.0](one-sum.md) none is written.

Sizes are for one noisy Kestrel row, from `python -m experiments.early.layers`. A cut is given in projections, of 3,000.

## The predictor decides the tail

A narrow wedge of angles adds only streaks, whose spectrum fills a thin wedge of the plane. An ideal coder would spend ten bits on
that share of the pixels and under one on the rest, which is half of what the codec of 0.5.0 spent. So we tried it with a longer reach.
These are entropies inside the circle, in MB.

| Reach; weights; their fractional bits | Whole | After a cut at 2,100 | 2,400 | 2,700 | 2,950 |
|---|---|---|---|---|---|
| 3; 24; 8, as in 0.5.0 | 4.30 | 2.75 | 2.05 | 1.42 | 0.97 |
| 3; 24; 12 | 4.30 | 2.74 | 2.02 | 1.32 | 0.81 |
| 5; 60; 12 | 4.10 | 2.02 | 1.56 | 1.15 | 0.72 |
| 7; 112; 12 | 3.93 | 1.83 | 1.47 | 1.06 | 0.70 |
| 12; 312; 14 | 3.71 | 1.61 | 1.28 | 0.95 | 0.65 |
| Real blobs of 0.5.0 | 4.35 | 3.0 | 2.4 | 1.8 | 1.1 |
| **Real blobs with 6; 84; 12** | 4.17 | 2.01 | 1.63 | 1.26 | 0.91 |

The time grows with the weights, so we stopped at six. Two layers then need 2.9 s of the link, which the old codec
reached only with three. Whole slices gain too, and the real tooth by 3%. Strips are four times as tall, since each one's first six rows predict badly.

| Also tried | Result |
|---|---|
| Rotating the residuals, so that the second byte plane has three bits and not one | 4.10 MB for a whole slice, nothing for a last layer, and about 5 ms more each way. Dropped |
| Damping the fit by 1e-9, 1e-7 and 1e-5 | 1.63, 1.64 and 1.79 MB after a cut at 2,400. We took the second |
| An estimate with half the step | Up to 0.07 MB less at the end for 0.41 MB more early, which moves every cut forward and loses that again |
| A frequency-domain coder for last layers | Not built. Reading would need a transform, and the circle's edge leaks into every frequency |

## Which estimate

The sum as it stands, not scaled up for the angles to come, and rounded like a slice. The remainder is then exactly what those
angles add. A preview is closer in RMS, but it also misses by a share of all the earlier noise, in every direction: 3.67 MB against 1.63
after a cut at 2,400. We expected scaling to win for golden angles, and it ties. The final step need not be guessed, because a reader
converts the estimate to each layer's own step before it adds.

## Which scans gain

| Last layer in MB, after a cut at | Whole | 2,100 | 2,400 | 2,700 | 2,950 | |
|---|---|---|---|---|---|---|
| Half a turn | 4.17 | 2.01 | 1.63 | 1.26 | 0.91 | Gains |
| Descending from 37 degrees | 4.17 | 1.98 | 1.68 | 1.27 | 0.92 | Gains |
| One frame without beam | 4.17 | 2.19 | 1.73 | 1.35 | 0.96 | Gains |
| Paganin | 2.53 | 1.40 | 1.18 | 1.06 | 0.89 | Gains |
| A full turn | 4.17 | 2.86 | 2.29 | 1.55 | 0.97 | Gains from three quarters on |
| A half acquisition | 13.88 | 9.81 | 7.87 | 5.24 | 3.08 | The same |
| Ring removal | 4.17 | 3.50 | 3.31 | 1.25 | 0.91 | Gains once the rings are out, at seven eighths |
| Eight interlaced passes | 4.17 | 3.96 | 3.82 | 3.25 | 1.19 | Too late to send much |
| Golden angles | 4.18 | 3.91 | 3.70 | 3.16 | 2.67 | No |
| Closing flats, cut with earlier ones | 4.17 | 3.75 | 3.60 | 3.47 | 3.36 | No: the flats' own noise draws other rings |
| A centre guessed 0.05 pixels wrong | 4.17 | 3.27 | 3.08 | 2.94 | 2.81 | No |
| The same by 0.25 | 4.17 | 4.03 | 4.00 | 3.96 | 3.93 | No |

One rule covers the table: a cut pays once the projections to come leave half of the directions alone, and the rings are out.
Cold scans are not cut. Closing flats and a guessed centre would save a fifth and at best a third, for summing everything twice.

## Where the layers are kept

| Option | |
|---|---|
| Each layer is a blob, and the record lists them | Repair, draining, archiving, deleting and audits would all have to learn of layers. Not built |
| Stores keep early layers in memory, and write the joined blob at the end | Built first, in commit 45823ac. The stores hold 17 GB of fresh memory for a Kestrel scan, and write 22 GB after its last frame, where whole slices are 17 |
| **Early layers go to a draft in the pack, with room for the rest** | After the last frame the stores write 6 GB. It needs no other format, since a strip's checksum is seeded only with its row, and the index goes in front last |

A draft is synced as it grows, and is not read again at the end, which would cost the disks what the second write did. So bytes that rot in those
few seconds make a damaged copy, just as if they had rotted afterwards. A store checks a draft whenever it passes it on.

One slice can now have two right copies with different bytes, if a first attempt was joined on one store and a second went whole. Nothing in the
cluster compares copies, but the checker did, and failed two fault runs for it. It now accepts two copies that each pass every checksum and unpack to their name's digest.

A worker keeps its early layers packed, at 4.2 MB a row beside a sum of 23, and unpacks them again at the end. Keeping the whole steps
would save about 8 ms a row, on cores that then wait for the link, and would take twice the memory. It was not built.

## What it costs

| For a Kestrel row | Whole | Two layers | Three |
|---|---|---|---|
| The link's time after the last frame, for the scan, from the sizes above | 8.5 s | 2.9 s | About 2.3 s |
| Bytes on the link and in each copy, measured on 64 rows | 4.2 MB | 5.5 MB | 6.7 MB |
| Workers' CPU for the whole scan, measured on 64 rows | 233 ms | 306 ms | 389 ms |
| Unpackings for a reader who comes later | 1 | 2 | 3 |
| Tail in one run each, of 64 rows behind 31.25 MB/s, with cuts at fixed projections | 9.33 s | 3.62 s | 3.24 s |

The third layer buys 0.4 s for as much again as the second costs, so workers cut once. Everything else takes any number.

**Merging layers when idle does not pay.** It would free 2.7 GB of a copy's 27, frames included, and save each later reader about 10 ms a
slice. It would cost two unpackings and a packing, or 40 ms, and a rewrite of every copy. So it needs four readings of the whole volume to break even.
A reader who follows the scan pays nothing: it unpacks estimates as they come, and had the volume 0.15 s after the tail in those runs.

## Against workers in the tier

The earlier round's winner was to compute some rows on the stores' side of the link. That is now `--zone tier`. These runs are a thirty-second of the
Kestrel scan: `benchmarks.tail --rows 64 --columns 2048 --angles 3000 --workers 4 --worker-cores 1 --link-mb-s 31.25 --read-volume`, without TLS and with
the data in RAM. A fifth worker in the tier stands for 32 cores there. The six cases ran side by side on a quiet machine of 32 cores, three times, on new
noise, and every slice was right. Layers were turned off by raising `_WORTH_LAYERS_S`.

| Seconds | Tail | First look | In hand, worst | Workers' CPU |
|---|---|---|---|---|
| Whole slices | 8.98, 8.83, 8.88 | 0.71, 0.73, 0.89 | 9.22 | 15.9, 14.0, 14.7 |
| **Layers** | 3.43, 3.37, 3.40 | 1.09, 0.80, 1.22 | 3.64 | 21.1, 20.2, 21.5 |
| A worker in the tier | 3.88, 3.75, 4.04 | 0.61, 0.46, 0.63 | 4.22 | 17.0, 14.4, 14.5 |
| Both | 2.46, 3.51, 3.79 | 1.74, 1.30, 1.02 | 3.95 | 23.5, 17.2, 17.0 |
| Flats last | 9.90, 9.92, 10.06 | 3.07, 2.15, 2.42 | 10.30 | |
| The same, with a worker in the tier | 7.29, 5.81, 5.93 | 1.63, 1.87, 1.73 | 7.43 | |
| A re-run | 16.95, 16.75, 16.85 | | | |
| The same, with a worker in the tier | 5.18, 5.37, 5.47 | | | |

Layers need no cores in the tier, and cost the stores no CPU that shows. Workers in the tier are the only help for cold scans and re-runs. So both stay.
Together they gained nothing in two runs of three, in which the one core got about two thirds of the rows: finishing a slice was costed too low.
The first look was later with layers, probably because the last cuts were still on the link. Both the cost and the margin of the last cut
were doubled after these runs, which were not repeated. Mixed traffic was not run with workers in the tier.

## Wrong guesses

- We expected the longer predictor to cost a reader little. It made `Client.volume` use 40 ms a slice in place of 31, until [the loop was rewritten](packed-reading.md#unpacking-as-a-wave).
- The fault runs were first made to cut when a third of the projections were in. Their jobs are mostly summed at once, so a run joined only 7 slices. With a short hold, two runs joined 172.
- A paused store got a lone worker backed up, which threw its layers away. A store that has just fallen silent now slows the blame.
