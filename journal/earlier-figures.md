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
[`Client.volume`](../docs/client.md#the-whole-volume) and [`export`](../docs/export.md) now read many. Shapes are angles x rows x columns.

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
| Small frames, one to a request, on three stores of four cores | 20,000 a second | 14,400 to 16,600 of 20,000 offered, in 0.9.0 | Missed |

## The Kestrel scan on 64 workers, with 0.9.0

The manual gave this section and the following ones until 0.11.0. It defines [the scans and the times](../docs/performance.md), and bold figures miss the targets of their day.
[The fixes of 0.10.0](bugs-of-0.9.md#what-the-fixes-cost) came after these runs.

The workers are behind a link of 1 GB/s, and the axis is 20 columns off the middle. The two releases took three turns on [the same machines](#the-machines-of-090).

| | Target | Plain: 0.8.0 | 0.9.0 | Ordinary: 0.8.0 | 0.9.0 |
|---|---|---|---|---|---|
| Tail, s | 2; 3 if ordinary | 6.1, 5.8, 5.6 | **3.1**, 1.8, **2.2** | 12.9, 12.4, 12.5 | 2.5, 2.8, 2.7 |
| First look, s | 0.7 | 1.6, 1.9, 1.2 | **1.3, 1.3, 1.1** | 3.9, 3.3, 3.1 | **1.6, 1.7, 1.6** |
| Acknowledgements at p99, s | | 1.0, 1.0, 0.9 | 1.3, 0.8, 0.8 | 1.0, 0.9, 0.9 | 0.8, 0.7, 0.7 |
| Core-seconds of all nodes | | 1,044, 1,026, 1,028 | 758, 708, 709 | 1,407, 1,359, 1,377 | 764, 748, 758 |

Workers take about 430 of an ordinary scan's core-seconds, and stores 280. They fetch 16.1 GB and return 12.4. As whole pixels the slices would be 8.4 GB, so
sectors take half as much link and disk again. Saving the last frame takes about 0.6 s of each tail. Give a detector a buffer of 250 frames.

The following are one run each, and all the scans are ordinary. A fault hits every node on one machine, 0.05 s before the last frame is due. The slow worker starts 3 s before.

| Case | Target, s | Tail, s | First look, s |
|---|---|---|---|
| A full turn | 6 | 4.3 | 1.8 |
| 1,500 angles of 1,400 x 2,448 | 6 | 4.4 | 2.9 |
| Phase retrieval, with margins of 20 rows | 6 | **6.6** | 3.4 |
| Four interlaced passes | 6 | **9.5** | 3.8 |
| A worker killed; paused; ten times slower | 5 | 3.8; 3.7; 3.8 | 1.6; 1.8; 1.8 |
| A store killed; paused | 5 | 3.1; 3.9 | 1.5; 1.8 |
| The leader and its ledger member killed; paused | 5 | 4.6; 4.5 | 3.1; 3.0 |
| Four scans 35 s apart, with 16 readers, who waited **1.8 s** at p99 (target 0.5) | 3 | **4.9, 3.5, 4.7, 3.2** | 1.6 to 2.4 |
| A re-run, from the request | 18 | **21.1** | |

![Each worker's fetching, computing and returning, in an earlier run of the ordinary scan](timeline.png)

### Dask beside 0.9.0

Dask ran the same engine, stores and rounding on the same machines, and staged frames during the scan ([how](../experiments/README.md#dask)). It was given the ordinary scan's centre.
In one run, its tail was 15.2 s and its first look 6.2 s, and the nodes took 1,037 core-seconds. So slicefarm has under a fifth of its tail, and **three quarters** of its CPU, against a target of half.

### The machines of 0.9.0

| Role | Machines | Cores each |
|---|---|---|
| Workers | 64 | 2 |
| Stores, syncing to virtual disks | 32 | 2 |
| An etcd 3.4 member and a coordinator | 3 | 2 |
| Senders | 8 | 4 |
| Observer and reader | 1 | 8 |

They are virtual machines on shared hosts, with 4 GiB a core, and their speeds differ by a factor of two. Their traffic goes through tunnels, which use more of their cores
than the nodes do. The core-seconds leave that out. The network caps all traffic between the workers and the rest at 8,000 Mbit/s each way, and leaks a few percent.

Every run starts a new cluster with TLS, and its frames have new photon noise. Afterwards every slice is recomputed and compared with its published digest, and at least
one in sixteen is read back. None differed. The runs are of commit 0cba8444.

To run 0.8.0 with `--ordinary`, copy `benchmarks/workload.py` into its checkout.
0.9.0 did not run at full size with `tolerance` 0, the placement `nodes`, all flats last, one reader of the whole volume, a backlog, or several beamlines.

## 0.9.0 against earlier releases, scaled

```sh
PYTHONPATH=../shared python experiments/any_release.py plain
```

This sends a plain scan of 900 x 160 x 640 by HTTP, in 30 s. The link and six workers are capped, so that it takes 84% of the one and 64% of the others, as the Kestrel scan would.
Each older version took three turns with 0.9.0 on a quiet machine, and every slice was right.

| Version | Its tail, s | That of 0.9.0 |
|---|---|---|
| b05c6ae, the first that did the job | 29.2, 29.0, 29.4 | 1.14, 1.13, 1.13 |
| 0.8.0 | 4.4, 4.6, 4.7 | 1.18, 1.13, 1.24 |

## A quarter scan on one machine, with 0.9.0

```sh
python -m benchmarks.tail --data-in /dev/shm --rows 512 --columns 2048 --angles 3000 --fps 400 --memory-gb 14 --workers 4 \
    --worker-cores 5 --worker-memory-mb 8000 --stores 4 --coordinators 3 --tls --deadline-s 600 --read-volume
```

This sends a quarter of the Kestrel scan's rows at its full data rate, to a new cluster with its data in memory. Here and below, the machine has 32 virtual AMD EPYC cores without AVX-512,
and runs nothing else. Its host has other tenants. Every slice that was checked was right.

| In turn | Target | 0.8.0 | 0.9.0 |
|---|---|---|---|
| Core-seconds of all nodes | 90 | 454, 284, 283 | **197, 196, 166** |
| A worker's CPU for a slice, ms | 110 | 404, 280, 279 | **227, 229, 192** |
| Acknowledgements at p99, s | 0.1 | 9.9, 1.1, 1.1 | **0.9, 0.7, 0.6** |
| Tail, s | | 16.9, 5.2, 4.9 | 3.3, 2.9, 2.3 |
| First look, for a client that also reads the volume, s | | 10.6, 1.4, 0.9 | 1.9, 1.3, 1.1 |
| In hand, s | 3 | 19.8, 8.2, 7.3 | **5.8, 5.6, 4.7** |

The host was very busy in the first run of 0.8.0. That release's benchmark also holds up its own reader, by about 0.5 s. The machine barely keeps up: in two runs of 0.9.0, the sender's backlog grew by up to 0.4 s.

## The whole scan on one machine, with 0.9.0

```sh
python -m benchmarks.tail --data-in /dev/shm --rows 2048 --columns 2048 --angles 3000 --ordinary --off-middle 20 --memory-gb 27 --free-frames \
    --node-cores 24 --workers 4 --worker-cores 6 --worker-memory-mb 20000 --stores 4 --coordinators 3 --tls --deadline-s 600 --check-one-in 32
```

The scan is ordinary, all nodes share 24 cores, and the data is in memory. Allow about 100 GB for the data and the nodes together.

| | Target | Three runs |
|---|---|---|
| Tail, s | 6 | **9.1, 8.3, 8.7** |
| First look, s | | 2.5, 2.9, 2.3 |
| Acknowledgements at p99, s | | 1.0, 0.7, 0.7 |
| Core-seconds of all nodes | | 747, 724, 723 |

In two of the runs, the sender's backlog was still growing at the end, at under 90 frames. No machine with AVX-512 was tried.

## From a sender to the workers, with 0.9.0

`python -m benchmarks.data_path` sends one scan to three stores with TLS, and fetches and unpacks all its rows as workers do. It counts every process, with the kernel's time.
These are three runs on ten cores, with every write synced to a virtual disk. The three sizes ran side by side.

| Frames | Flags | Target | Core-seconds a GB | Acknowledgements at p99, ms |
|---|---|---|---|---|
| 8 MB, 40 a second | | 3.5 | **6.3, 5.8, 6.9** | 62 to 70 |
| 1 MB, 256 a second | `--rows 512 --columns 1024 --fps 256 --chunk 64` | 5 | **7.0, 6.2, 6.9** | 71 to 86 |
| 100 kB, 1,024 a second | `--rows 96 --columns 512 --band 16 --chunk 256 --fps 1024` | 8 | **11.9, 11.3, 13.2** | 73 to 93 |

## Reading, small requests and rest, with 0.9.0

These are ranges over three turns. Run each as `python -m benchmarks.NAME`.

| | Benchmark | Target | 0.8.0 | 0.9.0 |
|---|---|---|---|---|
| One reader, MB/s | `volume --rows 256 --angles 600 --cores 6 --repeats 2 --data-in /dev/shm` | 3,500 | 1,560 to 1,900 | **2,080 to 2,750** |
| An export to HDF5, MB/s | `export --shapes large --only 'HDF5, command' --cores 6 --tls --repeats 1 --data-in /dev/shm` | 2,000 | 1,284 to 1,303 | **1,250 to 1,333** |
| Packed frames of 10 kB a second, one in each request, on 16 cores | `ingest --scans 4 --fps 3500 --seconds 3 --workers 4 --stores 2 --way packed,expect` | | 6,090 to 7,880 | 6,320 to 8,430 |
| Plain ones, each on a new connection | The same with `--way close` | | 7,110 to 9,360 | 5,660 to 7,520 |

A store takes up to two fifths fewer small frames a second than in 0.8.0 if each opens a connection of its own. Keep connections open, or send several in a request.

At rest, a cluster with three stores, three workers and etcd uses **0.26 to 0.40** of a core, against a target of 0.25.

## Repair, with 0.9.0

`python -m benchmarks.repair --events gone` kills one store, drains it, and waits until all audits are done. The data is in memory, TLS is off, and `tc` caps the links. These are one run each, the first on three cores of a busy machine.

| Data | Cap | MB/s |
|---|---|---|
| Frames of 0.5 MB and their slices, on four stores (`--rows 256 --columns 1024 --angles 800`) | 1 Gbit/s in all | 120, or 96% of the link |
| Frames of 16 kB, on four stores (`--angles 16000`) | 1 Gbit/s in all | 98, or 79% |
| Frames of 131 kB, on 6 stores; on 18 | 200 Mbit/s into each | **64; 111**, or about a half; a quarter |

The target is 70%. For the last row, add `--stores N --store-cores 1 --rows 64 --columns 1024 --angles 500 --bin 4 --link-mbit 200`, with twice as many `--scans` as stores, and run it under `unshare --net`.
On a faster link the CPU sets the limit. The stores need 6 to 11 core-seconds a GB, and the leader's core would be full at about 20,000 frames a second.

## Towards 10 GB/s, with 0.9.0

**10 GB/s has not been reached.** A quarter of it was offered to [the machines of the Kestrel runs](#the-machines-of-090), with no cap on the link, and they fell behind. More machines were not tried.

```sh
python -m benchmarks.machines.suite ... --cases fast-series --racks 4 --rows 1408 --angles 2000 \
    --series='--rows 256 --columns 2016 --fps 1865 --seconds 20 --window 1500 --stride 6000 --batch 1 --checked 3 --senders 2'
```

That is 50 GB in 20 s: a series of 1.93 GB/s beside a scan of 0.58. These are one run each, by the leader's log. To lose a rack half way, add `--fault kill --victim rack --fault-at-s -10`.

| Seconds | No fault | The leader's rack killed |
|---|---|---|
| From its acceptance until the series was complete; the scan | 27; 33 | 38; 47 |
| Of those, after the last frame was saved | 1.4; 5.6 | 8.4; 9.9 |

So the cluster saved about **2 GB/s**. Bare sockets carry 3.6 GB/s from those senders to those stores (`python -m benchmarks.machines.probe`).
In [an earlier run](ten-gigabytes.md), the stores' machines had no idle core, and the network's tunnels took two thirds of their time.
Admission learns of that cost only from traffic, so it may accept more than the stores can save in time.

On one machine, 0.9.0 ended a run of `benchmarks.facility` as it was then, which stood for 2.4 GB/s on about 100 busy workers. No scan was late and all slices were right, with a worst tail of 4.4 s before the loss of a rack and **16.5** after it.

## Series, with 0.9.0

These are from `python -m benchmarks.series` on a virtual machine with 32 AMD EPYC cores and no AVX-512, with three etcd members, no TLS, and data in memory.
Unless stated, frames have 16 columns, and a volume has 16 projections. A random sample of volumes was compared with the engine's own digests, and all were right.

| Series | Cores | Result |
|---|---|---|
| Five minutes at 200 volumes of 8 rows a second, with the leader killed once | 12 | Tails of 0.09 s at the median, 2.5 s at p99 and 3.2 s at worst. The takeover took 2.0 s. From the first quarter on, the leader held 234 to 257 MB, and the ledger 8 to 9 MB |
| 18 s at 275 such volumes a second, with a worker, a store or the leader killed | 16 | The worst tails were 1.2, 0.8 and 2.0 s. The takeover took 1.5 s |
| 63,000 frames of 2 rows a second for 8 s, onto 20 stores | 32 | 61,200 a second were saved, with the ledger on 1.5 cores |
| 28,000 slices a second for 8 s, in volumes of 2,048 rows, on 20 workers | 32 | 14,500, 12,900 and 7,800 a second were made in three runs. The last had a busy host |
| Frames of 500 x 1,000 at 1 kHz for 10 s, with a window of 300 and a stride of 900, on six workers and six stores | 32 | The worst tails of three runs were 5.5, 6.8 and 18 s, the last on a busy host. The best made 880 frames and 410 slices a second. The stores were the limit |

The others are one run each.

## Viewers, with 0.9.0

```sh
python -m benchmarks.viewers --repeats 1 --store-cores 8 --data-in /dev/shm
```

This is one run for a volume of 2048 cubed. Four stores with TLS, the workers and the viewers shared a virtual machine of 32 cores without AVX-512, and the data was in memory. Each viewer held itself to 1 Gbit/s.

| Seconds | By `region` | By zarr-python |
|---|---|---|
| Three cuts of 256 pixels through all of it, as the first look | | 4.0 |
| A vertical cut at full resolution, as the first look | 3.8 | |
| From 20 s after the first look, a window of 1,024 x 1,024 in any plane | 0.07 to 0.10 | 1.4 to 1.8 |
| A block of 256 cubed | 0.7 | 0.9 |
| A window, for 16 viewers beside a live scan: median; p99 | 0.2; 0.5 | 3.5; 8.5 |
| A block, likewise | 1.1; 2.2 | 1.9; 5.3 |

Two of the 16 looked at another volume, which nobody had opened before. The live scan had 256 rows at 200 frames a second, and its tail was 0.9 s with or without the viewers.
More stores serve a crowd better, but do not speed up one viewer on the same cores.

## The largest scans, with 0.9.0

```sh
python -m benchmarks.limits --rows 2 --columns 16384 --angles 3000
```

This takes one scan through each interface, and checks that the answers have the pixels of `reconstruct`. Add `--page` for the web page, and `--keeping` for repair and archiving.

Each column is one run, with the whole cluster on four cores without AVX-512. A command's time includes about a second to start.

| Rows x columns x projections | 16 x 512 x 500 | Ten times the rows | The projections | The columns, so 100 times the voxels | 2 x 16,384 x 3,000 | 1 x 9,360 x 4,000, as a half acquisition |
|---|---|---|---|---|---|---|
| `reconstruct`: seconds; GB | 1.6; 0.14 | 3.2; 0.37 | 2.6; 0.27 | 5.9; 1.6 | 9.6; 6.3 | 5.8; 3.9 |
| `submit`, seconds | 2.5 | 4.1 | 3.9 | 7.2 | 12.8 | 8.8 |
| A streamed scan's tail; its worker's largest process, GB | 0.3; 0.25 | 1.0; 0.28 | 0.5; 0.31 | 1.6; 2.4 | 5.9; 6.3 | 5.0; 4.2 |
| One slice by plain HTTP, seconds | Under 0.1 | Under 0.1 | 0.1 | 0.9 | 7.9 | 4.4 |
| The first vertical cut, seconds | 0.1 | 0.3 | 0.1 | 1.8 | 6.7 | 2.0 |
| An export to HDF5: seconds; GB | 1.5; 0.11 | 1.6; 0.11 | 1.3; 0.11 | 3.8; 1.8 | 8.9; 2.9 | 4.8; 1.5 |

All the while, another client kept resending a small scan's frame and reading its slice. That never took over 0.3 s.
The two widest slices are 0.6% off the phantom's true values, as means of blocks that no edge crosses.

These runs had three cores of a busy machine with AVX-512:

| Seconds | 2 x 16,384 x 3,000 | That half acquisition | 16,384 x 32 x 60 | 2 x 512 x 100,000 |
|---|---|---|---|---|
| `reconstruct` | 21 | 13 | 10 | 9 |
| The tail | 9 | 8 | 16 | 5 |
| The first vertical cut | 7 | 5 | 5 | 0.8 |
| An export to HDF5 | 14 | 8 | 11 | 1.3 |
| The repair of a lost disk | 7 | 7 | 14 | 8 |
| Archiving to a folder | 46 | 55 | 47 | 610, beside other work |

Either bridge takes 100,000 tiny projections at about 1,300 a second, on one core and in under 150 MB: `python -m benchmarks.bridges --side 32 --rows 2 --frames 100000 --stores 2`.
A folder of 100,000 TIFFs takes `reconstruct` about 75 core-seconds and 0.6 GB, if they are tiny.

A slice of 16,384 pixels a side is 1.07 GB, and is unpacked only whole. These are the peaks for a scan of two such slices:

| Process | GB | When |
|---|---|---|
| A worker | 6.3 to 8.5 | While it sums both rows and makes a preview. It had `memory_mb = 12000` |
| A store | 3 to 4.2 | While it unpacks a slice, as for plain HTTP or the page |
| | 5 to 5.8 | During a repair |
| Its viewing process | 3.8 | For the first region or Zarr chunk |
| `export` | 3.1 | In any format |
| `reconstruct` | 6.3 | With four rows or more, it took 11 GB on two cores |

A bridge took 1.8 GB (Dectris) or 2.9 GB (pvAccess) for frames of 16,384 x 16,384 that came every three seconds.

## The CPU of sectors, with 0.9.0

`python -m benchmarks.sectors times` gives the CPU for one slice of 3,000 projections and 2,048 columns, in a task of 16 rows. Such a slice
is stored in 6.2 MB. That is about 1.45 times as much as a re-run's. These are ms on a quiet machine with 32 virtual AMD EPYC cores and no
AVX-512: one run alone, and the worst of three with `--processes 28`. A newer EPYC with AVX-512 took about a quarter less than the first.

| Scan | During the scan | After its last frame | Reading |
|---|---|---|---|
| Plain | 86; 126 | 18; 26 | 16; 22 |
| With all three corrections | 88; 127 | 43; 68 | 22; 36 |

The last row is that of `fourier-8`.

A row that a reader is waiting for is corrected ahead of the others. A task of a single row takes about three times as long for each slice to add. Uneven or very few angles, bad projections, `sharp`, and phase
retrieval with closing flats take two to four times as long after the last frame.

Its rounding was that of `--tolerance 1e-4`. Early in the work on 0.11.0, such a slice took 2.9 MB without a tolerance.

## Following a file, with 0.10.0

`python -m benchmarks.following --data-in /dev/shm` writes 3,000 projections of 32 x 512 at 100 a second, and times the tail from the last write until every slice is final.
These are three runs of each, with the writer, `submit` and the whole cluster on three cores of a busy machine. All gave the same slices.

| The frames came | Tail, s |
|---|---|
| As a stream | 0.28, 0.28, 0.25 |
| From an SWMR file | 4.18, 3.98, 4.02 |
| From a folder of TIFFs | 5.63, 6.14, 6.58 |

A file's tail includes its 2 s of rest, and reading all of it once more. Larger frames have not been timed.

## Single figures from other pages

| Release | What | Figure |
|---|---|---|
| 0.4.0 | Screening for bad frames | About 2.5% of the engine's time for 3,000 projections of 2,048 columns. For 360 of 256 columns, 0.2 of 1.1 ms a slice, half of it for the flats |
| 0.7.0 | Several compute-bound beamlines at once | [A third longer than the ideal](#four-beamlines-on-256-workers) |
| 0.7.0 or before | Archiving small frames to a folder on one virtual disk | About 20 s for 3,000, and up to seven minutes for 100,000 |
| 0.9.0 | A re-run from S3 | Five to seven times the stores' CPU of one from their own disks |
| 0.9.0 | TLS over loopback, by `python -m experiments.tls_options` | About 0.3 core-seconds for each GB sent, and 0.2 for each GB received |
| 0.9.0 | Three etcd members on four cores | About 0.2 cores in an idle cluster, and 0.6 at 400 frames a second. With their data in RAM, a write took 8 ms and a read 5 ms |
| 0.9.0 | An export of 256 slices of 2048 x 2048 to HDF5, with TLS and six cores without AVX-512 | 1,300 MB/s |
| 0.9.0 | The overview of frames of 384 x 1024, with a whole cluster on five busy cores | Whole 1 to 3 s after the last frame with running sums, and up to 6 s without. The aim is 2 s |
| Early in the work on 0.11.0 (71c419c7) | `python -m benchmarks.small_scans --gups 0.25`, on three capped workers | Four scans of 0.35 s of work were each final in under 0.7 s, and the large one lost 1.3 s |

Where a page did not name the release, it is the one that was under way when the figure was written down.
