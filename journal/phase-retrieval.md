# Phase retrieval across leases

Paganin's filter mixes rows, and a task holds only some. With a width of 9.9 pixels, a row needs 55 more on each side. A
Kestrel task of 32 rows would fetch 4.4 times its share: about 77 GB, over a link that carries 30 GB during the scan. The
bytes must not depend on the tasks, and the slices must be within 1% of a whole-frame filter.

## Where the margins come from

Errors are from `python -m experiments.phase`, on a soft phantom with Fresnel fringes. They are the RMS, and the largest error as
a share of the largest value.

| Design | Error | Link, for Kestrel | |
|---|---|---|---|
| 8 true rows beside each block, then a copy binned by 8 x 8 | 4.6%, 13% | About 1.7 times the frames | Built in numpy. Too wrong |
| The same, binned by 4 x 4 | 1.3%, 6.0% | About 2.1 | Too wrong |
| 16 true rows, then binned by 4 x 4 | 0.50%, 2.1% | About 2.5 | Still 2% off at edges, and more than the link carries |
| Each frame filtered once, by a store | Exact | 2.9 as float32, unless it gets a codec of its own | Only costed: 6.9 ns a pixel is 3 cores on the stores, which are already the busiest nodes. Each would also need the whole flat field, and could do nothing until closing flats came |
| Whole margins around tasks of 32 rows | 0.30%, 0.28% | 4.4 | Over 45 s of fetching after the scan |
| **Whole margins around tall tasks** | 0.30%, 0.28% | 1.6, with 171 rows | Chosen |

The link's figures for the designs that lost are worked out from their rows, with packed counts at 0.7 and bins as float32.

We expected the binned margins to win, since the kernel is smooth far out. But the frames are not: the fringes are tens of times
stronger than the contrast that the filter recovers, so what little of them folds into the bins outweighs the signal. We also
guessed that a striped beam would ruin bins of raw counts. Stripes of 15% hardly changed the errors.

Tall tasks are possible because the engine is cheap: two cores can sum five times a Kestrel share. The blocks need not be fixed. A
row's result is defined by its own margins alone, so the scheduler picks the height that would end soonest, within the workers'
memory. With an ample link it uses nearly every worker.

## The filter

A 2-D FFT of the band would round differently for each band. So each row has its own FFT, and rows are mixed by fixed weights for
each frequency. At a frequency k along the row, the weights fall off as exp(-d sqrt(1 / L^2 + k^2)), so most frequencies need only
a dozen. A margin's pixel costs 2.6 ns and a task's own about 7, beside 14.5 for summing it, on a busy machine.

The weights come down to zero at the margin's end, since a cut would pass on the fringes that it met. Margins of 5.5 L + 6 rows gave
0.18%, and 5.5 L give 0.30% for a tenth fewer rows. nabu's filter is within 0.005% of our float64 reference, so the same figures hold against it.

Ring removal first ran on the filtered lines, which needed no new code. It took the error from stripes of 3% from 0.167 only to
0.164, because the filter makes a stripe wider than the search looks. It now watches the raw band, and its factors are filtered. In
a like test that took 0.159 to 0.018.

## The tail

No run was at full size. All but the last keep Kestrel's 2,048 rows and 30 s, with an eighth of the columns and of the angles,
a 64th of the link, and memory for 171 rows a worker. All are single runs on a busy machine, and every slice matched the reference.

```sh
python -m benchmarks.tail --data-in /dev/shm --rows 2048 --columns 256 --angles 375 --fps 12.5 --flats 3 --darks 1 \
    --workers 24 --worker-cores 1 --stores 3 --link-mb-s 15.6 --worker-memory-mb 103 --paganin 500 --chunk-angles 2
```

| Run | Tail, s | First look, s | Fetched, returned, MB |
|---|---|---|---|
| Plain, with the usual chunks and with chunks of 4 angles | 8.8, 8.8 | 0.4, 0.4 | 280, 135 |
| Margins of 61 rows, with the usual chunks | 12.4, 11.7 | 7.9, 7.0 | 480, 87 |
| Margins of 55 rows, with the usual chunks | 10.3 | 5.6 | 461, 87 |
| Margins of 55 rows, with chunks scaled like the angles | 6.0 | 0.5 | 457, 87 |
| The same, with a busy worker killed half way | 6.5 | 1.0 | 513, 93 |
| One worker's load at full width: 3000 x 171 x 2048 on two cores, with a twelfth of the link and no margins to fetch | 6.0 | 0.7 | 1343, 390 |

