# How a worker uses its cores

## The problem

A real worker took 238 ms for a Kestrel slice in sectors, which the engine alone makes in about 90. The target is 110.
These profiles are of one worker with five cores and 128 rows, by `perf` and `py-spy`, with AVX-512. The machine had a load of 26 to 70, so shares say more than times.

| Where it went | Share | Change | Share after |
|---|---|---|---|
| Waking and waiting, as a team of cores met several times for each 16 frames | 10% | Each core sums its own 16 rows, and unpacks them itself | 8 to 10%, now for the interpreter's lock. The tail fell from 4.1 to 1.5 s, with the next row |
| Packing pixels, since a quick link gave no early window | 6% or more | Sectors are sent if pixels would take the link 0.25 s, and not 1 s | 0 |
| Page faults in scratch arrays. One mapping shrank for a small array, and grew for the next large one | 15% | Scratch mappings only grow, and a thread gets its own again | Under 1% |
| Skipping other cores' rows in a packed band, at one miss of the cache each | 2.8% | Sixteen bands are walked by turns | 0.7% |
| A heap that grew by 1.4 GB while 128 slices were closed | 2% | glibc's `aligned_alloc` never fits a block where one of that size was freed. Workspaces now use `malloc` | 3.7 GB became 2.3 |
| Every core built the same plan and schedules, in 17,000 calls to numpy. All else for 16 ordinary rows takes 12,000 | Not timed | One builds, and the others wait | |
| Forty tasks woke at each piece of news | Not timed | One loop starts every stage's steps | |

A cluster's first scan then took 171 ms a slice there. [Performance](../docs/performance.md#a-quarter-scan-on-one-machine) has the figures from a quiet machine.

Jobs with margins, the exact pass, and jobs too short to give every core 16 rows still use the team.

## What failed

- **Huge pages for the heap.** A later scan had no page faults, but the first took 30 core-seconds in place of 22. This virtual machine seems to hand free huge pages back to its host. The code is in `experiments/huge_heap.patch`.
- **Large workers.** I guessed that threads would scale once each had its own rows. With six cores each, workers on an ordinary Kestrel scan were adding for 87% of their time, but on a CPU for 45%.
  The likely cause is the interpreter's lock. That run came before the tables were shared, and was not repeated.

## What is left

**The target is missed.** This is a plain slice in the quarter scan, on a quiet machine without AVX-512, before the tables were shared. 0.8.0 took 388 ms there.

| Spreading | Other kernels | The operating system | Python | Copies and `malloc` | numpy | zstd | All |
|---|---|---|---|---|---|---|---|
| 55 | 78 | 34, of which waking is 21 | 19 | 13 | 12 | 7 | 247 |

So on that processor the kernels alone take more than the target.
