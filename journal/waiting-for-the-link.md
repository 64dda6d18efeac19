# Waiting for the link is not being slow

## Problem

[At full size](where-the-time-goes.md), 363 backups repeated 61% of a half acquisition's updates with no fault, and those of a full turn and a phase scan were the last to end.
No scenario had shown that. Their workers fetched for free, and each got an exactly equal part of the way back.

`tests/coordinator/link_stage.py` has workers of unequal speed that fetch, add, close and return within their windows. The link carries 85% of its stated rate, and each worker's part of it has a random factor that changes about every 2 s.
With the old judge, it repeats 29% of a half acquisition.

## Causes, and what each change gave

These are shares of the adding that were repeated, for two seeds, on 12 or 24 such workers whose speeds differ twofold. Each row adds to the one before.

| Change | A half acquisition, with a deadline of 70 s | Half a turn, on 40% of its link |
|---|---|---|
| None | 29%, 28% | 17%, 2.5% |
| A backup's time on the link counts all that its scan has left to cross. Sums that are done cannot be outrun. Sectors count as progress | Not run apart | 10%, 2.5% |
| Time on a full link counts a quarter, once the worker has got something done in it | 29%, 28% | 0, 0 |
| That also holds when the deadline is at risk | 4.2%, 3.9% | |
| A worker that queues for a full link puts no deadline at risk | 0, 0 | 0, 0 |

**The storm came from the deadline.** A tail of 42 s is near a deadline of 60. So any worker that was unlucky for a few seconds seemed to put it at risk, and then a quarter slower was enough.
With a deadline of 600 s, the old judge repeats at most 4% of the same scan.

A worker that gets nothing done is judged as soon as before, since time is excused only if it ends in progress, or if some of the worker's bytes cross in it. With speeds that differ fourfold, one worker of twelve is still backed up in some runs.

## What failed

- **Doubting a moving worker for as long as the others' slices fill the link.** Verdicts then came in the scan's last seconds, from a slowness that was remembered from before.
- **The real nodes in the simulator**, with 16 workers and 100 MB of frames. Its link is one fair queue, so it repeated only 2.7% of a half acquisition, and took minutes.

## At full size

These are single runs, with the release's other changes too. The machines' speeds differed by a factor of 2.6 to 5.7, and not of two.

| | Backups; updates repeated: before | After |
|---|---|---|
| Half a turn | 1 to 3; 0.1 to 0.6% | 0; 0, and in another run 17; **2.8%** |
| A full turn | 57; 5% | 8; 1.2% |
| Four interlaced passes | 10; 2% | 0; 0 |
| Phase retrieval | 33; 16% | 35; **9.6%** |
| A half acquisition | 363; 61% | 217; **35%** |

**The half acquisition is not cured.** Its sums began again when its centre was found, 7.6 s before the end, which is part of that 35%. By the bytes that were fetched again, backups repeated about a sixth of it.
They began while the workers were catching up and the link had room, and went on while it was full. Two causes are likely, and neither has been tested:

- The judge takes only a last part to be left of each slice, once a scan has any early parts. Here most of every slice was left, so the link's time seemed about a quarter of what it was. Workers should report what is really unsent.
- A verdict stands once any of its rows is backed up, so the rest are dealt out even after the link has filled.

## What the logs then showed

**The half acquisition's link was full for all of its 20 s**, with 9.3 MB a slice where its pixels take 6.7. Backups were a small part of that.

| Cause | Change |
|---|---|
| Pixels were taken to be two thirds of a slice's sectors. Here they are half, so rows with little sent early went on as sectors | A worker goes by the size of its last slice that went as pixels |
| Whenever no slice waited, the next four went as 13 MB of sectors each, to spare their packing | Only if the further bytes fit the window |
| Early sectors went to the rows furthest behind, so all had a few and none gained | The same rows are kept up to date first |

On a 64th those three took the tail from 18.2 s to 16.6, in one run each on busy cores.

The first guess above was wrong. The judge's share of a slice was too small, but its slice was three times too large, so it had 5.6 MB. Workers now report what their slices really take all the same.
Its estimates were biased in two other ways. A worker never counted as quicker than `Speed` says, which is 2.5 to 9 times too slow for closing. And the wait for a bundle's corrections counted as the time of one slice.
So a worker that is closing is now judged only by its own record, and may be about to return a whole bundle.

The stage got bundles, and 16 workers, of which every sixth slows down just before the last frame. These are an ordinary scan's tail and the share of its adding that was repeated:

| They slow down | Before | After |
|---|---|---|
| Twofold | 2.2 s, 4.0% | 2.2 s, 1.9% |
| Threefold | 3.1 s, 8.7% | 3.1 s, 6.8% |
| Fivefold | 4.0 s, 14.2% | 4.0 s, 12.9% |
| Tenfold | 5.0 s, 17.9% | 5.0 s, 17.9% |

**That spares work and no time.** In the three ordinary scans at full size that had backups, the workers that they stood in for ran at a third of the usual speed, and ended within 0.1 s of their backups.
So the backups were not what made those tails long. The stage did not show the 50 backups of the golden scan at full size, before or after.
