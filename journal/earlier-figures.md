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
The last row's scan had a tail of 1.3 to 1.4 s alone, up to 1.5 s beside TIFF or Zarr, and 1.9 s beside HDF5. An export of 3,001
slices of 33² takes about a second. The command takes another 0.6 s to start.

## The engine

These figures are from `python -m benchmarks.usable`, on AVX-512 cores of a virtual AMD EPYC that was two thirds busy. They are
from before 0.5.0, so they leave out rounding and the [screening of frames](../docs/bad-frames.md#limits). With those, the large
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