Filtered slices pack to two thirds of plain ones, which is why the tail can be shorter. But the link is about full throughout the
scan, so whatever it loses adds to the tail. The usual chunk has at least 16 frames, which here take eight times as long as at full size.
With it the link was half idle for the first ten seconds, probably through hedged requests. The last run's worker computed for 74% of the time, and took 4.5 GB.

Admission at first refused such a scan, with a forecast of 92 s. It took the few busy workers for an uneven share of the link, although they
have all of it. It now forecasts 12 s, as for a plain scan, and about 36 s if the flats come last and the frames do not pack.

## Where a small scan's tail goes

A scan of 900 x 160 x 640 with phase retrieval, rings and closing flats had a tail of 6.5 s on six capped workers, and we took the filter for the cause. It is not.
These are ms of CPU for one worker's 27 rows, with AVX2 on a busy machine. With the filter, its band has 57 rows.

| | During the scan | Closing flats | Corrections | Pixels |
|---|---|---|---|---|
| Without the filter | 450 | 75 | 165 | 135 |
| With it | 1,100 | 200 | 180 | 140 |

The filter itself is 260 ms of that. The cap on updates makes adding take 19 s in any case, so only the last three columns reach the tail. Besides that, 100 kB a row are returned at the end,
with or without the filter, which is 2.2 s of that link. The rest must come from the tasks' heights and their margins on the link.

## Where a large scan's tail goes

At full size, with L = 3.3, the tail was 11.8 s. The median worker had its frames after 1.4 s, and had added them only after 5.0. We took that for sums that had fallen behind, and meant to make the filter cheaper.
It is mostly the work on the closing flats and the stripes, which is done for every line of the band, mainly on one core. These are ms of CPU for each of 32 rows, with 20 rows of margin, on a busy machine.

| | During the scan | Of that, the filter | Closing flats and stripes | Closing |
|---|---|---|---|---|
| Without the filter | 148 | | 13 | 47 |
| With it | 238 | 72 | 29 | 51 |
| With it, where 18 rows wobble | 229 | | 52 | 153 |

The scan's 30 s have room for the first column several times over, so the filter was left as it is. The last row is the phantom pressed into 64 rows. Two bands of the full-size one did not wobble, so **scaled runs overstate this tail**.

The link carried about 0.9 GB/s at full size, which is 27 GB during the scan, or 1.53 times the frames. That sets the height of a task, and the height sets the tail.

| Change | What it gains by itself |
|---|---|
| Margins of 17 rows in place of 20 | Tasks of 64 rows in place of 75, for the same bytes. The error goes from 0.11% to 0.24% |
| One tall run of rows for each core, in its fork | For 64 rows on two cores, the frames were added after 1.7 s in place of 2.3, and the first look took 2.1 s in place of 2.8. The tail stayed at 6.3 s, since those rows wobble, and it costs a tenth more CPU. These are single runs on a busy machine |
| The team is the quickest workers, and as many as the link can feed | With speeds that differ fourfold, the slowest member is the median worker. The plan took closing at its worst, and chose 56 to 96 rows by the workers' speed. It now chooses 64 at any |

An interlaced phase scan of 900 x 160 x 640 on six capped workers is accepted. Its tail went from 8.4 s to 4.6 at `tolerance` 1e-4, and is 3.6 with rounding by the noise.
In one pass it went from 5.0 s to 2.8 with that rounding. These are single runs, and include the other changes of this release.

Narrower margins lose quickly. For L = 3.3, 15 rows give 0.41%, 12 give 0.89% and 10 give 1.5%. For L = 9.9, 50 rows give 0.47%.

Half of the workers still idle, so closing takes twice as long as in an ordinary scan, and **the target of 2.5 s is not expected at full size**. These changes were not run there, and the tail just before them was 7.8 s. These would use all workers, and were only costed:

| Design | Link, over the frames | Why it was not built |
|---|---|---|
| Neighbours pass on their packed margin rows | 1 | Workers have no port, and may have no network between them. Through the stores it saves nothing |
| Two edge lines stand for 16 rows, and pass through the stores | 1.25 | Each frame waits for another worker, tasks must keep to blocks of 16, and stripes and closing flats need the margins' own rows |
| Stores shrink the far rows fourfold along the row | About 1.55 | It gains nothing over tall tasks, and stores would filter |
| Far rows come from every fourth projection | About 1.55 | Their noise changes a slice by about 3% |

