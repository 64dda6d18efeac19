# Scheduling a mixed shift

[Teams](teams.md), [windows](windows.md) and [repeats](repeats.md) later replaced the heights of tasks, the passing of scans, the holds and the judge below.

## Problem

The scheduler of 0.4.0 was tuned on one large scan at a time. It leased blocks of 8 rows, gave a live scan all its rows at
once, and served scans strictly in order. Four things went wrong under mixed traffic.

| Case | 0.4.0 | Cause |
|---|---|---|
| 16 x 2048 x 300 on 12 workers of 0.5 GUPS | A tail of 18 s | Two blocks, so two workers |
| 96 x 256 x 400 behind 168 x 256 x 2,000 that is still acquiring | Waits 5.6 s | Strict order, although the long scan had time to catch up |
| Any small scan | Spread over every worker | Each task reads a band of every frame, so the stores' work was tasks times frames |
| A detector at 2 frames a second that declared 100 | Holds all the memory | Sums were never given back |

## The benchmark

`benchmarks.shift` came first. With seed 0 on a quiet 32-core machine, 0.4.0 finished few of its scans at all:

| Scarce | Load | Scans late or unfinished, of 32 | Refused | Acknowledgement p99, s | Stores' CPU, s |
|---|---|---|---|---|---|
| Compute | 60% | 25 | 4 | 144 | 449 |
| Compute | 200% | 19 | 10 | 143 | 432 |
| Link | 60% | 22 | 7 | 140 | 461 |
| Link | 200% | 11 | 12 | 36 | 176 |
| Stores | 60% | 29 | 0 | 145 | 477 |
| Stores | 200% | 29 | 0 | 148 | 473 |

Its detectors resend after 2 s of silence, as real ones do, which feeds such a collapse. The shift lasts 40 s, so its
deadline is 20 s and not 60: otherwise twice the capacity would refuse nothing.

The ideal schedule began as a pure fluid. It was changed twice before any seed was reported. A slice is now computed by one
core at a time, since a scan of 9 rows cannot use 20 workers. And re-runs give way to live scans, as they do in the cluster.

## Choices

**How much to lease.** Leasing a live scan whole is right while workers keep up. Under overload it fixes each worker's share
many seconds ahead, and the shares drift apart.

| Option | Outcome |
|---|---|
| Lease everything, and move leases that have not begun | Not built. Every lease of a live scan has begun after its first chunk |
| Lease only when a worker is about to run dry | A live scan would be staged on few workers, and mostly fetched after its end |
| **Lease what a worker can do by the scan's last frame, and 1.5 s more** | Chosen. It is the first rule when workers keep up, and the second in a backlog |

**The unit.** Tasks are ranges of any rows. The unit halves from 8 rows while it would take over half a second and over a
quarter of the scan's remaining time, and grows until a task is worth 0.25 s. The thin scan's tail went from 18 s to 3.4 s on a
busy machine; its two rows on four of the workers allow 2.0 s. At first a thin task still fetched whole blocks, and the rule had
to price that. Packing frames row by row removed the need.

A live scan that workers keep up with gets one large task on each. Only when its flats turn out to come last is it cut into
small ones, so that returning can start early. That also replaced a special case for large single machines in `up`.

**The order on a worker.** Plain earliest-end-first would let a rush of short scans delay an earlier long one. So a scan
passes another only if the worker can still catch up with 15% and 0.5 s to spare. In the simulated case above the short
scan's tail is under 0.3 s, and the long one's is unchanged.

**The order on the link.** This was a wrong guess: that order on each worker gives order overall. It does only when every
scan is on every worker. With the link scarce, a scan of 9 x 1365 x 4,000 on two workers got a tenth of it.

| With the link at 60%, seed 0 | That scan's tail; ideal, s | Most behind ideal, s |
|---|---|---|
| Order on each worker only, quiet machine | 13.5; 0.7 | 12.8 |
| The same with rounded slices, busy machine | 9.6; 0.3 | 9.3 |
| Thin scans spread further, later scans held while the link is full, and chunks of 0.3 s; busy machine | 2.5; 0.3 | 2.3 |

The three changes in the last row went in together, as did cheaper stores, so their parts are not known.

