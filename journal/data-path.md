# Where the CPU goes at 839 MB/s

*Later:* `up` no longer sets a task's rows ([scheduling](scheduling.md)), and frames no longer use Blosc ([frame-codec](frame-codec.md)).

One machine missed its 8 s tail, with up to 70% of all CPU time in the kernel. There were two separate causes.

## Fresh pages

`perf record -e cpu-clock -g` on every node put 59% of the samples during the scan, and 50% in the tail, in two kernel
functions that clear a new page. Unmapping and socket copies were a few percent at most.

| Whose pages | During the scan | In the tail |
|---|---|---|
| Running sums (24 GB) and other large arrays | 30% | 4% |
| Files in tmpfs | 20% | 33% |
| Buffers that are filled by a copy | 8% | 12% |

Clearing is not slow in itself. This guest reports free pages to its host after 2 s, and the host must supply them again
at the next touch. A gigabyte of huge pages took 0.03 s when just freed, and up to 0.34 s eight seconds later. Only the
last row is ours to avoid, so workers now keep freed buffers as stores do. The first scan on a freshly started machine
is still the slowest.

## Thin bands

On a quiet machine 16-row tasks left the workers starved for 78% of the time, and eight stores used 330 core-seconds.
A store makes five system calls for each band of each frame, and gives up the GIL for each. That this is what costs so much
is likely and not shown: alone a band takes 27 microseconds, and the quiet machine was not profiled.

| Option | Measured | Kept? |
|---|---|---|
| 2 workers of 16 cores and 3 stores, the earlier default of `up` | Admission refused the scan, at a load of 44 | No |
| 8 workers and 8 stores, freed buffers kept, 16 rows a task | Quiet: tails of 36.6, 35.2 and 35.7 s | The workers |
| The same with 64 rows | Quiet: 24.3, 9.4 and 11.0 s | Yes, in `up` with 24 or more worker cores and no cap |
| 64 rows and 16 stores | Quiet: 10.9, 7.3 and 7.1 s | Yes |
| Wider tasks on every cluster | Not tried: small tasks [keep a slow link busy](task-and-chunk-sizes.md) | No |
| Build a slice's `.npy` with one copy outside the GIL | Packing 41 ms to 20 ms | Yes |
| LZ4 level 1, not 9 | 3.9 ms against 4.6 ms a frame, for 3% more bytes on the link | No |
| Byte shuffle, not bit shuffle | 6.9 ms, and 17% more bytes | No |
| One thread for bands and one for packing, not 32 | Overloaded stores used 54 core-seconds against 64 | No: one thread would serialise a cold disk |

Native calls that [gather a request's bands](serving-bands.md) and [pack a whole frame](frame-codec.md) came later.

## Wrong guesses

A busy machine was taken for the harder case. On one, 32 rows gave a tail of 3.3 s and 16 rows 9.3 s, and the stores used
110 core-seconds in both, so the width seemed not to matter to them. The quiet machine needed three times that CPU, for a
reason that was not found. Neither run separates the gain from kept buffers, which an earlier trial did not see.

## Before and after, at 839 MB/s

[The one-machine benchmark](earlier-figures.md#839-mbs-on-one-machine) had tails of 19.3, 16.8 and 17.2 s at commit 59bf8d9, before this work, and
6.9, 7.0 and 6.6 s after it, in turn. The stores' core-seconds fell from 330 or more to about 195.
The figures on that page are from commit 43a4f05.
