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

A cluster's first scan then took 171 ms a slice there. [The quarter scan of 0.9.0](earlier-figures.md#a-quarter-scan-on-one-machine-with-090) has the figures from a quiet machine.

Jobs with margins, the exact pass, and jobs too short to give every core 16 rows still use the team.

## What failed

- **Huge pages for the heap.** A later scan had no page faults, but the first took 30 core-seconds in place of 22. This virtual machine seems to hand free huge pages back to its host. The code is in `experiments/huge_heap.patch`.
- **Large workers.** I guessed that threads would scale once each had its own rows. With six cores each, workers on an ordinary Kestrel scan were adding for 87% of their time, but on a CPU for 45%.
  The next section has the cause.

## Threads against processes

The quarter scan has four workers of five cores. These runs took turns on 32 cores without AVX-512, on noisy hosts. Each first run was also its machine's first.

| | Core-seconds | Tail, s | First look, s |
|---|---|---|---|
| 0.8.0 | 448, 296, 333 | 20.4, 12.2, 21.0 | |
| Sectors on threads | 215, 220, 218 | 12.5, 11.7, 13.5 | |
| a2399b4d, the last commit with layers by default | 333, 237, 216 | 11.8, 6.9, 6.0 | 8.8, 2.3, 1.0 |
| Sectors on threads | 196, 196, 206 | 8.5, 7.4, 10.7 | 5.0, 4.5, 4.2 |

So sectors saved CPU, and yet lost to layers in time. `experiments/thread_states.py` looks at what each thread sleeps on, and knows the interpreter's lock by its address.
In one such worker, **the lock was held for only 2.8 s of 10, but threads waited 26 s for it**, and were woken 69,000 times. Each short call to numpy lets go of it, and a thread that finds it taken sleeps. Waking a virtual core is slow.
The holding was timed in another run than the waiting.

These are single runs of an ordinary scan of 128 rows at 400 frames a second, on seven cores of a busy machine with AVX-512. Adding and cutting were one native call each by then.

| | Tail, s | First look, s | Waiting for the lock, s | Workers' core-seconds |
|---|---|---|---|---|
| One worker with five threads | 3.8 | 2.3 | 16.3 | 28.8 |
| Four workers of one core | 2.3 | 1.2 | 1.2 | 28.2 |
| **One worker with a fork for each of five cores** | 2.7 | 1.3 | 3.6 | 28.9 |

The long native calls alone took a plain scan's waiting from 26 s to 12. But the closing flats and the late corrections are many short calls, and eight bundles went through them one after the other.

| Question | Choice | What lost, on paper |
|---|---|---|
| What gets a process | Only a bundle's sums | A whole worker for each core repeats margins, reports and requests, and gives operators 32 names for one machine |
| Frames in | Unpacked into shared memory, so there is no further copy | A socket copies them twice |
| Sectors out | One file in memory that both map | A copy in each process doubles 6 MB a row |
| Uneven counts | A spare fork for each core, with only as many at work as there are cores | Six bundles on five forks take two rounds |
| A fork's death | The worker dies of the same signal, so the witness and the leader need no new rule | Restarting it needs a judge of whom to blame |

With forks and the release's other changes, [the quarter scan](earlier-figures.md#a-quarter-scan-on-one-machine-with-090) has tails of 7.4, 2.2 and 3.2 s, in turn with 10.5, 5.2 and 7.6 for 0.8.0. Its sums now end within 0.9 s of the last saved frame.
It was not run against a2399b4d again. **The reader is now the limit.** It had the volume 5 to 6 s after the tail, and in two runs its awaited slice 1 and 2 s after that was stored. I did not trace why.

A shorter switch interval showed no gain. One event loop still moves all of a worker's bytes, at about 20 ms for a Kestrel slice. So one worker can take about 1,500 rows of that scan, however many cores it has.

**A wrong measurement.** My first tracer imported numpy before the command line had limited BLAS to one thread. Its idle threads then spun for a third of the workers' CPU, which spoiled three runs.

## The whole Kestrel scan on 24 cores

With forks and the release's other changes, its tail went from 39 s to 15.9, in one run each. Frames were saved by 1.1 s and added by 9.6, and the closing took until 15.9.
The nodes took 947 core-seconds, and 24 cores have 864 in 36 s. The closing cannot begin before the centre and the last flats, and takes 6 s there by itself. **So a tail of 6 s needs a cheaper closing, and not only cheaper adding.**

## What is left

**The target is missed.** Without AVX-512, two-core workers take 275 ms for an ordinary slice. With it, a plain one takes 140 to 175 on a busy machine. Fresh pages cost up to a sixth of that on these virtual machines.

This is a plain slice in the quarter scan, on a quiet machine without AVX-512, before the tables were shared. 0.8.0 took 388 ms there.

| Spreading | Other kernels | The operating system | Python | Copies and `malloc` | numpy | zstd | All |
|---|---|---|---|---|---|---|---|
| 55 | 78 | 34, of which waking is 21 | 19 | 13 | 12 | 7 | 247 |

So on that processor the kernels alone take more than the target.

## Beyond the engine

This is one worker of five cores with 128 plain Kestrel rows and TLS, by `perf` and `py-spy`, on a busy machine with AVX-512. A slice took 200 ms.

| In the forks | ms | In the main process | ms |
|---|---|---|---|
| The engine's C | 88 | Python | 17 |
| The operating system, of which clearing pages is 10 | 25 | The operating system | 16 |
| Python and numpy | 12 | numpy, nearly all for the report's rows | 10 |
| zstd and hashing | 9 | Unpacking; TLS | 7; 3 |
| Copies | 7 | Copies | 7 |

The report costs the same for any number of rows, and was about 18 ms of these. No other single cause outside the engine reaches a twentieth.

The sectors of brief volumes and of re-runs are never read early, so they now stay in the fork's heap, and leave it through shared memory. For 300 angles of 1,000 columns, in four turns, the main process took 1.8 to 2.2 ms a slice
in place of 2.5 to 4.0. The fork took 23 to 28 ms in place of 25 to 29.

## The layout of `up`

These are two turns of an ordinary scan of 768 rows at the Kestrel scan's data rate, on 32 cores without AVX-512, with the data in memory. The host held back many cores in the runs in brackets.

| Workers x cores; stores | Tails, s |
|---|---|
| **8 x 4; 16, the default** | (17.9), 3.3 |
| 8 x 4; 8 | (7.2), 3.8 |
| 4 x 8; 4 | 4.7, 4.1 |
| 8 x 4; 4 | (13.7), (7.7) |

Only with 16 stores did the sender's backlog not grow. So the default stays, though it rests on one quiet run.
