# Returning results before the scan ends

With rounded slices the Kestrel tail under `tier` is still the link's time: 8.9 GB at 1 GB/s. The return direction is idle
for the scan's 30 s. On the engine's frequency grid a tile is final once the angles have passed it, so tiles could cross
early, to *finishers* on the tier's side. The aim was a tail of 5 s. Two of the options below were adopted later: see [layers](layers.md).

**Tiles reach it, with 4.4 s against 9.6, and are not adopted.** They add a third to a half to a scan's CPU, and they need
so many cores in the tier that those cores do better as plain workers: 3.7 s, with no CPU added. All routes are in
`experiments/early` as of commit 2dd2adf. What needs no cluster is still there.

## The cheapest test: one row on one core

`python -m experiments.early.estimate` packs the tiles of eight noisy Kestrel rows with the slices' own codec. A slice is
4.35 MB. Errors are in tolerances, of which a slice may be off by 1 in RMS and by 2 in any pixel.

| Error from rounding tiles: RMS, worst pixel | MB a row after 750, 1,550, 2,250 and 2,950 projections | Last tiles, MB | Corrections, MB |
|---|---|---|---|
| 0.05, 1.0 | 2.5, 5.3, 7.9, 10.3 | 0.41 | 0.05 |
| **0.56, 12** | 1.9, 4.0, 6.0, 7.8 | 0.31 | 0.35 |
| 2.2, 44 | 1.6, 3.4, 5.0, 6.6 | 0.27 | 0.69 |

So the bytes fit. In the middle row 16 GB cross at an even 0.54 GB/s, and 1.4 GB are left for the end.

The worst pixel is 20 times the RMS. The grid is only 1.125 times as wide as the slice, so dividing by the kernel's spectrum
magnifies the rim about 120 times more than the middle. That shaped how the bytes are kept the same on every route.

| Way | Cost |
|---|---|
| Send exact tiles | 19 to 23 MB a row, or 39 s or more of link. It does not fit |
| Rounded tiles define the slice, on every route | A new engine version. Tiles need the table's first row, 22 GB, and the slice gets half the tolerance, which makes every stored slice 9% larger. Every scan pays 4 ms a row for the rounding and 15 ms to check the bound: 39 core-s. The step is also needed before the slice's RMS is known |
| **Tiles give only an estimate.** The worker makes the ordinary slice too, and sends the whole steps by which the estimate misses it | Two inversions and 0.35 MB a row more, for scans that use it. Other scans pay nothing, and no byte changes. A bad step costs only time, and a digest catches lost tiles |

We built the third. Its CPU, beside 52 ms a row for adding on any route:

| ms a row (core-s a Kestrel scan) | During the scan | After the last frame |
|---|---|---|
| Ordinary worker | | 35 (71) |
| Worker that sends tiles | 64 (131) | 64 (131) |
| Finisher | 28 (58) | 35 (71) |

The finishers hold 23 MB a row, or 47 GB. Their 71 core-s need 16 cores to fit in 4.5 s, before any I/O. The stores must also
sync 17.8 GB in that time, about 4 GB/s. Any route to a 5 s tail asks that of them, except the last option below.

The third column is the finding. **After the last frame a finisher does all that a worker does.** What it saves the tier is
the adding, and unpacking tiles costs over half as much as that.

## Other uses of the link

| Option | Figures | |
|---|---|---|
| Workers in the tier compute a share of the rows | The link's time falls by that share. No new message, codec or role | Built |
| A partial sum in real space, then the remainder | The remainder is 3.0, 2.4, 1.8 and 1.1 MB for a cut after 2,100, 2,400, 2,700 and 2,950 projections. The partial sums take 9 s to cross, so rows are cut one by one, from 60% of the scan to 93% | Built |
| The same, but finishers add the last frames themselves | Only corrections cross at the end, but a finisher is then a whole worker and more | Not built |
| Byte planes and zstd for tiles, with no predictor | 8.8 MB a row against 7.5. It packs in 26 ms against 38. Laying tiles side by side, or real and imaginary parts apart, gains 2% at most | Not used |
| Store the partial sum and the remainder as two layers of one slice | No finisher, and the first layer is synced during the scan. We expect the tail of `sums`, 55% more disk, and twice the unpacking for every reader. A slice would no longer be stored as its pixels | Not built |

## On a cluster

An eighth of the Kestrel scan: 3,000 x 256 x 2048 at 100 frames/s, 8 workers of 2 cores, 4 stores, data in RAM, and the
local relay at 125 MB/s. The tier has four more processes of one core, which stand for 32 cores. The routes ran in turn with
seeds 0 to 2. The machine has 32 cores and was shared, with load averages of 15 to 80, so CPU times are noisy. In every
run all 256 slices had the bytes of `slicefarm reconstruct`.

