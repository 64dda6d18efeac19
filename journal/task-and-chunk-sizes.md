# Rows a task, angles a chunk and prefetch depth

*Later:* tasks became any range of rows, and chunks are now sized in bytes. See [scheduling](scheduling.md).

## Problem

The design began with guesses: 32 rows, and 64 to 128 angles. Other systems choose their sizes to fill memory, and not
for the tail or for recovery, so theirs cannot simply be copied.

## Measurement

`python -m experiments.scaled sizes --repeats 2 --jobs 3`, at commit 081d5c8, on a 32-core AMD EPYC virtual machine with
other work on it (load average 17 to 60). The runs are [scaled](../experiments/README.md#scaled-runs); times and sizes are
full-size. One setting varies at a time from 16 rows, 64 angles and any depth. Each figure is the mean of two runs, which
are both in the plot. Every slice matched the reference, and no update was repeated.

| Case | Computing, s a worker | Measure | Floor |
|---|---|---|---|
| Live | 2 | Tail | 24.8 s, to return the slices |
| Flats last | 8 | Tail | The same |
| Backlog: two scans at once | 2 x 40 | Finishing time less the 80 s of computing | 6.2 s, to return the last 8 rows of each worker |

![The sweep](../docs/sweep.png)

| Rows a task | 8 | 16 | 32 |
|---|---|---|---|
| Live | 25.1 | 25.2 | 25.5 |
| Flats last | 27.4 | 29.7 | 35.0 |
| Flats last, first look | 3.5 | 5.6 | 11.5 |
| Backlog | 9.6 | 10.3 | 11.2 |
| Backlog at abb0104, before late work was cut into single blocks (one run) | 10.2 | 15.7 | 26.9 |
| Stores' CPU seconds in the live run, as measured | 15.3 | 13.2 | 11.9 |

| Angles a chunk | 8 | 16 | 32 | 64 | 128 | 256 | 512 |
|---|---|---|---|---|---|---|---|
| Live | 25.1 | 25.2 | 25.2 | 25.2 | 25.4 | 25.6 | 25.2 |
| Flats last | 30.9 | 30.3 | 29.6 | 29.7 | 29.5 | 29.4 | 29.2 |
| Backlog | 28.5 | 18.5 | 13.4 | 10.3 | 9.1 | 9.8 | 10.8 |

| Chunks ahead | 0 | 1 | 3 | 16 | Any |
|---|---|---|---|---|---|
| Live | 25.1 | 25.2 | 25.4 | 25.2 | 25.2 |
| Flats last | 35.1 | 34.2 | 33.8 | 31.3 | 29.7 |
| Backlog | 22.6 | 11.6 | 11.4 | 10.2 | 10.3 |

Scaling makes small chunks look worse than they are, since each step's fixed cost is multiplied by four. And `--gups`
hides what sizes do to the engine itself. So it was timed alone, unscaled: seconds in `add` for 32 rows of the Kestrel
scan on four threads, best of three, at a load average of 10.

| Angles a chunk | 8 | 16 | 32 | 64 | 128 | 256 | 512 |
|---|---|---|---|---|---|---|---|
| Tasks of 8 rows | 1.20 | 0.99 | 0.85 | 0.76 | 0.70 | 0.63 | 0.62 |
| Tasks of 16 rows | 0.99 | 0.75 | 0.66 | 0.61 | 0.56 | 0.51 | 0.55 |
| A task of 32 rows | 0.94 | 0.71 | 0.65 | 0.54 | 0.53 | 0.54 | 0.61 |

## What follows for the defaults

- **Rows: a task should take about half a second to compute, at most.** Whenever computing ends after the scan, the link
  stands idle for one task's time: 2, 4 and 8 s in the runs with flats last, whose tails are 2.6, 4.9 and 10.2 s over the
  floor. Smaller tasks gain nothing more, and cost the stores a read for each band of each frame. So take the blocks that
  a worker computes in 0.5 s, at least one, and no more than make a band of 64 KB. For the Kestrel scan that is 16 rows on
  four cores, and 8 on two or under a cap.
- **Angles: a chunk should be about 4 MB, within 32 to 256 angles.** That is 64 angles of 16 rows, or 128 of 8. The
  curves are flat around there. Below it the cost of a step shows, and above it the wait for the first chunk.
- **Depth: limit it by memory alone.** One chunk ahead hides nearly all waiting in a backlog, and three do no better.
  But with flats last every chunk that is not staged is fetched during the tail. So staging must hold a worker's whole
  share of the frames: 397 MB with 64 workers, which the default of 600 MB covers down to 43 workers.

The rules for rows and depth are the defaults. Chunks stay at 64 angles, which is 4 MB for the Kestrel scan's tasks; the
rule in bytes was not adopted.

## Beside other systems

| System | Rows | Angles | Depth | Reason given |
|---|---|---|---|---|
| TomocuPy | 8 | 8 | Two buffers each way, and 32 chunks read ahead | GPU memory |
| HTTomo | Up to 64 on a CPU | All | None | Memory |
| nabu | All that fit | All | | Memory |
| UFO and Concert | All that fit | 8 to 30 | All frames kept in RAM | GPU memory, tuning |
| RECAST3D | The slices in view | 32 | | |
| Trace | An equal share | A window of 32 | | |
| slicefarm | 8 to 16 | 64 to 128 | A worker's whole share | The tail |

Our tasks are as small as TomocuPy's, which also overlaps writing with computing. An equal share, as in Trace, is the 32
rows above, and the worst. Our chunks are two to sixteen times theirs; each of ours is gathered from many stores over a network.

## Wrong guesses

The starting size of 32 rows was wrong: it leaves each of 64 workers one task, so nothing is returned until everything is
computed. After the first sweep, 8 rows looked best everywhere. That was true of the cost then assumed, not of the rows:
at the engine's real speed 16 rows take 0.3 s, and 8 would cost a quarter more computing and twice the reads to save 0.1 s.