## The third run at full size

With those changes the tail was 6.8 s, and the link kept up: the median worker had its frames after 0.75 s. It had added them after 2.4 s, and stored its slices after 4.0.
So **the work on the closing flats took as long as all the closing**. The rest was one worker that slowed to a quarter. Its rows were backed up by two of the busy 32, while 32 others idled.

These are CPU seconds after the last frame for one core's 32 rows, with AVX-512 on a busy machine. Each line adds to those above it.

| | Closing flats | Corrections | Pixels |
|---|---|---|---|
| Without the filter | 0.21 | 0.37 | 0.9 |
| With it | 0.65 | 0.43 | 0.9 |
| The stripes' survey is made at seven eighths of the scan, by the opening flats. Only their sizes are found again | 0.34 | 0.37 | 0.9 |
| The watched projections are kept as they were filtered. That saves 0.04 in a profile, and is lost in the noise here | 0.34 | 0.38 | 0.95 |
| The same at 1e-4 | 0.35 | 0.39 | 0.95 |
| The top rows of an eighth of the scan, of which three wobbled | 1.24 | 1.69 | 1.0 |
| The same, once a binned error may be as large a part of its bound as a plain one | 0.29 | 0.36 | 0.9 |

On 36 made-up scans the earlier survey changed a slice by at most 0.13 of its noise, and 24 of them by at most 0.01.
The last change needs rounding by the noise, whose bound for binned slices is wider. At 1e-4 those rows still wobble. They had set the tail of every scaled run.

The filter now gathers each frequency a few steps ahead of its sums, and takes its mirror along. With the same bytes, a frame of 66 rows went from 650 µs to 505 with AVX-512, and from 570 to 505 with AVX2.
Bands of 118 and 174 rows gained 2 to 14%, since they wait for memory.

These are single runs of a 16th of the scan, on a machine with two to three times as much work as cores. They do not show the backups, and **nothing here has run at full size or on one server**.

```sh
python -m benchmarks.tail --data-in /dev/shm --rows 128 --columns 2048 --angles 3000 --workers 4 --worker-cores 2 --stores 2 --reserve-mb 800 \
    --link-mb-s 62.5 --tls --deadline-s 600 --ordinary --off-middle 20 --paganin 55
```

| Tail and first look, s | Before | After |
|---|---|---|
| Rounding by the noise | 4.8, 2.0; 5.6, 2.5 | 3.0, 1.2 |
| At 1e-4, in turn | 5.3, 2.2 | 8.1, 2.8. An idle worker ended its sums last, so it probably had a backup |
| At 1e-4, side by side under more load | 8.0, 3.6 | 7.6, 2.5 |

Most made-up samples of two rows wobble once the beam drifts by under 1%, so **the wobble's 2 s for a bundle are the next thing to cut**.

### Folding the kernel's tail

The weights came down to zero at the margin's end, and all were scaled to make up for that. So the nearest rows stood in for the farthest. Now the tail is folded back onto the outer rows, which are most like them.
These are the RMS error and the largest one, in percent.

| L, and the margin | Down to zero | Folded | Least squares, for a sample with sharp edges |
|---|---|---|---|
| 3.3, 17 | 0.24, 0.30 | **0.07, 0.29** | 0.06, 0.24 |
| 3.3, 15 | 0.41, 0.53 | 0.14, 0.54 | 0.11, 0.46 |
| 3.3, 14 | 0.53, 0.68 | 0.20, 0.75 | 0.16, 0.64 |
| 9.9, 55 | 0.30, 0.27 | **0.08, 0.24** | 0.07, 0.20 |
| 9.9, 45 | 0.73, 0.66 | 0.22, 0.70 | 0.20, 0.59 |
| 1.0, 8 | 0.17, 0.17 | 0.19, 0.18. So the least margin is now 9, for **0.15, 0.17** | 0.13, 0.13 |

We meant to spend that on margins of 14 rows, with which the link might feed 43 workers. A core's 24 rows then take 1.3 s in place of 1.65. But the largest error nearly triples, up to 0.86% for L = 4.4,
and the 43rd quickest worker is an eighth slower than the 32nd. So the margins stay.
