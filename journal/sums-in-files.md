# Sums in files

## The problem

If a scan's sums were ten times the workers' memory, only 9% of the adding was done by its last frame. The target is 90%, and with four times the memory, a tail within 2 s of that of a scan that fits.

## Options

I expected [sectors](sectors.md) to solve this, since they free their cells early. They do not free enough. These are the open tiles of a plain scan, as shares of a whole grid:

| Columns | 8 sectors | 16 | 32 | 64 |
|---|---|---|---|---|
| 1,024 | 0.27 | 0.22 | 0.18 | 0.18 |
| 2,048 | 0.20 | 0.14 | 0.11 | 0.09 |
| 8,192 | 0.14 | 0.08 | 0.05 | 0.04 |

The coded sectors take another 0.26, since the worker needs them for the digest. The samples that a late centre needs take as much again.

| Option | Verdict |
|---|---|
| Plan with the true size of sums in sectors | About twice the rows, and none more for an ordinary scan. Any row may still need a whole grid for the exact pass |
| Forget saved sectors, and read them back from the stores | Not built. It stops short of ten times, and 6 MB for each Kestrel row would add 12 s of the link to the tail |
| Keep sums and sectors in mapped files on the worker's disk | **Chosen.** The engine, previews and the exact pass need no change, and no byte crosses the link twice |

After each step the worker drops those pages from its own memory. The system writes them out only if it needs the room. Admission still plans as if there were no disk, since nobody measures its speed.

## Figures

These are single runs of 128 Kestrel rows on two workers of two cores, on a busy machine. The plain scan ran at 200 frames a second, and the others at 100.

| Scan | Sums over memory | Adding ends, s | Tail, s | MB fetched | Workers' core-seconds | A worker's MB |
|---|---|---|---|---|---|---|
| Plain | It fits | 0.1 | 1.2 | 1,005 | 21 | 1,049 |
| | 10 | 0.2 | 1.3 | 1,005 | 30 | 311 |
| Ordinary | It fits | 0.7 | 2.6 | 1,033 | 23 | 1,489 |
| | 4 | 0.6 | 2.6 | 1,033 | 35 | 1,390 |
| | 10 | 0.5 | 2.5 | 1,033 | 36 | 1,281 |
| Margins of 20 rows | It fits | 0.1 | 1.0 | 1,321 | 24 | 1,141 |
| | 10 | 0.5 | 1.6 | 1,321 | 39 | 523 |

An ordinary scan's worker is large because of kept frames and each core's scratch space. Twice the rows added 2.1 MB for each, as planned.

## At four times the memory, for the release

The layout is the same, at 100 frames a second, with all nodes on five cores of a machine at a load of 60 to 80. One pass over the frames is 1,005 MB.

| Scan | Tails if it fits, s | At four times, s | MB fetched at four times |
|---|---|---|---|
| Plain, in turn | 3.5, 2.6, 2.6 | 5.9, 2.2, 2.7 | 1,015, 1,005, 1,005 |
| Ordinary | 3.7 | 3.5 | 1,014 |
| Margins of 20 rows, at 3.5 times | | 2.6 | 1,321 |
| Ordinary with those margins, at 4.7 times | 7.6 | **15.7** | 1,959 |

The last one misses the aim of 2 s more. Its margins take 229 MB of the worker's 450, and each row keeps 6 MB in memory, so only 37 of 64 rows are summed during the scan.
By those sizes, four times takes workers with about 1 GB for sums. That was not run.

## Lending stays

Scans were to stop lending memory to each other once sums were small. They are not: a Kestrel row is planned at 24 to 29 MB, since any row may need the exact pass, and not every worker has a disk.
With lending switched off in the scheduler alone, 9 of 28 simulated scenarios about memory failed. In one, a short scan's tail was 43 s against a deadline of 25.
Some fail only because admission counts on lending, and would become refusals. But two show an earlier scan that waits for a later one's memory, which the fifth promise forbids.

## What is left

- The machine had memory to spare, so the files stayed in its cache. No run made a disk write and read them back, and none had a container's limit.
- Ring removal with margins needs scratch space for all lines at once. Such a scan of 2,048 columns reaches only four times the memory.
