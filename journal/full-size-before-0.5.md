# Full-size figures before 0.5.0

These are the runs of 0.4.0 and earlier versions, whose slices were not rounded. [Performance](../docs/performance.md) has the
present figures and defines the measures.

## The Kestrel scan on 64 workers

TLS is on, as it is by default. Workers have two cores, except under `nodes` and with flats last, where they have four.

| Measure | Target | Worst | Runs | Baseline |
|---|---|---|---|---|
| Tail, `tier` | 27 s | **25.1 s** | 25.1, 24.7, 24.2 | 31.4, 26.8, 25.3 |
| Tail, `nodes` | 6 s | **4.9 s** | 4.9, 4.0, 3.7. With two cores it misses: 6.2, 6.3, 6.0\* | |
| First look | 2 s | **2.02 s, which misses** | `tier` 1.48, 2.02, 1.87; `nodes` 1.1, 0.8, 0.9 | 4.5, 4.0, 4.1 |
| Cold tail, flats last | 30 s | **24.2 s** | 24.2, 24.0, 24.2. The first look can miss: 1.2, 2.3, 1.6 | |
| Cold tail, no centre given | 30 s | **24.9 s** | 24.9, 24.9\*. First looks 2.1 and 3.1 | |
| A re-run across the link | 35 s | **27.5 s** | 27.5, 27.4\* | |
| Frame acknowledgement, p99 | 0.5 s | **1.13 s, which misses** | `tier` 1.13, 1.08, 0.98; `nodes` 0.501, 0.495, 0.46; cold 0.46 to 0.48 | 1.85, 1.21, 1.08 |
| Worker memory beyond its 0.74 GB of sums | 1 GB | **0.74 GB** | 0.32 to 0.48, and 0.72 to 0.74 cold | |
| Lost share, at 10 GUPS a worker | 3% | **3.3%, which misses** | One run of twelve scans | |
| A worker's CPU seconds for one scan, median | | 12 | 12, 12, 12 | 50, 35, 33 |

The `tier` tails, first looks, acknowledgements and CPU seconds are from commit c401d7a. The baseline is
[the first commit that did the job](baseline.md), which has no TLS, and ran in turn with it on the same machines. The rest of the
table is from 6c9ac29, or \* from ad08e17 or before.

**Machines differ, and those of the `tier` runs were slow.** The source of 6c9ac29 had a tail of 24.2 s there, a first look of 1.1 s and a p99 of
0.99 s, in one run. On the quicker machines of the other runs it had 23.5 to 23.8 s, at most 1.5 s, and at most 0.47 s, with 7 CPU seconds a worker.

The `tier` tail is the link's time: the packed slices are 23.7 GB. Workers fetch and compute during the scan, and only
return after it. Under `nodes` the limit is each machine's processor, which packs, encrypts and syncs 370 MB and takes as much from its peers.

For the lost share, scans came 39 s apart and each needed 40.3 s of computing. Twelve ideally take 483.2 s, and took 499.5 s.
At least 5.9 s of the loss is the last task's return. About 6 s is that the capped workers fell 1.3% short of their rate while
computing, on two cores that also pack and encrypt. Cores waited for data for under 0.1% of the time, and 0.1% of updates were
repeated. The cap is by the clock, so it hides most of the CPU that packing takes. The operating system counted the median
worker on its cores for 82% of that time. With 32 stores behind this backlog, acknowledgements took 0.50 to 0.94 s at p99.

### An eighth of the scan, on one machine

Version 0.4.0 has not run at full size. This is commit 43a4f05 in turn with the baseline, three times each after a first round, on a
quiet 32-core AMD EPYC virtual machine. Neither has TLS, and a relay caps the link at an eighth of its rate. Every slice matched the reference.

```sh
python -m benchmarks.tail --data-in /dev/shm --rows 256 --columns 2048 --angles 3000 --workers 8 --worker-cores 3 \
    --stores 4 --link-mb-s 125
```

