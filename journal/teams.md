# The fewest workers for each scan

## Problem

0.5.0 spread every large scan over every worker. Each worker on a scan asks the stores for a band of every frame and sends the
leader reports, so both loads grew as workers times scans. With four beamlines on 256 workers the leader stopped answering, in three
runs of three. [On one machine](local-collapse.md) it does so too. A cap of 48 workers a scan ended that, which showed the cause.

## Options

| Option | Figures | Verdict |
|---|---|---|
| Every worker | Never done | |
| A fixed cap of 48 | Done in 56 s at full size. Locally 50.8 s, with a worst tail of 7.5 s | A scan that lacks cores needs every worker |
| The fewest whose planned tail is within 3% and 0.1 s of the best | At full size, done in 49.4 and 49.6 s with worst tails of 7.8 and 7.9 s. Locally 49.7 s and 4.6 s | The plan's tail falls ever more slowly, so a much smaller scan still got 87 workers |
| The count with the least planned tail plus 40 ms a worker | The beamlines' teams go from 98, 87, 86, 44 and 38 to 85, 38, 86, 33 and 25 | **Chosen.** It prices what a worker costs the others. At 12 ms the worst tail was [twice as long](full-size-0.6.md#the-last-set), in one run each |

One function, `fewest_shares`, now serves scheduling, admission and phase retrieval, whose margins make each further share dearer on
the link. It replaced three separate rules for the heights of tasks. The plan allows twice the expected time for adding and four times for
finishing, since machines of one kind differ twofold.

Rows are then shared by water-filling: bisect for the time at which the team would finish together. A worker gets only what it can do by
the last frame and 1.5 s more, so a backlog stays on paper and is shared afresh on every tick.

## What each later change gained

| Change | Where it showed | Gain |
|---|---|---|
| Lease to a worker that would otherwise idle, even if its share is full | The simulated shift, seed 11 at 60%. Cores idled while a scan with closing flats held their time until its end | Most behind the ideal from 5.0 to 3.0 s, and the lost share from 6.3 to 2.8% |
| Shrink only the last scan's tasks as it runs out | Four compute-bound beamlines lost 22% at full size, while the stores served ever thinner bands | None in simulation, which has no stores |
| Reuse forecasts for longer when the queue is long | A hundred idle scans made each opening forecast them all | Not measured apart |

## What it cost

**A short scan no longer passes a long one on a worker.** In 0.5.0 it did if the long one could still catch up, which needed a second order
beside the queue's. In the test that shows it, the short scan's tail went from 0.3 to 1.0 s. With teams, unlike scans seldom share a worker
unless cores are short, so one order for everything was worth more.

A dead worker's rows go to 8 others and not 32, since the same price applies.

The aim of 1,000 fewer lines in scheduling, admission and the gate was missed. Leases, admission, measuring and the gate had 2,101 lines and have about 2,150:
what was deleted went to windows, layers and the stores' costs.

## Wrong guesses

- A scan counted as having closing flats once its flats were 0.3 s out of order. On real machines the first flats wait longer than that for
  their handshakes, so ordinary scans were cut into tasks of 8 rows. Workers' CPU rose from 577 to 710 core-seconds. The allowance is now 2 s.
- Rows were shared as if only the link limited the return. Where finishing slices is the limit, the slowest machine set the tail.

## Steps of four rows

Live scans in sectors were dealt in whole bundles of 16, and [ten of the twelve last workers](where-the-time-goes.md) had 48 rows on two cores. At full size, workers with 16, 32 and 48 rows closed them in 0.55, 0.95 and 1.45 s.
Among those with 32, that time fell with the speed that they reported, by a power of 0.3 to 0.9. So the speed of adding stands in for that of closing, which a worker could measure only at a scan's end.

Shares are now in proportion to that speed, in steps of four rows for each core. A two-core worker closes 36 rows no sooner than 40, so plain steps of four would gain nothing more.
For 64 two-core workers that differ twofold, the busiest one now has under 1.14 times the even time, on paper. With whole bundles it had 48 rows, and so two bundles on one core.
