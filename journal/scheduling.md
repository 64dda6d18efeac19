# Scheduling a mixed shift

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
