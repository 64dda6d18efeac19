# Granting the link before bytes move

## Problem

In 0.5.0 every worker sent and fetched whatever it had. The queues on the link then grew to seconds, heartbeats waited in them, leases
expired, and their rows were fetched again. Three controllers tried to keep order: the leader's holds on later scans, each worker's own limit on slices under
way, and the passing of scans. None knew of the others.

## Options

| Option | Verdict |
|---|---|
| Order on each worker alone | [It gives no order overall](scheduling.md) unless every scan is on every worker, which [teams](teams.md) end |
| The leader grants each transfer | Not built. It adds a round trip to each transfer, and makes the leader's load grow with the bytes |
| A window of bytes under way, for each scan and worker, in each report's answer | **Chosen.** It is one number each way, worked out once a tick. It replaced all three controllers |

The budget is 0.6 s of the link's rate, handed out in the queue's order by what workers report to be waiting. What is left on the way back
goes to [early layers](layers.md). Windows and teams went in together, so their gains were not measured apart.

## When to cut a layer

A row cut late has a small last layer, but a row that is never cut goes whole. So a worker cuts each row as late as lets all its rows cross at
85% of its window's rate, ending 0.6 s before the last frame. In the first runs at full size only 60% of rows were cut, for the first two
reasons below.

## Wrong guesses

- **A worker that waits for frames looked starved by the link.** The gauge believed the detector's rate to be the link's, and fell from 1,000
  to 530 MB/s. It now falls only while enough workers have more than 2.5 s of their share waiting.
- **A store gave a worker's body its turn before reading it.** Waiting for the link then counted as a busy store, which stops early layers. The windows already
  order those bodies, so they are now read first.
- Slow PUTs looked like the disk's fault. They were polling for a name's lock.

## The stores' capacity

0.5.0 took a store's limit to be the work that it did while it was last busy, and counted neither bands nor readers. Readers beside a slow scan then set that
limit to almost nothing, and admission refused everything. Now a cost in CPU time is given to each frame, band and byte, and the stores' speed is that work over the CPU time that they really used.
A second gauge holds the share of their cores that they get, and falls only while requests queue. Nothing probes it, so a low reading doubles every 30 s unless it recurs.

## Early parts in the queue's order

The spare way back was first split evenly among all scans in sectors. That broke the fifth promise: behind 3 MB/s, a scan's tail was 1.1 s alone, 3.0 with one later scan, and 5.2 with five.

| Change | Result, in single runs on a busy machine |
|---|---|
| Workers report their unsaved sectors, and each scan gets what the earlier ones leave. A scan also keeps from later scans' slices what it needs to be done four times over by its end | 1.7 s with five. With 19 a tail still grew by up to 2.2 s |
| Every later scan with nothing to report had the whole window. They now share it, and a scan in its last 1.5 s leaves none | With 18 it grew by 1.3 and 1.7 s. The later scans' frames had made the stores busy, which shut all early windows |
| Busy stores still take what is due of the first scan's sectors | Not timed |

The leader could estimate the need from the scan's mean rate, with no report. But sectors come in bursts, and with several passes only at the end.

## Keeping a team together on the way back

With four interlaced passes at full size, workers had stored their slices between 2.4 and 8.8 s after they heard of the last frame, and the median one after 6.1 s. All had the same window, whatever they had left.
Where returning takes over three windows, each now gets from a third to three times the usual one, in proportion to what it has left. That has only a test of the grants.
It cannot reach the target of 6 s, since the median worker was later than that.

## A lane for tiny scans

A scan passed a large one only if that had all its frames when the small one was declared. One that was declared a moment earlier waited for the whole tail, and got no window while the large one's sectors or margins filled the link.
These are the worst tails of five scans of 4 x 1,024 x 300, which end around the large one's last frame, on the twelve workers of `tests/coordinator/link_stage.py`. Alone, each takes 0.1 s.

| Beside | Before, s | Let through, s | The large one's tail: before; after |
|---|---|---|---|
| Half a turn | 1.8 | 0.1 | 2.1; 2.1 |
| Phase retrieval | 16.2 | 0.1 | 10.5; 10.6 |
| A half acquisition | 50.4 | 0.2 | 50.7; 50.6 |

Moving the tiny scan ahead at once would be simpler, but a scan that is sending is promised its place. So it gets half a window on top of the others', and passes only once they have all their frames. With a tenth, it took 0.7 s beside sectors that filled the link.
Its whole work is charged to them when it is accepted, so a stream of tiny scans costs each at most 0.5 s. That is kept only in memory, and after a takeover such a scan waits its turn.
