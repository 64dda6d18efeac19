# Computing frames before their records

## The problem

[At full size](where-the-time-goes.md), the last frames were saved and known 0.8 to 1.5 s after they were due, and workers idled meanwhile. A frame's body took 70 ms in the mean, its copies 100 and its record 110, and the slowest of the last hundred set the time.
Only the body is needed to compute.

## Options

| Option | Finding |
|---|---|
| Each worker keeps a request standing at each store, which answers as frames arrive | An unsafe prototype took the first look from 0.89 to 0.57 s with slow stores. It needs workers x stores open requests, and up to a call from each worker for each frame: 100,000 a second with 1,000 workers. It also needs windows, hedges and a way to choose a holder of its own. Not built |
| **Stores report checked frames to the leader, whose orders list them** | One more hop, and no new path for bytes: fetches keep their chunks, windows and hedges. Chosen |
| The leader holds results back until the records come | It could no longer blame a worker for other inputs, and centres and checks would each need the same. A worker's one call for results would wait too |
| **Workers hold back what they tell** | One hop more, and only if a record is later than the whole closing. The leader's checks stay as they were. Chosen |
| Pending frames throughout a scan | Nothing is gained before the last second, and a frame that loses makes all workers begin again |

A centre passes through the leader, and would have waited for its frames' records and then for its own. So it is pending too.

## What it gains

A 64th of the scan, with 1,000 angles, two workers and three stores, ran on four busy cores. Sleeps gave the stores their mean times at full size, with a log-normal spread. Other changes to the engine landed between the two columns, so the later steps are left out.

| Seconds after the last frame was due, on the last worker | Before | With pending frames |
|---|---|---|
| All frames heard of | 0.32, 0.29, 0.32 | 0.05, 0.04 |
| Fetched | 0.34, 0.32, 0.33 | 0.06, 0.11 |

A slice is still published only after the slowest record. In the simulator, where closing a tiny slice takes no time, the tail therefore did not move. The closing and the records now overlap, and the longer one counts.

## What it costs

- Near a scan's end, the leader wakes its workers up to two more times: once the frames are saved, and once the centre is.
- A frame that loses there costs every worker its sums. That takes two senders of one acquisition with other pixels for a slot, at once.
- A series' frames are pending only if its volumes are over 3 s apart, and it has its centre. In a quicker one that would be every frame, and the leader would hear of each twice. What this gains a series was not timed.

`tests/system/test_pending_frames.py` has rivals in pixels, angle and acquisition under faults, and takes out each of the three guards in turn.

## What it broke

A job's weight for the report was sent ahead whether its frames were pending or not, and the leader keeps the first. So the move in a report could come from frames that lost, though slices and centre were right.
That message and pending frames were written at the same time. One model found it by reading, and another from outside. The test that compared reports had a single rival frame, and missed it. Another now requires that no check at all is told meanwhile.
