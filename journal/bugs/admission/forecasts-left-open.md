# Two forecasts that were left as they are

## A scan that fits only if its frames come in order

A model testing overload from outside wrote `slow_worker_never_backed_up`. Its scan has 31 s of computing, 48 s of frames and a deadline of 15 s, and is refused.
The scan in `frame_resent_last` is declared in the same way, has less work, and must be refused: its first frame comes last, and frames are added in order.
So no rule of admission passes both scripts.

The refusal hid whether a slow worker is relieved. With 420 projections at 20 a second and a deadline of 30 s, the scan is accepted. One worker then ran a quarter of the time, and would have ended about 40 s after the last frame.
It was backed up, and the tail was 8.7 s, in one run.

**The script is replaced.** Both scans are declared alike but for their sizes, and a declaration has no word on the order of frames. With its first frame last, either scan takes over 15 s, as
`test_a_scan_that_one_resent_frame_would_make_late_is_refused` shows. A sender may resend any frame at any time, so accepting them would break `deadline_met`.
Nor does `fitting_work_accepted` cover them: with a worker lost they are 35 and 46 s of work. That holds for this engine. One with sums in any order would change every slice's bytes, and was not tried.

**An attempt.** Admission was made to trust that frames come in order. `frame_resent_last` was then accepted, and had a tail of 23.9 s against 15. And the script's scan was *still* refused.
Each worker has 13 of its rows, which are 30.7 s of adding. If one is lost at the last frame, the other two need over 15 s for those. A scan must be in time after such a loss, so even sums in any order could not get it accepted.

`tests/system/test_slow_worker.py` has the script's cluster, deadline, pauses and control, with 300 projections at 30 a second in place of 720 at 15. Its tail was 10.2 s in both cases.
With the old bug put back, so that only a worker three times slower is relieved, it failed with 19.8 s. So does its twin on the stage, in `tests/coordinator/test_judge.py`.

## A fast series on shared cores

One had a tail of 6.2 s against 6, [before its sender was counted](../../admitting-series-and-small-scans.md). It did not show again in these single runs of `benchmarks.series`, on four cores of a busy machine, with a deadline of 6 s.
Each stride was the one that a refusal advised, or less.

| Frames | Seconds | Stride | Worst tail, s |
|---|---|---|---|
| 48 x 1,000 at 1 kHz | 20 | 1,009 | 1.6 |
| The same | 20 | 824 | 0.6 |
| The same | 50 | 1,035 | 1.5 |
| 64 x 128 at 2 kHz | 20 | 109 | 2.4 |

The margin of 1.5 still rests on few layouts, so `test_a_fast_series_on_four_shared_cores_keeps_up_at_the_least_stride_that_is_accepted` may fail.

## A rush on crowded cores

With 14 nodes and the checker on four cores, a rush at four times the usual pace got refusals in up to 3.0 s, and delayed an earlier scan by 4.2 s. Every deadline was kept.
At the usual pace, with two clusters on five cores, those were 0.4 and 0.35 s. With three such clusters on the four cores, one refusal took 104 s, and the run was stopped.
[One cause is fixed](refusals-wait-behind-readers.md). `test_a_fourfold_rush_onto_fourteen_nodes_on_four_cores_is_refused_quickly_and_delays_nobody` is expected to fail.

## The checks on shared cores

All of these ran on five cores of a busy machine: two `overload` runs at a time, or three scripts.

| Check | Outcome |
|---|---|
| `overload`, on 88022a29 | All five resources passed |
| The same on d708ef08, beside a full CI | `compute`, `disk` and `stores` passed. `link` had a refusal of 1.3 s. `memory` refused for `stores` with 25.5 s of work |
| `link` beside `memory`, on 88b422f1 | Both refused for `stores` with under 20 s of work, and `memory` delayed a scan by 2.25 s |
| `second_pass_misses_the_deadline` | 45.1 and 45.35 s against 45. Alone it took 42.9 s |
| `campaign`, seeds 20, 21 and 28, one at a time beside a full CI | 20 and 28 broke `readable_with_one_down`, which asks for processors to spare. No fix was tried |

Crowding is the likely cause. `link` and `memory` did not run alone on the later commits, so a new bug is not ruled out.
