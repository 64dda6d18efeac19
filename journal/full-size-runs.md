# The runs of 0.5.0 at full size

[Performance](../docs/performance.md) has the method, and [the last section](#the-results) the results. Two sets of machines ran side by side, each behind a link
of its own. Three machines stopped answering between runs, and others took their places.

## Every `tier` run before the three that count

| Commit | Change | Tail, s | First look, s | p99, s | Core-seconds: workers, stores |
|---|---|---|---|---|---|
| 81b9eef | | 9.8 | 1.0 | 1.1 | 586, 554 |
| 81b9eef | Under a profiler | 10.3 | 1.4 | 1.6 | 657, 631 |
| 6ae9769 | | 10.1 | 1.4 | 1.0 | 600, 532 |
| 6ae9769 | The second set's first run, with 18% of updates repeated | 10.5 | 1.4 | 2.8 | 930, 754 |
| 6ae9769 | Chunks of 96 angles, not 32 | 10.1 | 1.3 | 1.6 | 669, 600 |
| 6ae9769 | Stores drop written pages from the file cache | 9.8 | 1.1 | 0.76 | 604, 454 |

## Where the CPU goes

By `perf`, half of a store's own time was the kernel's, and over half of that went to clearing fresh pages. A virtual machine
must first get those from its host. Python took a fifth, TLS a tenth, and packing and checksums 3%. In a worker, native code
took 44% and Python 26%.

Dropping the file cache after each sync lets the kernel reuse pages, and saved a fifth of the stores' CPU in its one run. It was not kept:
backlogs, re-runs and readers would then read from the disks that live frames need, and no run with slow disks was made.
Larger chunks were expected to help, since they mean fewer requests. They did not.

## Re-runs were cut into single rows

The first re-run took 44 s. With 64 workers, a worker's share of the link makes one slice take over half a second, so the unit of
sharing was one row, and a backlog was dealt one unit at a time. That made six million bands of 2.6 kB. Scaled runs have too few workers to show it.

| Tasks of a backlog | Re-run, s |
|---|---|
| One row | 44.0 |
| As many as half a second of computing, which is four | 28.2 |
| **Eight wherever fetching is the limit, and fewer towards the end** | 27.2 |

The link would allow 17 s. What limits it now was not found.

## A lost worker's rows come slowly

A killed or paused worker's rows were dealt to 32 others within 3 s, and each needed only 8 MB. Together they fetched under
80 MB/s, in the direction that was idle, because their requests queue behind their own slices. Some then stayed silent for seconds after
the link had emptied. The tail of 0.4.0 was long enough to hide this.

Such a worker now returns nothing until it has fetched, as long as the others can fill the link. In one run each, the tail with a
paused worker fell from 18.1 to 12.0 s, and with a killed one from 13.9 to 11.6 s.

## Many polling clients can swamp a coordinator

Five series failed or were stopped. Each of the benchmark's 64 verifiers asked twice a second for each of ten scans. Those that
got no answer in 2 s went on to a standby, which opens a connection for each request that it passes on. The leader then spent most of its time in
TLS handshakes for connections that had been given up, 3,000 of them at once, and did not recover within minutes. Verifiers now ask for one scan at a time. The
coordinator's weakness remains.

The first guesses were a bad network path, a slow machine, and workers' abandoned lines. Another observer, larger machines and
keeping those lines each changed nothing.

## A backlog loses far more than it did

Six compute-bound scans lost 17%, where 0.4.0 lost 3.3% of twelve on quicker machines. Tails grew from 23 to 67 s, 220 leases were backed up, and
acknowledgements took up to 11 s at p99. In the series, too, acknowledgements were slow only while another scan was returning. Both ran
last, once each, and neither was looked into.

## A day of 42 periods

`python -m checker day --periods 42` ran once, at 14bacaa, on a quiet machine with eight cores. Its 1,260 scans broke only the rule that memory stays level.

| MB | Period 2 | Period 41 | Limit |
|---|---|---|---|
| The three stores | 120 to 121 | 144 to 145 | 142 to 143 |
| The standby coordinator, which grew from period 20 | 95 | 125 | 115 |
| The largest ledger member | 158 | 186 | 184 |

Stores kept the previews of ended scans until they filled 256 MB. They now drop them. That was expected to be the cause, but in a shorter
second run they grew as before, to 136 MB and more by period 14.
The causes were [found later](history.md#why-a-long-day-kept-growing).

## The results

The first table and the faults are from commit 0517d69 with the change of 59d6191. The rest is from 8c5aa8d, or from within an hour of it where marked \* or †.

### The Kestrel scan on 64 workers

**The tail is the time that the slices need on the link, and its gain over 0.4.0 comes from [rounding](../docs/engine.md#rounding).**
Rounded slices pack to 9.0 GB, and those of 0.4.0 to 23.7 GB. With `tolerance` 0 the tail is about as long as it was.

These three runs took turns with 0.4.0 on the same machines. TLS is on, and the placement is `tier`.

| Measure | Target | Runs | 0.4.0 |
|---|---|---|---|
| Tail, s | 10.5 | 10.3, 10.1, 10.1 | 25.5, 25.1, 25.2 |
| First look, s | 1, **missed** | 1.5, 1.0, 1.2 | 2.2, 2.0, 2.4 |
| Frame acknowledgement at p99, s | 0.4, **missed** | 2.5, 1.5, 1.3 | 1.9, 1.8, 1.8 |
| Frame acknowledgement at the median, s | | 0.39, 0.34, 0.33 | 0.57, 0.58, 0.58 |
| Core-seconds of workers, stores and coordinators | | 1,362, 1,227, 1,219 | 1,905, 1,819, 1,850 |

The ledger adds about 50 core-seconds. The largest worker held 1.1 GB, and the largest store 0.76 GB. The slowest
acknowledgements come in a new cluster's first eight seconds. The first scan on newly started machines had a tail of 10.5 s, and a p99 of 2.8 s.

| Other cases, with every run | Target | Result |
|---|---|---|
| Tail with `tolerance` 0 | 25.1 s | 24.3 s |
| Tail with flats last | 12 s, **missed** | 12.3\* and 11.4 s; first looks 1.5 and 1.7 s |
| Tail with no centre given | 12 s, **missed** | 11.7\*, 12.4\* and 13.3 s; first looks 2.5 to 3.5 s |
| A re-run across the link | 19 s, **missed** | 27.2 s |
| Tail under `nodes` | 3 s, **missed** | 6.4\* and 7.0 s. The machines' two cores are the limit |
| One reader has every slice, checked and not kept | 3 s after the tail, **missed** | 48 s after it\* |
| One reader has every second slice in memory, by `Client.volume` | | 26 s after the tail |

The reader had eight cores, and too little memory for the whole volume. It took in only 130 to 150 MB/s, for a reason that is not known.

#### The cost of TLS

One run without TLS had a tail of 10.1 s, a first look of 1.0 s and a p99 of 0.58 s. All nodes used 924 core-seconds, against
1,275 to 1,413 with TLS, which **misses** the target of 450. These machines are slow: 0.4.0 used twice as much on them as on earlier ones.

### With a fault

The fault hits every node on one machine, 0.05 s before the last frame is due. The slowdown begins 3 s before. Each case
ran once, and the target is at most 1.4 s more than the 10.1 s without a fault.

| Fault | Tail, s | First look, s |
|---|---|---|
| A worker killed† | 11.6, **missed** | 1.2 |
| A worker paused† | 12.0, **missed** | 0.9 |
| A worker ten times slower | 11.1 | 1.4 |
| A store killed | 10.3 | 1.3 |
| The leading coordinator killed, with its ledger member | 11.0 | 2.4 |

† With the change of 1e34fc4, by which a worker that takes over rows fetches them before it returns more slices.

### A series

Ten scans came 35 s apart, each with new noise, and each was checked and then deleted. Sixteen readers looked at previews and slices
all the while, and waited 0.7 s at the median. This is one run on 64 workers.

| Measure | Target | Result |
|---|---|---|
| Tails | 12 s, **missed** | 11.7 to 15.3 s, with no drift |
| Acknowledgement at p99 | 0.4 s, **missed** | 0.8 s for the first scan, and 3.6 to 8.5 s for the others |
| Updates repeated | | 3.6% |

**A detector needs a buffer of 650 frames here.** The likely cause is that stores take the last scan's slices before the next scan's frames.
On 16 workers and 16 stores the series was refused, for lack of stores.

For the **lost share**, workers were capped at 10 GUPS, and six scans came 39 s apart. They ideally take 241.6 s, and took 291.5 s in
one run. That is 17%, which **misses** the target of 2%. Workers waited for data for 12% of the time, and 1.2% of updates were repeated.

### On fewer machines

| Workers and stores, one scan each | Tail, s | First look, s | Acknowledgement at p99, s |
|---|---|---|---|
| 16 and 32 | 12.5 | 0.9 | 0.7 |
| 16 and 16 | 41.3 | 20.9 | 20.3, and growing |

On one core of a machine like these, `slicefarm reconstruct` took 7.1, 5.5, 5.2 and 5.4 s over a file of 3000 x 32 x 2048 in
memory. That **misses** the target of 3 s. About 3.6 s of it was user time.

### Against Dask distributed

Dask ran the same engine on the same machines, stores and frames, and staged frames during the scan, [as described here](../experiments/README.md#dask).
Each of its figures is one run. With the same rounding the two are level, since both wait for the link.

| Tail, and first look, in s | slicefarm | Dask |
|---|---|---|
| Exact float32, as Dask's users would have it | 24.3, 1.5 | 31.3, 2.1 |
| With our rounding and coder | 10.3, 1.5 | 10.5, 1.3 |
