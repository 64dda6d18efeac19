# A rush on slow disks delayed earlier scans

**Since fixed by [order within the window](../../store-gate.md#order-within-the-window).** The manual of 0.7.0 admitted it, and `python -m checker overload --scarce disk` shows it on a busy machine: earlier scans ended up to 3.05 s later, against 2.

**Cause.** Their frames never waited at the gate. But later scans kept the window full, so each frame took 0.25 to 0.4 s. With 8 connections, a detector then sends at most 32 frames a second, and these needed 38.

## A fix that was undone

A scan *slips* while its frames are 0.15 to 3 s late and it has kept two thirds of its declared rate. For a second after such a frame, later scans that have had to wait fill only 0.4 of the window.
Nothing changes unless there is a queue, and a scan that is far behind holds up nobody.

| Delay of earlier scans | With a rush of 15 s, two runs side by side | The whole check, one run |
|---|---|---|
| Before | 1.69 and 1.82 s | 3.05 s, on a busier machine |
| Later scans yield | 1.13 and 1.65 s | |
| And the earlier scan's slices keep their quarter meanwhile | | 1.01 s |

In these runs, a refused scan of the check's batch of nine was offered again. The first version shut out the earlier scan's own slices, since they got their quarter only when frames filled three.

**Why it was undone.** A model that tested the stores from outside found that it did more harm than the bug. Syncs took 0.2 s, and a tiny scan paused once for 0.6 s.
A later scan's frames were then saved up to 17 s late, against 0.6 s without the fix, on a store that was nearly idle. That had two causes:

- Lateness counted from the first frame, so a detector that had paused once slipped for the rest of its scan.
- The window is set to the throughput times the target. If only 0.4 of it is filled and service takes over 0.4 of the target, it shrinks in every round, down to its floor.

| Weighed, and not built | Why not |
|---|---|
| Slip only while the lateness grows | A detector that is a little slow would still shrink the window |
| Hold the window still meanwhile | Where delay and not throughput is the limit, later scans would still get under their rate |

**Cost of undoing it.** The delays are again those of the first row. One run of the check on three cores had 2.22 s, and kept every other promise. The script of the paused detector has a worst lag of 0.65 s.

## A shorter target, which was undone too

For a second after a frame has passed later scans' frames, the window aims at 0.15 s, and not 0.25. It does so only on a store that is not strained, and whose path takes under 0.04 s when empty.
So it needs no guess about the detector, and slow syncs leave the window as it was. Each figure is the delay of earlier scans in one run, on three to six cores of a machine with a load of 110 to 170.

| | The whole check | With a rush of 12 s |
|---|---|---|
| 0.7.0 | 2.13 s | |
| Before | 1.99 s | 1.71 and 2.17 s |
| 0.15 s always | | 0.98 and 1.17 s |
| With the path judged by its median time while nothing passes | | 1.71, 1.95 and 2.02 s |
| **With the path judged at the smallest window** | 1.09 and 1.17 s | 1.27, 1.38, 1.41 and 2.08 s, beside tests |

The median failed because a rush fills the window for seconds before anything waits, so the path looked slow.

**Cost.** The rush had 260 to 268 frames a second saved, against 267 and 268. But more of the later scans' requests were given up and sent again: 1,500 and 1,750 of about 50,000, against 640.
With syncs of 15 ms, a later scan lagged by 1.2 s against 0.9, side by side. An earlier run of that had 8 s, with two more clusters on its cores and nothing to compare it with.
`overload --scarce memory` kept every promise with and without it, side by side. One run with it, on a busier machine, refused work that fits for lack of `stores`.

**Why it was undone.** A model testing the change from outside slowed the syncs of three stores to 130 to 190 ms, under three detectors at their rates (`later_scan_lag`).
The path still counted as quick, so the window shrank to its floor. The third scan lagged by 9 to 18 s, against 2 to 3 s, which is more than a detector holds.

**Tests.** `test_a_rush_onto_slow_disks_delays_no_earlier_scan` was expected to fail. `test_an_earlier_detector_that_paused_once_takes_no_room_from_a_later_scan` fails with the undone fix, whose own two tests went with it.

## Three scans abreast

Up to three scans still share a slow disk evenly. A fourth attempt let the second begin a third of a queueing time later, and the third two thirds. These are their lags after 20 s with eight connections each, on a made-up clock.

| | As it is | With that |
|---|---|---|
| The disk's bandwidth is short | 4.8, 4.8, 4.8 s | 0.2, 4.1, 10.2 s |
| Syncs take 30 ms, with bandwidth to spare | 0.1, 0.1, 0.1 s | 0.1, 5.3, 6.3 s |

The gate cannot tell the wait for a shared sync from a queue. So this made scans late that are now in time, and was not kept.
