# Figures of earlier releases

These were measured on the releases that each section names. The code has changed since, so the manual no longer gives them.
They show the order of magnitude, and are something to compare a new run with.

## Bridges

`python -m benchmarks.bridges`. One bridge, from the detector's socket to the last acknowledgement, with noisy uint16 frames and none lost. The
detector, the bridge and four stores in RAM shared loopback and an AMD EPYC of 32 cores, whose load from other work was
25 to 70. The runs are single, and of 4 to 13 s. They are from before 0.5.0, when the bridge unpacked every frame and stores kept
a file for each, and were not repeated. Megabytes are of unpacked pixels.

| | Dectris, plain | Dectris, `bslz4` | pvAccess, plain | pvAccess, `bslz4` |
|---|---|---|---|---|
| 2048 x 2048, MB/s | 1,161 | 1,256 | 869 | 1,180 |
| At the Kestrel's 839 MB/s: seconds from the last frame until all are saved | 0.03 | 0.05 | 0.34 | 0.67 |
| The bridge's cores at that rate | 0.5 | 0.7 | 0.9 | 0.8 |
| With every store paused for 4 s, spilling to disk: seconds | 4.0 | | 4.3 | |
| Its peak memory then, with `--memory-mb 2000`, in MB | 1,364 | | 1,387 | |
| 128 x 128, frames a second | 1,307 | 1,370 | 1,310 | 1,296 |

In the pvAccess runs, the last projection waits for about 0.3 s.
The bridge's event loop is at most about half busy in these runs, so the limit lies with the cluster or the stand-in
detector. `zlib` takes 4.4 cores for 822 MB/s.

## Files

`python -m benchmarks.files --repeats 3 --data-in /dev/shm` times whole commands, and checks that every format gives the
same slices both ways. These are medians in seconds, with 8 threads or two 4-core workers. They are from before 0.5.0, without rounding or
the report, and were not measured again. The 32-core machine was busy
(a load of 32 to 54), so wall times vary by up to a factor of two; the command's own CPU time is in brackets.

| Format | Small: `reconstruct` | `submit` | Large: `reconstruct` | `submit` |
|---|---|---|---|---|
| DXchange | 0.5 | 0.8 | 3.8 (13) | 6.8 (2.4) |
| DXchange, gzip | 0.7 | 0.8 | 5.0 (18) | 7.5 (5.1) |
| DXchange, gzip in chunks of many frames | 0.7 | 0.9 | 10.6 (19) | 12.3 (10.2) |
| DXchange, Blosc | 1.0 | 1.1 | 9.2 (13) | 7.3 (2.7) |
| NXtomo, a virtual dataset | 0.6 | 1.0 | 5.0 (13) | 8.6 (2.1) |
| NXtomo, bitshuffle | 0.7 | 0.9 | 8.8 (14) | 8.5 (2.9) |
| TIFF folder | 0.7 | 1.0 | 4.6 (14) | 8.9 (2.3) |
| TIFF folder, LZW | 0.8 | 1.0 | 10.9 (23) | 10.9 (11.0) |
| TIFF stacks | 0.5 | 0.8 | 5.4 (13) | 6.8 (2.1) |

Small is 200 projections of 64 x 256, and large is 900 of 640 x 1024 (1.2 GB in, 2.7 GB out).

## Watching in a browser

| Tail of 1500 x 64 x 2048, median of 3 | No page | 6 pages | Flag |
|---|---|---|---|
| The link is the limit | 7.56 s | 7.57 s | `--link-mb-s 100` |
| Computing is the limit | 11.19 s | 11.46 s | `--gups 4` |

```sh
python -m benchmarks.watching --data-in /dev/shm --workers 4 --worker-cores 1 --rows 64 --columns 2048 --angles 1500 --pairs 3 FLAG
```

These figures are from before 0.5.0, when slices were not rounded. Each page is on another row, one zoomed to full resolution and one stepping through rows. Cluster and browser shared a
machine of 32 cores with other work (load 13 to 30). The data was in RAM, and a relay capped the link.

## The capped link

These figures are from `python -m tests.local.measure_link MB_S CONNECTIONS` on a busy 32-core AMD EPYC virtual machine,
before 0.5.0. Every
connection is kept full in both directions, while one more times a 200-byte round trip.