| | Tail, s | First look, s | Acknowledgement p99, s | Workers' CPU, s |
|---|---|---|---|---|
| 43a4f05 | 23.9, 24.0, 24.0 | 2.2, 2.5, 2.5 | 0.23, 0.17, 0.41 | 60, 58, 59 |
| Baseline | 24.0, 24.3, 24.2 | 2.2, 3.3, 0.9 | 0.14, 0.25, 0.13 | 700, 752, 738 |

The link sets both tails. The awaited slice is as large as at full size, and shares an eighth of the link.

### The cost of TLS

| Under `tier` | On, three runs | Off, one run |
|---|---|---|
| Tail | 23.5 to 23.7 s | 23.6 s |
| Acknowledgement p99 | 0.41 to 0.42 s | 0.37 s |
| CPU seconds of the median store; worker | 15; 7 | 12; 6 |
| The largest store | 0.45 GB | 0.25 GB |

### One reader of the whole volume

One Python process had all 34.4 GB, checked, 86 s after the last frame under `tier`, and 58 s after it under `nodes`. Those
are one run each, on different reading machines. At 0.4 and 0.6 GB/s the reader is the limit, so they do not rank the
placements. [With a reader that keeps up](placement.md), scaled runs gave 26 s under `tier` and 56 s under `nodes`.

## With a fault

The fault hits every node on one machine, 0.05 s before the last frame is due; the slowdown begins 3 s before. The
coordinator is the leader, and its ledger member goes with it. Without a fault these machines had the quicker tails above. The target is at most 3 s more under
`tier`, and 8 s more under `nodes`. Every run met it. Each is listed, and most cases had fewer than three.

| Tail, s | `tier` | `nodes` |
|---|---|---|
| A worker killed | 23.7, 23.8 | 3.3 |
| A worker paused | 23.9, 23.7 | 4.0, 3.7 |
| A worker ten times slower | 24.7, 24.4, 24.5\*, and 24.5 at 3cfa107 | 7.5, 6.5 |
| A store of the tier killed | 23.4, 23.5, 23.5\* | 3.9 |
| A store of the tier paused | 24.3, 23.9 | 3.8 |
| The coordinator killed | 25.1, 24.7 | 4.4, 5.5 |
| The coordinator paused | 24.8, 25.0, 24.7\* | 4.1, 5.4 |

\* On an earlier commit. Losing the coordinator also delays the first look, to 1.9 to 2.3 s after a kill and 2.8 to 3.2 s after a pause.

## A series

Ten scans, one every 35 s under `tier`, each with fresh noise, checked and then deleted. Sixteen readers ask for previews
and slices all the while, mostly near the middle. The tier has 48 stores here.

| Run | Tails, s | Worst first look, s | Acknowledgement p99 by scan, s | Scans over 0.5 s | Leases lost |
|---|---|---|---|---|---|
| 1, on an earlier commit | 23.6 to 25.0 | 1.8 | 0.41 to 0.53 | 2 | 0 |
| 2 | 23.6 to 25.0 | 1.6 | 0.40 to 0.61 | 3 | 0 |
| 3 | 23.8 to 25.2 | 1.6 | 0.41 to 0.54 | 7 | 0 |

The first scan had the longest tail each time. From the second on, the largest worker held 2.0 to 2.2 GB with two scans'
sums, and the largest store 0.60 to 0.66 GB. The coordinator grew from 0.15 to 0.25 GB, by less with each scan.

**Acknowledgements miss their 0.5 s in a series,** narrowly with 48 stores and at about 0.6 s with 32. No backlog grows.
A frame crosses two paths between machines, of which half carry under 80 MB/s, and the two-core stores take the last scan's
slices at the same time. [The journal](series-and-stragglers.md) has the measurements.

## Four beamlines on 256 workers

Eleven scans arrive within 45 s, faster than the link can return them, and ask for a deadline of 600 s. Workers have one
core and 4 MB/s of the link each, a quarter of their share above, and the scans are smaller than the Kestrel scan.