**Memory.** Keeping a reserve from acquiring scans was simpler, but a reserve smaller than one row of the next scan is no
use. So a ready scan evicts a task of a scan that has time to make its sums twice over.

## One judge of slowness

There were five: a worker's own report that it was stuck, a due time for each lease, a test of speed, a test of the pace of
returning, and the blockage of a whole scan, which leaned on the first. Each had been added for one observed case.

| Option | Why not |
|---|---|
| Compare each worker's forecast end with a backup's | A backup makes its taker late by the same forecast, so backups breed |
| Subtract the median's lost time at every tick | Progress comes in bursts, so most workers lose time in most ticks, and a stuck one never stands out |
| Judge by the fleet's usual speed | A machine that is three times slower, and was given fewer rows for that, would always be late |
| **An account of time lost, against the speed that the worker had when it got the lease** | Chosen |

In the simulation of the Kestrel scan, a worker that stops, computes fifty times slower or returns ten times slower adds
under 3 s. A link that is ten times slower than anyone knew causes no backup. Blockage and the centre search keep a timer each,
since they are about a scan and not a worker. The first is a multiple of the judge's patience.

## The last changes

- A store's window used to shrink while it was half idle, when it yielded to a scan that was behind. That is fixed.
- Scrubbing now slows while a store is busy.
- The interpreter's switch interval is 1 ms in stores.
- Thin scans are no longer split for fetching.
- The benchmark's detectors went from 128 to 512 connections, since 128 capped a fast detector's rate.

With seed 1 and the link at 60%, on a busy machine, the acknowledgements' p99 was 1.5 to 4.9 s before these, 2.9 s with no window at all,
and 0.8 to 1.3 s after. The benchmark changed with the stores, so that gain is not the stores' alone.

## Unseen seeds