| Cap, MB/s | Connections | Carried, MB/s (to the tier, back) | Round trip, ms (median, p99) | Relay's cores |
|---|---|---|---|---|
| 20 | 16 | 19.97, 19.97 | 0.9, 1.7 | 0.25 |
| 200 | 64 | 200.0, 200.0 | 0.9, 3.4 | 0.4 |
| 1,000 | 64 | 999.4, 999.3 | 1.6, 2.8 | 0.9 |
| 1,000 | 3,000, two runs | 999, 1,000 and 818, 801 | 1.1, 7.5 and 1.1, 13 | 0.8 and 1.2 |
| 1,000, shared | 64 | 500.5, 499.8 | 1.7, 3.4 | 0.35 |
| out of reach | 16 | 1,852, 1,957 | 1.0, 8.8 | 1.7 |

## The ledger

With 300,000 scans on busy, shared cores, a member of 0.8.0 rejoined in 100 to 108 s.

These are from one run of `python -m tests.ledger.measure`, with three members and all nodes on six cores of an AMD EPYC,
loopback and one disk. It was before 0.5.0, and has not been repeated.

| | SQLite | etcd |
|---|---|---|
| Commit at 20 a second, median / p99 | 3.5 / 13 ms | 10 / 17 ms |
| At 300 a second | 1.9 / 4.2 ms | 13 / 23 ms |
| At 1,000 a second | 1.4 / 6.2 ms | 22 / 45 ms |
| CPU at 300 a second, all nodes | 0.4 cores | 2.0 cores |
| First start | 0.6 s | 1.6 s |
| Longest call when the leader is killed | | 0.6 to 0.9 s |
| The same when it is paused | | 0.7 to 1.0 s |
| A restarted member serves again after | | 1.2 to 1.7 s |
| The ledger serves again after all three restart | | 2.5 to 2.7 s |

The last two grow with the ledger, which held 6,600 keys. These are from `python -m tests.ledger.long_life` on 0.5.0, in memory
files on 32 cores that other work kept busy (load 45 to 60):

| Ledger | Arguments | Database | A member rejoins in | Serves after all three restart |
|---|---|---|---|---|
| Ten years of scans | `550000` | 626 MB | 26 to 31 s | 115 s |
| Eleven days as 0.4.0 wrote them | `2500 160000` | 426 MB | 11 to 14 s | 33 s |

## Exports

From `python -m benchmarks.export` on 0.5.0. Unpacking took about 1.8 CPU-seconds for each GB of HDF5, 3 for TIFF and 5 for Zarr.
Each cell has two runs, with TLS and four stores on the same 32-core virtual machine, which other work kept at a load of 40
to 60 and whose disk it shared. They include the final sync. Percentages are of the link's rate.

| Input | Limit | TIFF | HDF5 | Zarr |
|---|---|---|---|---|
| 256 slices of 2048², 4.3 GB, or 1.2 GB packed | A link of 2 Gbit/s | 5.2 and 5.5 s, 93 and 88% | 4.9 and 5.2 s, 98 and 94% | 5.2 and 10.5 s, 92 and 46% |
| The same | A disk that a raw probe fills in 1.9 and 2.6 s | 5.8 and 6.2 s | 2.5 and 3.8 s | 4.5 and 2.7 s |
| 256 slices of 1024², by the command, begun during the scan | Seconds after the last slice is final | 0.9 and 0.9 | 0.7 and 0.4 | 1.1 and 0.9 |

So an export mostly fills a link, and only HDF5 comes near a fast disk. At a load of over 100, the first row took 7.6 to 9.5 s.
`--tails 2` adds the exports that follow a scan. To cap the link, run the benchmark inside `unshare -n`, after `ip link set lo up` and
`tc qdisc add dev lo root tbf rate 2gbit burst 8mb latency 20ms`. Its network probe carries the unpacked size.
The last row's scan had a tail of 1.3 to 1.4 s alone, up to 1.5 s beside TIFF or Zarr, and 1.9 s beside HDF5. An export of 3,001
slices of 33² takes about a second. The command takes another 0.6 s to start.

## The engine

