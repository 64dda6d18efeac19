# Giving a scan only the stores that it needs

## The problem

Every scan was spread over every store. So each band of rows was fetched from all of them, in small pieces, and each audit asked them all.
In 0.8.0, one small volume cost 4 stores 0.2 s of CPU, and 64 stores 3.7 s.

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| Fixed pairs in the configuration | No. A store that fails or fills takes its partner out of use, and every join needs new pairs |
| A scan's stores in its header | No. Each fault would need a write to the ledger, and the records already say where every copy is |
| **The leader draws a scan's pairs from its id, weighted by free space, and they are only a preference** | Chosen |

Any store still takes any frame. So a sender with an old list loses speed and never data, and a new leader has nothing to recover.
A declaration is answered with at least four stores, since a sender must get past a dead pair without asking again.
The Python client sends a run of frames to one pair before it turns to the next, [as long as that pair is quick](slow-stores.md). Workers return slices to the scan's pairs, and a routine audit asks only the stores that were written to.

With four stores or fewer, a scan uses all in turn, as before. Its list would name them all anyway.

## Measured

`python -m benchmarks.placement` sends scans of 64 x 256 x 300, and takes the idle cluster's CPU off. These are core-seconds a scan, in three runs in turn on three cores of a busy machine.

| | 4 stores | 64 stores, with third copies |
|---|---|---|
| Stores | 0.36, 0.52, 0.37 | 0.50, 0.42, 1.13 |
| Leader | 0.06, 0.09, 0.06 | 0.17, 0.14, 0.14 |
| Ledger | 0.05, 0.07, 0.06 | 0.06, 0.06, 0.07 |

So the stores' median grows 1.4 times where it grew 18 times, and the third copy is part of that. The 64 idle stores use a whole core, several times the scans' own cost, so their figures are noisy.
The leader's cost still grows. A third copy takes two more audits and a new manifest.