[The figures of 0.5.0](earlier-figures.md#the-shift-on-050) judge these against the targets. Each is one run of commit 7815a9f on a quiet virtual machine of 32 cores.
Times are in seconds, and shares in percent. Every slice was right.

| Seed | Scarce | Load | Worst tail | Most behind ideal | Missed deadlines | Refused | Slowest refusal | Lost share | Cores useful | On a CPU | Starved | Repeated | Acknowledgement p99 | Read p99 | Preview p99 | Previews refused | Slices |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 10 | Compute | 60 | 7.18 | 4.98 | 0 | 2 of 35: stores | 0.034 | 1.2 | 53.6 | 57.3 | 2.6 | 0.0 | 3.531 | 0.348 | 0.464 | 54 | 3,621 |
| 11 | Compute | 60 | 40.36 | 35.05 | 6 | 14 of 36: 13 stores, 1 compute | 0.087 | 41.9 | 26.8 | 30.2 | 5.5 | 3.2 | 14.708 | 2.111 | 2.376 | 55 | 4,739 |
| 12 | Compute | 60 | 14.65 | 9.55 | 0 | 5 of 35: stores | 0.036 | 10.7 | 45.5 | 49.2 | 3.2 | 0.0 | 4.787 | 0.508 | 0.517 | 53 | 5,034 |
| 10 | Link | 60 | 3.80 | 3.24 | 0 | 1 of 35: stores | 0.027 | 0.7 | 2.8 | 9.8 | 25.9 | 0.0 | 2.047 | 0.410 | 1.415 | 46 | 4,564 |
| 11 | Link | 60 | 27.37 | 24.42 | 8 | 9 of 36: 7 stores, 2 link | 0.037 | 22.3 | 2.7 | 9.5 | 31.5 | 0.0 | 15.484 | 3.425 | 1.622 | 60 | 5,841 |
| 12 | Link | 60 | 7.07 | 6.03 | 0 | 4 of 35: stores | 0.044 | 6.2 | 3.6 | 10.5 | 28.3 | 0.0 | 4.376 | 0.666 | 0.481 | 48 | 5,088 |
| 10 | Stores | 60 | 3.30 | 3.00 | 0 | 3 of 35: stores | 0.039 | 3.4 | 2.3 | 7.0 | 2.2 | 0.0 | 3.828 | 0.312 | 0.319 | 53 | 3,612 |
| 11 | Stores | 60 | 19.42 | 18.83 | 0 | 12 of 36: stores | 0.068 | 30.4 | 2.2 | 7.4 | 6.4 | 14.1 | 14.453 | 0.138 | 2.088 | 55 | 4,662 |
| 12 | Stores | 60 | 7.63 | 7.19 | 0 | 5 of 35: stores | 0.040 | 6.0 | 3.2 | 7.8 | 3.3 | 0.4 | 2.414 | 0.495 | 0.408 | 48 | 3,515 |
| 10 | Compute | 200 | 17.13 | 5.25 | 0 | 7 of 34: compute | 0.021 | 6.7 | 77.5 | 79.4 | 0.8 | 0.5 | 2.768 | 0.100 | 0.150 | 78 | 3,167 |
| 11 | Compute | 200 | 33.95 | 18.07 | 1 | 18 of 35: 10 compute, 8 stores | 0.054 | 26.3 | 42.7 | 43.6 | 1.8 | 0.0 | 8.666 | 0.149 | 0.205 | 55 | 3,582 |
| 12 | Compute | 200 | 16.37 | 4.85 | 0 | 9 of 34: compute | 0.027 | 2.5 | 78.4 | 80.3 | 0.3 | 0.0 | 0.953 | 0.147 | 0.183 | 78 | 4,103 |
| 10 | Link | 200 | 27.24 | 17.54 | 4 | 6 of 34: link | 0.032 | 14.1 | 1.1 | 6.9 | 70.6 | 1.1 | 0.629 | 0.058 | 1.518 | 79 | 3,145 |
| 11 | Link | 200 | 11.34 | 4.78 | 0 | 20 of 36: link | 0.034 | 7.5 | 0.9 | 5.1 | 49.5 | 0.0 | 1.094 | 0.065 | 0.194 | 85 | 2,162 |
| 12 | Link | 200 | 12.33 | 8.57 | 0 | 10 of 34: link | 0.029 | 4.6 | 1.3 | 6.8 | 67.9 | 0.0 | 0.256 | 0.064 | 0.130 | 72 | 2,323 |
| 10 | Stores | 200 | 6.20 | 3.86 | 0 | 7 of 34: disk | 0.067 | 0.5 | 1.2 | 4.1 | 0.8 | 0.0 | 4.554 | 0.158 | 0.152 | 58 | 2,166 |
| 11 | Stores | 200 | 5.72 | 2.29 | 0 | 18 of 36: 14 stores, 4 disk | 0.036 | 0.2 | 1.1 | 3.8 | 0.6 | 0.0 | 2.964 | 0.074 | 0.150 | 58 | 2,319 |
| 12 | Stores | 200 | 11.27 | 5.15 | 0 | 10 of 35: 6 disk, 4 stores | 0.031 | 6.8 | 1.9 | 5.5 | 1.4 | 0.0 | 5.658 | 0.188 | 0.672 | 47 | 3,392 |

Seed 11 is far worse than the others. Its six runs also waited longest for the host's CPUs: 61 s in all, against 38 s for seed 10 and 8 s for
seed 12, of 3,300 to 4,000 CPU-seconds each. It was not run again, so the parts of its traffic and of the host are not known. The hold on later
scans on a full link, and the stores' ingest, were changed after this commit, and the shift was not measured again.

0.4.0 was to run in turn with these, but the benchmarks' shared modules now import what it lacks. It ran just afterwards on another machine of the same kind,
with `benchmarks/shift` and `benchmarks/verifier.py` copied into its checkout, and compute at 60%. The slices of the scans that it finished were right.

| Seed | Scans late or unfinished | Refused | Slowest refusal | Acknowledgement p99 | Read p99 | Preview p99 | Previews refused | Stores' CPU | Slices |
|---|---|---|---|---|---|---|---|---|---|
| 10 | 27 | 2 of 33: compute | 0.059 | 145.3 | 2.184 | 3.373 | 84 | 443 | 967 |
| 11 | 20 | 11 of 34: compute | 0.069 | 133.7 | 2.346 | 2.836 | 88 | 407 | 548 |
| 12 | 26 | 0 of 33 | None | 135.8 | 0.499 | 1.507 | 91 | 434 | 2,938 |