These figures are from `python -m benchmarks.usable`, on AVX-512 cores of a virtual AMD EPYC that was two thirds busy. They are
from before 0.5.0, so they leave out rounding and the [screening of frames](../docs/reruns.md#bad-frames-that-are-not-noticed). With those, the large
slice takes about a tenth more CPU: 77 to 80 ms against 69 to 72, in three turns each on an overloaded machine. Sums run on one
core. The search uses up to 8 threads, and its frames are already in memory.

| Angles x rows x columns | 360 x 128 x 256 | 3000 x 2048 x 2048 |
|---|---|---|
| A slice | 1.0 ms | 42 ms |
| With one pixel in 100 dead | 0.9 ms | 44 ms |
| With ring removal | 1.6 ms | 81 ms |
| From the last 64 frames on, with or without it | 0.1 to 0.3 ms | 9 ms |
| Each centre of a sweep | 1.3 ms | 49 ms |
| Finding the centre | 0.12 s, 2 MB read | 0.2 s, 0.3 core-s, 41 MB in 48 reads |
| Finding that there is no sample | 0.13 s, 2 MB read | 0.6 s, 1 core-s, 104 MB in 120 reads |

## The three interfaces

```
python -m benchmarks.interfaces --data-in /dev/shm --repeats 1
```

This section and the next three were measured on virtual machines with 32 AMD EPYC cores and 125 GB.
The cluster has two workers of two cores, and three stores. The client and HTTP use eight threads, and their tail starts at the last
acknowledgement. The live tail is that of `simulate --fps 300`, from when the last frame was due. Other CLI times are whole
commands, starting Python included. A sweep has 11 centres. Every slice that is read is compared with `reconstruct`'s.

The table gives seconds, at a load of about 65, before 0.5.0. The client then read one slice a request, whereas
[`Client.volume`](../docs/client.md#the-whole-volume) and [`export`](../docs/performance.md) now read many. Shapes are angles x rows x columns.

| | Tiny, 60 x 8 x 128 | Usual, 400 x 128 x 256 | Ten times, 800 x 320 x 512 | One row, 1,801 x 1 x 1,001 | Wide, 19 x 5 x 4,099 | Tall, 37 x 3,001 x 33 |
|---|---|---|---|---|---|---|
| CLI: live tail | 0.08 | 0.14 | 0.64 | 0.09 | 1.9 | 0.64 |
| CLI: reconstruct | 0.71 | 0.71 | 1.9 | 0.68 | 1.2 | 1.2 |
| CLI: submit | 0.87 | 1.1 | 3.2 | 1.8 | 2.3 | 1.7 |
| CLI: no centre | 0.87 | 1.1 | 3.0 | 1.9 | 2.4 | 1.6 |
| CLI: export | 0.69 | 0.87 | 2.1 | 0.60 | 1.1 | 3.3 |
| CLI: re-run | 0.57 | 0.85 | 2.1 | 0.71 | 2.1 | 0.99 |
| CLI: sweep | 0.68 | 0.69 | 0.93 | 1.3 | 5.9 | 1.0 |
| CLI: cancel | 0.57 | 0.44 | 0.47 | 0.50 | 0.50 | 0.51 |
| CLI: archive | 0.66 | 0.74 | 0.92 | 1.1 | 0.95 | 0.94 |
| CLI: delete | 0.41 | 0.42 | 0.39 | 0.52 | 0.58 | 0.52 |
| Client / HTTP: open | 0.01 / 0.00 | 0.01 / 0.01 | 0.01 / 0.00 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.02 |
| Client / HTTP: send | 0.14 / 0.17 | 0.86 / 0.93 | 2.4 / 3.0 | 3.6 / 3.6 | 0.15 / 0.11 | 0.21 / 0.31 |
| Client / HTTP: tail | 0.03 / 0.02 | 0.12 / 0.15 | 0.78 / 0.84 | 0.04 / 0.06 | 1.4 / 1.3 | 0.58 / 0.39 |
| Client / HTTP: read all | 0.02 / 0.02 | 0.21 / 0.33 | 0.74 / 1.1 | 0.02 / 0.02 | 1.2 / 0.58 | 5.1 / 6.9 |
| Client / HTTP: feed | 0.01 / 0.01 | 0.01 / 0.00 | 0.01 / 0.00 | 0.02 / 0.01 | 0.01 / 0.02 | 0.04 / 0.00 |
| Client / HTTP: re-run | 0.03 / 0.03 | 0.27 / 0.32 | 1.9 / 1.8 | 0.18 / 0.19 | 1.1 / 0.88 | 0.63 / 0.46 |
| Client / HTTP: sweep | 0.04 / 0.03 | 0.08 / 0.09 | 0.21 / 0.22 | 0.35 / 0.49 | 1.4 / 1.2 | 0.04 / 0.03 |
| Client / HTTP: no centre's tail | 0.05 / 0.06 | 0.52 / 0.55 | 1.6 / 1.2 | 0.12 / 0.12 | 0.78 / 0.78 | 0.84 / 0.82 |
| Client / HTTP: preview | 0.02 / 0.02 | 0.01 / 0.01 | 0.03 / 0.04 | 0.03 / 0.05 | 0.36 / 0.33 | 0.22 / 0.14 |
| Client / HTTP: cancel | 0.01 / 0.00 | 0.00 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.00 / 0.01 | 0.01 / 0.01 |
| Client / HTTP: archive | 0.06 / 0.08 | 0.10 / 0.13 | 0.57 / 0.68 | 0.48 / 0.60 | 0.33 / 0.40 | 0.36 / 0.39 |
| Client / HTTP: delete | 0.01 / 0.01 | 0.00 / 0.00 | 0.01 / 0.00 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 |

## The cost of a band

```
python -m benchmarks.bands
```

One store serves one worker on a busy machine. The figures are microseconds of CPU for each band, on 0.5.0.
The worker's include checking and unpacking.

| Band of uint16, and bands in a request | Store, from memory | Store, from disk | Worker |
|---|---|---|---|
| 2 x 128, 512 | 2.8 | 5.2 | 2.7 |
| 16 x 512, 256 | 10 | 16 | 17 |
| 32 x 2048, 4 | 104 | 170 | 200 |
| 32 x 2048, 24 | 59 | 99 | 120 |

## 839 MB/s on one machine

```
python -m benchmarks.tail --data-in /dev/shm --rows 1024 --columns 2048 --angles 3000 --fps 200 --memory-gb 14 \
    --workers 8 --stores 16 --deadline-s 600
```

That is the cluster that `slicefarm up` starts on 32 cores. Senders, stores and workers share a quiet machine, and data is
in RAM. A version before 0.5.0 and [the baseline](baseline.md) ran in turn, three times each after a first
round. The longer deadline is for the baseline, which otherwise refuses the scan. All 1,024 slices matched the reference in every run.

| | Tail, s | First look, s | p99 to acknowledge, s | Stores' core-seconds | Workers' |
|---|---|---|---|---|---|
| The baseline | 88.8, 82.8, 89.5 | 1.0, 0.6, 2.1 | 0.34, 0.30, 0.27 | 230, 211, 220 | 2,872, 2,721, 2,874 |
| Before 0.5.0 | 7.25, 6.92, 6.67 | 0.4, 0.7, 0.5 | 0.37, 0.26, 0.25 | 210, 195, 189 | 268, 251, 249 |

The first scan on a freshly started virtual machine also pays for memory that its host has yet to supply. Two such had tails of
11.3 and 11.5 s, and the six scans after them 6.7 to 7.1 s. The journal shows [where the CPU goes](data-path.md).

## One core

```
slicefarm simulate --rows 32 --columns 2048 --angles 3000 --out /dev/shm/scan.h5
time taskset -c 2 slicefarm reconstruct /dev/shm/scan.h5 --out /dev/shm/out.npy
```

The times are of the whole command. The two versions ran in turn on a quiet machine, three rounds each, and each wrote its own file, which records the centre.

| | As above, s | With `--center 1039.75`, s |
|---|---|---|
| 0.4.0 | 4.37, 4.79, 4.43 | 6.89, 4.23, 4.28 |
| 0.5.0, at commit 7815a9f | 5.64, 5.79, 5.45 | 5.45, 5.87, 5.73 |

**0.5.0 misses the goal of 3 s, and is about 1.2 s slower than 0.4.0.** The difference is user time, and has not been profiled. By default 0.5.0 does more,
such as [rounding](../docs/engine.md#rounding). The 6.89 s was the fresh machine's first run, and 3.0 s of it was system time.

## The shift on 0.5.0

Each figure is the worst of seeds 10, 11 and 12, on which nothing was tuned, at commit 7815a9f. The machine was virtual, with 32 AMD EPYC cores,
and ran nothing else. Times are in seconds. [The journal](scheduling.md#unseen-seeds) has every run.

| | Target | Compute, 60% | Link, 60% | Stores, 60% | Compute, 200% | Link, 200% | Stores, 200% | 0.4.0: compute, 60% |
|---|---|---|---|---|---|---|---|---|
| Refused | None at 60% | 14 of 36, missed | 9 of 36, missed | 12 of 36, missed | 18 of 35 | 20 of 36 | 18 of 36 | 11 of 34, missed |
| Most behind the ideal | 2 at 60% | 35.1, missed | 24.4, missed | 18.8, missed | 18.1 | 17.5 | 5.2 | Unfinished, missed |
| Lost share | 3% at 200% | 41.9% | 22.3% | 30.4% | 26.3%, missed | 14.1%, missed | 6.8%, missed | Unfinished |
| Scans past their deadline | None at 200% | 6 | 8 | 0 | 1, missed | 4, missed | 0, met | 27 |
| A refusal's wait | 0.1 at 200% | 0.087 | 0.044 | 0.068 | 0.054, met | 0.034, met | 0.067, met | 0.069 |
| Acknowledgements, p99 | 0.25 | 14.7, missed | 15.5, missed | 14.5, missed | 8.7, missed | 1.1, missed | 5.7, missed | 145, missed |
| Reads, p99 | 0.5 | 2.1, missed | 3.4, missed | 0.495, met | 0.15, met | 0.07, met | 0.19, met | 2.3, missed |
| Previews, p99 | 0.5 | 2.4, missed | 1.6, missed | 2.1, missed | 0.21, met | 1.5, missed | 0.67, missed | 3.4, missed |

Seed 11 gives most of the worst figures, but every seed misses the targets for refusals, tails and acknowledgements at 60%.

0.4.0 ran these seeds only with compute at 60%, on another machine of the same kind, and not in turn with 0.5.0. On each it left scans
unfinished after 160 s. Its other five cases, on seed 0, are [in the journal](scheduling.md#the-benchmark). To repeat that, copy
`benchmarks/shift` and `benchmarks/verifier.py` into a checkout of 0.4.0, and run the command there.

### A rush, faults and small frames

These are **one run each**, on the same kind of machine at commit bade084. The shifts have compute scarce, and use **seeds that were tuned on**.
`--compare` runs a shift twice, and gives the most that any scan's tail grew.

| Command | Target | Measured | Met? |
|---|---|---|---|
| `python -m benchmarks.shift --seed 2 --load 2 --compare without-rush` | +1 s | +0.61 s | Met |
| `python -m benchmarks.shift --seed 3 --compare pause-leader` | +5 s | +3.35 s | Met |
| `python -m benchmarks.shift --seed 3 --compare kill-store` | +5 s | +11.0 s | Missed: two stores cannot take the peak |
| `python -m benchmarks.ingest` | 5,000 small frames a second | 4,929 of 5,000 offered, p99 0.248 s, 577 microseconds of stores' CPU a frame | Missed narrowly |

A killed or paused worker, a paused store and a killed leader were not run on the shift.

### Why the targets are missed

As far as is known, the stores' CPU is the cause. Each store is one Python event loop, which saturates near 1,200 mixed frames a second,
and shifts peak at 2,700 to 6,400 a second. A store is slower still beside 20 workers that burn their cores. Of the 55 refusals at 60%, 52 name `stores`.
That may not explain the link at 200%, where seed 10 missed four deadlines although acknowledgements took 0.63 s at p99.

## The cost of the fixes on ed37505

Taken in turn, by [the same method](#what-the-fixes-of-080-cost).

| Measure | 0.7.0 | ed37505 |
|---|---|---|
| Tail, s | 1.49, 1.33, 1.25 | 1.52, 1.39, 1.39 |
| First look, s | 0.21, 0.20, 0.20 | 0.21, 0.20, 0.22 |
| Core-seconds of all nodes | 91, 62, 61 | 67, 64, 65 |
| Of those, the ledger's | 14.6, 17.0, 16.1 | 17.1, 16.7, 16.7 |
| Memory of a worker, MB | 840, 770, 766 | 870, 865, 869 |
| Small frames a second, of 10,000 offered | 9,816, 9,883, 9,859 | 9,879, 9,823, 9,879 |
| Their acknowledgements at p99, s | 0.18, 0.13, 0.16 | 0.40, 0.45, 0.35 |
| CPU of all nodes for each, µs | 721, 621, 637 | 716, 780, 701 |

## Phase retrieval at full size

The manual gave this plan up to 0.8.0.

A Kestrel scan with margins of 55 rows, behind a 1 GB/s link, goes to 12 workers with 4 GB for sums each. It fetches 1.6
times the frames, which just fits into the scan's 30 s. With wider margins, less memory or the flats last, the rest is
fetched after the scan and adds to the tail. Losing one of those workers also costs more than in a plain scan.
[The journal](phase-retrieval.md) has the measurements.

## Faults on 64 workers, with 0.7.0

A fault hits every node on one machine, 0.05 s before the last frame is due.

| With 0.7.0, one run each | Tail, s | First look, s |
|---|---|---|
| A worker killed | 6.8 | 2.4 |
| A store killed | 8.2 | 1.7 |
| The leading coordinator killed, with its ledger member | 6.2 | 3.1 |
| All flats last | 10.5 | 1.6 |
| On 256 workers of one core | 5.9 | 1.4 |
| Four scans 35 s apart, with 16 readers, who waited 1.6 s at p99 | 7.2, 7.0, 6.8, 5.9 | 1.4 to 1.9 |

## Four beamlines on 256 workers

Four unlike detectors send 11 scans in 45 s, with 15,264 slices between them. Each worker has one core. With 0.5.0 the leader stopped answering, and the scans never finished.

| Case, with every run | All done, s | Worst tail, s | Worst first look, s | Acknowledgement p99, s | The leader's cores |
|---|---|---|---|---|---|
| Target; bold figures miss it | 52 | 10 | 2 | 0.5 | 0.3 |
| No fault | 49.9, 49.7, 49.9 | 8.3, 8.9, 7.1 | **3.5, 2.7, 2.4** | **1.8, 1.9, 1.4** | **0.37, 0.40, 0.39** |
| 0.6.0, between those | 50.0 | 9.5 | 2.3 | 1.5 | 0.37 |
| The leader killed at the peak, which may cost 3 s | 50.7 | 11.1 | 5.2 | 6.4 | 0.40 |
| A store killed at the peak | 49.5 | 11.5 | 2.2 | 1.4 | 0.39 |
| Workers capped at 1 GUPS, ideally done in 67.1 s | **91.0** | 46.6 | 18.7 | 5.6 | 0.42 |

With 0.7.0 no lease expired, and no update was repeated. The pace is set by [the slowest stores](crowding.md).

## Against Dask distributed

Dask ran the same engine on the same kind of machines, and staged frames during the scan, [as described here](../docs/../experiments/README.md#dask).
In one run each, its tail was 31.3 s with exact float32, as its users would have it, and 10.5 s with the rounding and coder of 0.5.0. It was not run in turn with this release.

## What the fixes of 0.8.0 cost

The two versions took turns on one otherwise idle machine with 32 AMD EPYC cores. The first run of 0.7.0 was also the machine's first. 0.8.0 is 5cc5799 here, and ed37505 for the export.

| Measure | 0.7.0 | 0.8.0 |
|---|---|---|
| Tail, s | 1.54, 1.22, 1.19 | 1.33, 1.36, 1.44 |
| First look, s | 0.21, 0.18, 0.17 | 0.22, 0.24, 0.24 |
| Core-seconds of all nodes | 93, 60, 62 | 68, 63, 63 |
| Of those, the ledger's | 14.5, 16.1, 16.7 | 19.9, 17.0, 16.7 |
| Memory of a worker, MB | 780, 767, 724 | 769, 924, 868 |
| Small frames a second, of 10,000 offered | 9,900, 9,870, 9,893 | 9,859, 9,876, 9,872 |
| Their acknowledgements at p99, s | 0.20, 0.14, 0.16 | 0.33, 0.28, 0.36 |
| CPU of all nodes for each, µs | 650, 635, 644 | 704, 715, 702 |
| Export of 1 GB to HDF5, s | 2.06, 1.96, 1.96 | 2.19, 2.05, 2.31 |

So the median scan takes 2% more CPU, and a small frame 9% more. The slowest acknowledgements of small frames take twice as long.
The median tail is 0.14 s longer.
The rows on small frames are from the second command. The export is of 256 slices of 1024 x 1024, from `slicefarm up`; as TIFFs or Zarr it is no slower.

```sh
python -m benchmarks.tail --rows 512 --columns 1024 --angles 1500 --fps 200 --workers 6 --worker-cores 2 --coordinators 3 --data-in /dev/shm
python -m benchmarks.ingest --fps 2500 --seconds 6 --workers 8
```

## Backlogs at full size

On an earlier version, a backlog on 64 workers lost 5.3% of their time, against a target of 2%.
Four scans on 16 workers and 16 stores fell behind, with tails of 25 to 45 s against a target of 11, and that run ended before its slices were checked.

## A crowd of workers, on 0.6.0

Each column is **one run** of commit f19fcb7 on a quiet machine, with `--processes 20`. All 15,264 slices were right in each,
and the machine was never saturated. Bold figures miss their target. [0.5.0 never finished](local-collapse.md) on 256 workers.

| | Target | 256 workers | 1,000 workers | 256, compute-bound |
|---|---|---|---|---|
| All done, s | 52 on 256 workers | 49.5 | 50.1 | 50.7 |
| Worst tail, s | 10 on 256 | 5.0 | 5.1 | 8.7 |
| Worst first look, s | 2 on 256 | 0.4 | 0.4 | **4.0** |
| Acknowledgements, p99, s | 0.5 on 256 | 0.28 | 0.21 | **1.44** |
| The leader's cores (in its busiest 5 s) | 0.3; 0.6 with 1,000 | **0.42** (0.58) | **0.73** (0.82) | **0.56** (0.67) |
| Updates repeated | 1% | 0% | 1.0% | 0.4% |
| Leases expired | None | 0 | 0 | **8** |

The compute-bound run was not compared with one on 64 workers, so its scaling is not measured.

## A long history

```
python -m benchmarks.history --scans 5000 --archived 545000
python -m benchmarks.history --scans 100 --angles 3000 --rows 2048
```

Every node is real. The finished scans are written straight to etcd and to two stores' disks, with tiny blobs. A takeover
reads only the active scans. The leader then compares each scan that is on the stores with the stores' summaries, and audits
those that differ. The same *comparison* follows every store's start or loss. These figures are from an early
state of 0.5.0, and were not measured again on the release.

| | Ten years: 550,000 scans, 5,000 of them on the stores | 100 scans of 5,051 blobs, as Kestrel's |
|---|---|---|
| Three stores start, until the coordinator hears them | 1.0 s | 0.6 s |
| From the leader's SIGKILL until its standby admits scans | 3.7 s, and 2.2 s at a load of 25 | 2.1 s |
| A tiny scan, from opening to complete, during / after the comparison | 1.3 / 0.64 s | 0.20 / 0.15 s |
| The oldest scan's status, during the comparison | 0.04 s | 0.01 s |
| Repairing a copy that a reader found missing, during the comparison | 2.3 s | 0.35 s |
| From the kill to the comparison's end | 11 s | 3.2 s |
| Listing the newest or the oldest 50 | 0.3 s | 0.05 s |
| A leader's first search for an old name, in one group / in all | 7 / 13 s | 0.04 s |
| Its later searches | 0.04 s | 0.04 s |
| The leader's memory | 96 MB | 88 MB |
| A ledger member's database | 516 MB | 0.5 MB |
| Load | 69 | 57 |

A standby waits only 5 s for the leader, so such a first search may get 503 there. Trying again goes on where it stopped.

Beside its running scans, a leader keeps at most 48 scans (about 120 MB at Kestrel's size) and 32 MB of searched names.
With 1,000 abandoned scans of 3,000 angles it reached 302 MB while 200 were running, and was back 0.8 s after a kill.

A takeover reads every running scan. With 199 of 30,000 angles, a slice could be read again 1.6 to 2.2 s after the leader was killed (0.8.0, three
free cores, five kills). Without processors to spare that takes longer, and a crowd of callers can itself cause a takeover: a leader that cannot write for 1.2 s looks dead.

New scans, readers and known repairs do not wait for the comparison. These do:

- After a takeover or a change of stores: erasing deleted scans, moving slices to the tier, and `repairs_pending` reaching 0.
- After a store's loss and [its grace](../docs/retention.md#when-a-store-goes-silent): an old scan's second copies, until its turn comes or a reader misses one.

The comparison also runs by itself, for a fiftieth of the time. With 12,000 tiny scans, at a load of 60, `slicefarm ready`
returned 4 s after a store's restart, and 5 s after the coordinator's. The first start after an upgrade audits every scan.

Admission forecasts the running scans once, which takes 4 ms with 10 of them and 50 ms with 200, and reuses that for 5 ms a scan.
Each further answer takes 1 to 2 ms.

## The shift on 0.7.0

Each column is **one run** of 0.7.0 (b8a5f14, or f9d21a5 just before it), on a virtual machine with 32 AMD EPYC cores that ran little else. Seeds 31 and 32
were first used for these runs. Times are in seconds, and bold figures miss their target. No lease expired, and no update was repeated.

| | Target | Compute, 60% | Link, 60% | Compute, 200% | Compute, 400% | Compute, 400% | Link, 400% |
|---|---|---|---|---|---|---|---|
| Seed | | 31 | 31 | 31 | 21 | 32 | 32 |
| Scans past their deadline | None | 0 | 0 | 0 | 0 | 0 | 0 |
| Refused, of about 34 (needlessly) | At 60%, 1 needlessly | 0 | 0 | 11 (5) | 10 (0) | 10 (1) | 10 (3) |
| Most behind the ideal | 2 at 60% | **4.1** | **3.1** | 3.2 | 5.2 | 5.3 | 7.9 |
| Lost share | 3% with compute at 200% | 2.8% | 0.6% | **5.8%** | 2.3% | 2.4% | 4.9% |
| Work | | 57% | 64% | 80% | 90% | 80% | 88% |
| Acknowledgements, p99 | 0.25 at 60% | **1.30** | **0.41** | 0.16 | 0.12 | 0.12 | 0.10 |

The stores' disk and CPU were last made scarce on 0.6.0, at 200%. No deadline was missed, but acknowledgements took 13.5 and 16.0 s at p99, and **32% and 55%** of
the frames' bytes were sent in vain, against a target of 5%. [The journal](shift-runs.md) has those runs, and the waits of readers and refusals.
In [one run of 0.8.0](bugs/upkeep/starved-stores-collapse.md) on a busy machine, with the stores' CPU at 200%, every scan finished. But **5 of 11 missed their deadlines**, and 69% of the bytes were sent in vain.

## The shift on 0.8.0 beside 0.7.0

The two took turns on one otherwise idle machine with 32 cores, with one run for each of the seeds 51, 52 and 53. 0.8.0 is 33674a3 here.
Neither missed a deadline or repeated an update, and every slice was right.

| Scans refused (needlessly) | 0.7.0 | 0.8.0 |
|---|---|---|
| Compute, 60% | 0, 0, 0 | 0, 0, 0 |
| Compute, 200% | 5 (2), 6 (1), 8 (2) | 6 (3), 6 (1), 8 (2) |

## A rush, faults and small frames, on 0.6.0

These are **one run each** on 0.6.0, except for the small frames. `--compare` and the matrix give the most that any scan's tail grew.
No deadline was missed, and no fault made the cluster refuse a scan.

```
python -m benchmarks.shift --seed 21 --load 2 --compare without-rush
python -m benchmarks.shift.matrix --seeds 22 --scarces compute --loads 0.6 --faults kill-worker kill-store kill-leader pause-leader
python -m benchmarks.ingest --fps 5000 --seconds 6
```

| | Target | Measured | Met? |
|---|---|---|---|
| What a rush costs the scans before it | +1 s | +0.05 s | Met |
| A killed worker | +3 s | +0.6 s | Met |
| A killed store | +3 s | +0.5 s | Met |
| A killed leader | +3 s | +1.3 s | Met |
| A leader paused for 10 s | +3 s | +3.1 s | Missed narrowly |
| Small frames, one to a request, on three stores of four cores | 20,000 a second | [14,400 to 16,600](../docs/performance.md#from-a-sender-to-the-workers) of 20,000 offered, in 0.9.0 | Missed |
