# Slow stores, windows that did not bind, and a second cut

## Problem

With 0.6.0 the Kestrel tail was 6 to 7 s, a series of scans had readers waiting up to 8 s, and four beamlines had tails over 10 s
while the link was half empty. We guessed that the stores' CPU as a whole was the limit.

Timing every transfer on the full-size cluster showed something else. The usual store had time to spare. A few slow machines
collected queues, and since every worker needs every store, their queues set everybody's pace:

- A transfer that was stuck at a slow store got its second attempt only after 4.1 s, since it was compared with transfers of all sizes.
- A frame kept its turn at the store until the ledger had committed it, so a slow commit stopped the intake.
- Early layers and frames went to slow stores as often as to fast ones, since no one sender had enough samples to tell.

## Options

These are **single runs** on shared virtual machines, where equal runs differ by a second and sometimes by three. Only those marked
"in turn" are comparisons. The rest show the order in which we changed things.

| Change, each on top of the last | Kestrel tail, s | Four beamlines on 128 workers, worst tail | A series: tails; reads at p50 and p99 |
|---|---|---|---|
| 0.6.0 | 5.95 | 13.4 | 6.4, 6.5; 2.5 and 7.3 |
| The leader names crowded stores; a turn ends before the commit; second attempts go by like sizes; previews travel packed | 5.2 | 8.3 | 8.1, 5.6; 0.43 and 1.6 |
| A turn that is passed is lost; waits for early layers do not count as a busy store; fewer messages for the leader | 5.2, 4.9, 5.5, 5.9 | 7.2 | |

| Question | Figures, s | Chosen |
|---|---|---|
| A window of 0.35 s of the link, or 0.6 s, in turn | 5.2, 5.4 against 6.4, 6.6 | 0.35 |
| Windows in proportion to what each worker has left | No difference that we could see | Dropped |
| Chunks of 16 MB | No gain | Dropped |
| Plan the early cuts for 0.68 of the measured pace, or for 0.8 | 5.3, 5.1 against 5.6, 5.8 | 0.68 |
| A second early layer for half the rows, for all, or for none | 6.1, 5.0; 4.9; 5.1, 5.6 | None |
| The second layer as it is in `experiments/`, in turn with none | 5.7, 5.3 against 5.3, 5.1 | None |

The second cut also cost 170 core-seconds and 1.3 GB on the link.

## What went wrong on the way

- **Smaller windows made smaller chunks.** A closed window cut a fetch to one or two bands for each request, which raised the stores' load
  just when it was high. A chunk now has at least four bands for each store.
- **The return window did not bind on 256 workers.** The budget was divided among the workers that had slices waiting. The first few to finish
  their sums got all of it, the rest heard the same window, and a team of 86 had 1.7 GB under way. Dividing by the whole team took the worst tail from
  11.9 and 14.8 s to 7.4, and with a killed leader from 18.0 and 16.7 s to 7.5.
- **Workers of one core ran out of readied memory**, which made them look slow and caused 125 backups in one scan. The reserve went from 500 to 600 MB a core.
- **Our own tracing skewed the runs.** The tracing module loaded numpy before the command could limit its threads, and their spinning cost the workers
  270 core-seconds a scan. We found that late. The second cut's figures were taken that way, so its loss is not certain.
- **Previews were outside every budget.** A separate client with eager readers, behind a link of 15 MB/s, made over half of its scans miss a deadline of 20 s, by up to 29 s.
  Previews now share a token bucket, and in one run 1 scan of 29 was late, by 1.4 s. With no readers, 4 of 29 had been, so a cause remains. We did not try putting them in the return windows, where a preview would wait behind all slices of earlier scans.

## What is left

In the last comparison, in turn with 0.6.0, the Kestrel tails were 8.2, 5.2 and 7.2 s against 7.0, 5.9 and 7.5. One machine finished 2 to 3 s after all others in two of ours,
and also last in one run each of 0.5.0 and 0.6.0. It got no backup. That takes a worker that is three times slower than expected, so the next thing to try is a backup
by the forecast end of a worker's returns. The 5.1 to 5.3 s of the runs above is what we get when no machine is slow.

With workers capped at 1 GUPS, four beamlines were done in 81.3, 80.8 and 91.0 s, against an ideal of 67.1. We have not found what differed in the last.
The leader still uses 0.4 of a core on 256 workers, and acknowledgements take over a second at p99. [The earlier figures](earlier-figures.md#four-beamlines-on-256-workers) have every run.
