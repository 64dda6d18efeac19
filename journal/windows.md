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