| Route | Tail, s | In hand, worst, s | CPU of all nodes, s | Of that, added in the tier | Memory added there | Returned over the link |
|---|---|---|---|---|---|---|
| `ordinary` | **9.55**, 9.33, 9.29 | 9.9 | 108, 129, 133 | | | 1.1 GB |
| `tiles` | **4.38**, 3.66, 4.24 | 6.5 | 165, 174, 209 | 27 to 40 s | 6.5 GB | 2.2 GB |
| `tier`, 5/8 of the rows | **3.69**, 3.63, 3.68 | 4.0 | 101, 115, 113 | 26 to 31 s | 4.3 GB | 0.4 GB, from its 96 rows |
| `sums`, one run | 5.72 | 6.2 | 151 | 24 s | 5.0 GB | 1.8 GB |

Each of the following is one run. A process got SIGKILL about 47 frames before the end, and no store died with it.

| Tail, s | `ordinary` | `tiles` | `tier` |
|---|---|---|---|
| One of 8 workers killed | 9.36 | 5.24 | |
| One of 4 finishers or tier workers killed | | 3.66 | 4.28 |
| Two cores in the tier, which stand for 16 | | 6.57 | 5.86 |

A lost finisher cost nothing, because its rows then use the link, which had room. With two cores, `tier` is the link's time
for 160 rows, and its memory fits the other 96. So the scheduler seems to have given those two workers less than the share that we asked for.

## Against the bar for a default

| Bar | `tiles` | `tier` |
|---|---|---|
| A tail of at most 5 s | Met at an eighth of the size, with 32 cores and 52 GB in the full-size tier. Missed with 16 cores | The same, with 34 GB |
| At most 10 s with one machine lost | Met for a lost process. A whole tier machine, with its store, was not tried | The same |
| CPU up by under a quarter | **Missed**: up by 54, 34 and 57% in the three turns, and by 32% from the figures for one row | Met: it did not rise |
| The shift is no worse | Not run. We expect it to be worse when the link or the cores are scarce, since both get more to do | Not run |
| The fault campaign passes | Not run | Not run |
| About 1,000 lines | 430 so far, without finding finishers, TLS, a bound on their memory, or admission | 20 for a fixed share |

A codec made for tiles might meet the bar for CPU: a free one would leave about 60 ms a row, or 12%. It would not change the
choice, since finishers would need the same cores after the last frame. Tiles would win only where adding is far dearer than it is with this engine.

`tier` is the one to pursue, where storage machines have cores to spare. It is not the default either, because a fixed share
is no policy. The scheduler and admission would have to learn which workers are behind the link, and charge it to those alone.

## Which scans gain

`tier` does not depend on the angles or on when adding can begin, so it should help any scan that waits for the link. Tiles need a known centre, flats first, a
tolerance above 0, and angles that leave most of the grid alone near the end (`python -m experiments.early.options`).

| Angles | Tiles final after 1,500, 2,700 and 2,950 of 3,000 | |
|---|---|---|
| Half a turn, ascending | 50, 88, 96% | Gains, as measured |
| Half a turn, descending from 37 degrees | 45, 85, 93% | Should gain as much |
| A full turn, or two interlaced passes | 0, 77, 94% | Should gain less: 16 GB must cross in 15 s |
| Eight interlaced passes | 0, 18, 85% | The worker sends no tiles |
| Golden angles | 0, 0, 2% | The worker sends no tiles |

Nor does it send any with ring removal, skipped projections or a sweep. A small scan's tail, `ordinary` against `tiles`, was 5.3 and
5.2 s with flats last, 5.5 and 5.9 s with no centre, and 12.9 and 12.8 s with a tolerance of 0. Each is one run, and no finisher made a slice.

A tile that the angles have passed is not always final. The screening may condemn earlier projections in hindsight, a bad
frame's neighbours take its weight after the last projection, and a partial turn's unseen rays are added then too. Rather than
model each, the worker keeps a checksum of every tile that it sent, and sends those that changed again. A row with over
40% of its tiles late goes as a slice. So one blank frame costs the tiles along one ray, and bad frames all over the scan lose the gain.

## Wrong guesses

- The design expected 8 MB a row "at about 1e-4". That holds for the RMS, but the rim is then six times over its bound.
- It counted 9 ms a slice for the finisher. Inverting took 15 ms on this busy machine, and the whole finish 35.
- We expected the link to be the risk, and it was the CPU. Tiles hold 5.8 million values where a slice's circle has 3.3 million.
- Real space had been rejected on paper, because the last tenth of the angles still has a third of the noise, which saves under
  two bits of ten. The fitted predictor learns a narrow wedge's streaks, and saves six. `sums` missed 5 s by only 0.7 s.
- We expected that the same bytes on every route would cost every scan some CPU. With corrections it costs them none.
