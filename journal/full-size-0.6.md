# The runs of 0.6.0 at full size

[Performance](../docs/performance.md) has the method. Every slice of every run was right. Each line is one run, and times are in seconds.
The sets ran on different machines, so compare only within a set.

## While it was being built

| Code | Case | Tail | First look | Acknowledgement p99 | Notes |
|---|---|---|---|---|---|
| 0.5.0 | Kestrel | 9.9 | 1.0 | 2.44 | 1,373 core-seconds |
| Teams, windows and layers | Kestrel | 5.9, 6.1 | 1.1 | 0.78 | [Only 60% of rows were cut](windows.md#wrong-guesses) |
| With stores' helper processes | Kestrel | 6.6 | 2.4 | 1.41 | 1,218 core-seconds |
| The same | Kestrel, a worker paused | 4.9 | 0.9 | | |
| Early | A series of four, with readers | 4.6 to 5.1 | | 1.2 to 4.8 | Readers' p99 3.1; 1.6% of updates repeated |
| Early | Kestrel on 16 workers and 16 stores | 12.4 | | | Nothing repeated |
| 775280c | Beamlines | 7.8, 7.9 | 2.3, 2.4 | 1.46, 1.64 | Done after 49.4 and 49.6; the leader at 0.39 cores; 0 and 2 leases expired |
| 775280c | Kestrel on 256 workers | 6.5 | 1.6 | | 2 leases expired |
| 775280c | Beamlines at 1 GUPS a worker | | | 8.1 | Done after 86.4, ideally 67.1; 401 backups |

## The last set

These took turns on one set of machines, beside the runs [below](#the-figures-at-the-release). During most of the single runs there, 72 other machines of
the same pool were running fault tests.

| Code | Case | Tail | First look | Acknowledgement p99 | Notes |
|---|---|---|---|---|---|
| 94ff932 | Beamlines | 11.6 | 4.7 | 1.88 | Done after 50.9; 0.1% repeated |
| With later scans let in below 80% of the link, not 50% (**chosen**) | Beamlines | 10.7 | 2.6 | 1.63 | Done after 52.0; 0.6% repeated |
| That, with a worker priced at 12 ms, not 40 | Beamlines | 20.3 | 7.5 | 4.47 | Done after 51.6; the stores used 920 core-seconds, against 850 |
| The chosen code | Kestrel | 5.8 | 1.6 | 1.80 | |
| That, with cuts ending 1.6 s before the last frame, not 0.6 | Kestrel | 7.4 | 3.1 | 3.55 | |

## What they show

- **The link stayed near 55% while slices waited.** The first scan in the queue is granted the whole budget, whether or not its team can use it. Later scans
  got a window only below half the link's rate, so that threshold set the rate. Raising it gained little, since the stores' machines were then the limit.
- **The beamlines were slower in the last set than at 775280c.** I guessed that the smaller teams were the cause, but larger ones were far worse. The two commits
  did not run in turn, so the machines may be the whole difference.
- **The first look is worse than 0.5.0's.** The stores are still taking layers when the last frames come. I guessed that ending the cuts sooner would help,
  and in one run it did not.
- **The series went from 5 s to as much as 10.4 s, and readers' p99 from 3.1 to 8.5 s.** The cause is not known. Between the two, previews began to be
  [sketched](previews.md) for rows that have no sum yet, which costs the stores further bands. That is the first thing to rule out.
- **Compute-bound, a fifth of the time is still lost.** Backups fell from 401 to none and the time hardly moved, so they were not the cause. Every scan is then on every
  worker, and the stores' acknowledgements take 7 s.

## The figures at the release

The first table is from commit 94ff932, and the rest adds the change of e35abf8.

The tail is mostly the time that the slices' last bytes need on the link. [Rounded](../docs/engine.md#rounding) slices pack to about 9 GB,
and [early layers](layers.md) take over half of that across before the scan ends. These three runs took turns with 0.5.0 on the same machines.

| Measure | Target | Runs | 0.5.0 |
|---|---|---|---|
| Tail, s | 5, **missed** | 6.2, 6.6, 7.0 | 11.1, 10.2, 10.9 |
| First look, s | No worse, **missed** | 1.6, 1.9, 2.3 | 1.4, 1.3, 1.5 |
| Frame acknowledgement at p99, s | No worse | 1.2, 1.1, 1.3 | 1.4, 2.1, 2.3 |
| Core-seconds of all nodes | Half, **missed** | 1,045, 1,034, 1,070 | 1,345, 1,391, 1,447 |
| Of those, the stores' | | 387, 374, 394 | 618, 627, 653 |
| GB returned | | 11.2, 11.5, 11.4 | 9.0, 9.0, 9.0 |

In the first run the last frames reached the workers about 1.5 s late, and the last layers then filled the link for about 4 s. The largest worker held 1.5 GB, and the
largest store 0.57 GB. Layers cost a third more disk for slices, and a reader who comes later fetches that much more.

| Other cases, one run each | Target | Tail, s | First look, s |
|---|---|---|---|
| A worker killed | 8 s | 6.9 | 2.1 |
| A store killed | 8 s | 7.8 | 2.3 |
| The leading coordinator killed, with its ledger member | 8 s | 8.0 | 3.7 |
| Flats last | 10.5 s, **missed** | 11.7 | 2.2 |
| No centre given | | 11.6 | 3.0 |
| A re-run across the link | 17.5 s, **missed** | 21.5 | |
| On 256 workers of one core, using 1,207 core-seconds | A first look in 1 s, **missed** | 8.7 | 2.6 |
| Four scans 35 s apart, with 16 readers | 6 s, **missed** | 8.8, 10.4, 8.2, 7.0 | 2.5 to 3.8 |

A fault hits every node on one machine, 0.05 s before the last frame is due. Scans with closing flats or no centre cannot send early layers.
In the series, acknowledgements took 1.5 s at p99, so **a detector needs a buffer of 250 frames**. Readers of previews and slices waited 2.9 s at the median and 8.5 s at p99, which **misses** the target of 1 s.

### Four beamlines on 256 workers

Four unlike detectors send 11 scans in 45 s, with 15,264 slices between them. Each worker has one core. With 0.5.0 the leader stopped answering, and the scans never finished.

| Case, with every run | All done, s | Worst tail, s | Worst first look, s | Acknowledgement p99, s | The leader's cores | Updates repeated |
|---|---|---|---|---|---|---|
| Target; bold figures miss it | 52 | 10 | 2 | 0.5 | 0.3 | 1% |
| No fault | 52.0, 50.9 | **10.7, 10.3** | **2.6, 2.9** | **1.6, 2.0** | **0.41, 0.40** | 0.6, 0.4% |
| The leader killed at the peak, which may cost 3 s | 52.0 | **16.2** | 10.5 | 7.5 | 0.39 | None |
| Stores, ledger and leader on half their cores | 51.5 | 13.6 | 7.5 | 7.7 | 0.23 | 0.3% |
| Workers capped at 1 GUPS, ideally done in 67.1 s | **84.4** | 41.4 | 28.9 | 7.3 | 0.43 | None |

No lease expired in any of them.
**The limit here is most likely the stores' CPU.** Their usual machine uses 1.4 of its two cores, half of that in the network's tunnels, and none gets more than 1.7.
Meanwhile the link is often little more than half full. [With CPU to spare](earlier-figures.md#a-crowd-of-workers-on-060) and scaled scans, the worst tail is about 5 s.
