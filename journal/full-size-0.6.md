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

These took turns on one set of machines, beside the runs in [performance](../docs/performance.md). During most of the single runs there, 72 other machines of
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