| Beamline | Angles x rows x columns | Pixels | Frames a second | Scans start at, s |
|---|---|---|---|---|
| Square | 1,000 x 2048 x 1024 | uint16 | 50 | 0, 23 |
| Wide | 750 x 1024 x 2048 | uint16 | 60 | 2, 17, 32 |
| Tall | 601 x 4096 x 400 | float32 | 25 | 7 |
| Fast | 1,200 x 800 x 768 | uint8 | 250 | 1, 10, 19, 28, 37 |

| | 64 workers, a quarter of each scan's rows | 256 workers |
|---|---|---|
| Stores; senders' cores; link, MB/s | 8; 8; 250 | 32; 32; 1,000 |
| Until all slices are final, s | 73.0, 73.9, 73.4 | 80.1, 81.8 |
| Share of linear, against 73.4 s; the target is 90% | | 91.6%, **89.8%** |
| Updates repeated | 3 to 7% | 7% |
| Leases lost by healthy workers | 0 to 9 | 39 to 55 |
| The worst scan's acknowledgement p99, s | 1.2 to 5.4 | 1.9 in the first run |

**The worse run falls just short of the target.** A third was stopped unfinished when the machines' time ran out. The link is the limit at both sizes, so this
does not show how a compute-bound load scales. Both sizes take the same number of frames a second, which is harder on the
smaller one's stores. The leading coordinator used 31 CPU seconds in the first large run.

## Against Dask distributed

Dask runs the same engine on the same machines, stores and frames, [set up as described here](../experiments/README.md#dask).
Each of its figures is one run. The aim was half of Dask's tail wherever the link allows.

| Tail, and first look, in s | slicefarm | Dask, staging during the scan | Dask, fetching after it |
|---|---|---|---|
| `tier`\* | 23.4, 1.5 | 28.9, 5.8 | 29.6, 3.0 |
| `tier`, a worker paused\* | 23.3, 1.1 | 29.7, 7.3 | 46.4, 4.7 |
| `nodes` | 4.4, 0.9 | 4.5, 1.2 | not run |
| `nodes`, a worker paused | 4.0, 0.8 | 21.5, 1.5 | not run |

\* At commit 19bfd16 or before, on four-core workers without TLS.

**Half is reached only with a paused worker:** easily under `nodes`, and just about against fetching after the scan.
Elsewhere under `tier` the link forbids it. Under `nodes` with no fault the two are level, since both wait for the same stores.
With a pause, Dask had its `worker-ttl` lowered to 2 s, and by its source drops no worker in under 20 s at this size. With the
default of 300 s it took 595 s over a tiny scan on one machine; that was not run at full size.

## Method

| Role | Machines | Cores each |
|---|---|---|
| Workers, each with a store beside it under `nodes` | 64 | 2, or 4 under `nodes` |
| Stores in the tier, syncing to virtual disks | 32, or 48 in the series | 2 |
| An etcd 3.4 member and a coordinator | 3 | 2 |
| Senders | 8 | 4 |
| Observer | 1 | 4 |

They are virtual machines on shared hosts, with 4 GiB a core. Their traffic goes through tunnels that use their own cores,
with 60,000-byte packets, so speeds vary between runs and machines. The network caps all traffic between the workers and the
rest at 8,000 Mbit/s each way. Clocks agree within tens of milliseconds. The probe below ran on like machines, with four-core workers.

| Bare sockets and files, MB/s | In all | The median machine |
|---|---|---|
| One stream | 216 | |
| Workers to the tier; the tier to workers | 913; 907 | 17; 34 |
| Senders to the tier | 7,338 | 902 |
| Workers to workers | 25,305 | 386 |
| Synced files | 68,685 | 1,122 |

The totals divide by the slowest machine's time, so they read low. The scans moved about 1,020 MB/s, so the cap leaks by a few
percent, and an exact one would add up to a second.

Frames have photon noise, new for every run, and all slices are float32. After each run every slice is recomputed from the
seed and compared with its published digest. At least one in sixteen is also read back and compared with that digest. None
differed. Beyond the first table, figures are from commit ad08e17 unless marked, and those of the beamlines from 3cfa107
with the change of f4d99cb.
