# The runs behind the figures of 0.6.0

[The shift](earlier-figures.md#the-shift-on-070) and [the crowd](earlier-figures.md#a-crowd-of-workers-on-060) judge these against the targets. Each line is one run, and none is left out.
Each commit had a fresh, quiet virtual machine of 32 AMD EPYC cores. Seeds 21 and 22 had not been used before. Times are in seconds.
There was time for breadth or for repeats, and breadth was chosen, since a case that is never run can hide a collapse. One did.
So the spread between runs is unknown, and 0.5.0 did not run in turn.

## Shifts

No published slice was wrong. Leases expired only with the killed worker, which held four.

| Commit | Seed | Case | Past deadline | Refused (needlessly) | Work | In vain | Lost | Repeated | Acknowledgement p99 | Behind | Worst tail | Reads; previews, p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 7b18188 | 21 | Compute, 60% | 0 | 0 | 47% | 0% | 3.5% | 0% | 0.22 | 3.2 | 12.6 | 0.064; 0.34 |
| | 22 | Link, 60% | 0 | 0 | 59% | 0% | 0.8% | 0% | 0.34 | 3.0 | 3.5 | 0.082; 0.61 |
| | 22 | Compute, 200% | 0 | 6 (0) | 85% | 0% | 8.6% | 0% | 0.15 | 7.8 | 17.1 | 0.046; 0.21 |
| | 21 | Link, 200% | 0 | 10 (5) | 71% | 0% | 5.8% | 0% | 0.10 | 4.0 | 16.0 | 0.047; 1.5 |
| | 22 | Disk, 200% | 0 | 5 (4) | 81% | 32.3% | 2.0% | 0% | 8.68 | 7.9 | 8.7 | 0.077; 0.23 |
| | 21 | Compute, 400% | **1** | 12 (2) | 64% | 0% | 17.7% | 0% | 0.21 | 13.1 | 26.2 | 0.040; 0.18 |
| | 22 | Link, 400% | 0 | 15 (2) | 79% | 0% | 16.2% | 0% | 0.11 | 8.7 | 15.5 | 0.023; 0.87 |
| f19fcb7 | 21 | Disk, 200% | 0 | 11 (6) | 61% | 32.1% | 10.8% | 0.9% | 13.51 | 8.2 | 14.2 | 0.058; 0.16 |
| | 22 | Stores' CPU, 200% | **18** | 13 (13) | 0% | 99.9% | 100% | 0% | 159 | Unfinished | Unfinished | None; 3.2 |
| 2787956 | 22 | Stores' CPU, 200% | 0 | 11 (8) | 68% | 55.0% | 1.5% | 0% | 15.95 | 15.6 | 18.1 | 0.38; 0.63 |
| | 22 | Compute, 60% | 0 | 0 | 65% | 0% | 3.4% | 0% | 0.52 | 4.7 | | |
| | 22 | The same, a worker killed: +0.6 | 0 | 0 | 64% | 0% | 3.7% | 0.7% | 0.55 | 4.7 | | |
| | 22 | A store killed: +0.5 | 0 | 0 | 64% | 0.4% | 3.6% | 0% | 1.09 | 5.0 | | |
| | 22 | The leader paused: +3.1 | 0 | 0 | 65% | 0% | 3.5% | 0% | 0.82 | 5.0 | | |
| | 22 | The leader killed: +1.3 | 0 | 0 | 65% | 0% | 3.2% | 0% | 0.49 | 4.9 | | |
| | 21 | Compute, 200%: the rush cost +0.05 | 0 | 9 (2) | 69% | 0% | 10.4% | 0% | 0.13 | 6.9 | 16.7 | 0.039; 0.13 |
| | 21 | Link, 60% | 0 | 0 | 39% | 0% | 0.6% | 0% | 0.12 | 1.5 | 3.4 | 0.048; 0.53 |

**The collapse.** At f19fcb7, stores that were short of CPU spent 154 core-seconds, and no slice was published in 160 s. Between that run and
the next, a856fe2 kept a store's helper processes out of the way when CPU is short. It is the likely cure, but was not tried apart from the other changes.

**The missed deadline.** `g03/s19` of seed 21 has 25 rows, and was also the furthest behind at 60% and 200% of compute. Its tail at 400% was twice
the ideal. [Its two causes](long-rows.md) were found later.

**Tracebacks.** The nodes logged 17 and 2 in the runs with the disk scarce, and 116 in the collapse. Those of the last two runs were all the stores'.
Their text was not kept. The runs of 2787956 left none.

## Crowds

These are at f19fcb7, with `--processes 20`. The manual has their main figures. An earlier attempt did not start, because its machine lacked etcd.

| Flags | A store's cores (in its busiest 5 s) | Backups | GB of slices on the link, for those needed | The same for frames |
|---|---|---|---|---|
| None | 0.70 (1.41) | 0 | 0.47 for 0.45 | 0.31 for 0.31 |
| `--workers 1000` | 0.65 (1.21) | 9 | 0.49 for 0.45 | 0.32 for 0.31 |
| `--gups 2 --timeout-s 200` | 1.13 (2.10) | 16 | 0.53 for 0.46 | 0.35 for 0.31 |

In each of the last two, a client once got no answer from a node for 2.7 s, and tried again.

## Small frames

`python -m benchmarks.ingest` had every frame acknowledged, with no refusal.

| Commit | Offered a second, and for how long | Acknowledged a second | Median; p99 | Microseconds of stores' CPU a frame |
|---|---|---|---|---|
| f19fcb7 | 5,000 for 8 s | 4,941 | 0.041; 0.088 | 381 |
| 2787956 | 20,000 for 6 s | 18,210 | 0.60; 0.84 | 329 |

20,000 a second for 8 s did not start, since a scan has at most 30,000 angles.

## The figures of 0.6.0

The seeds are 21 and 22, which were first used for these runs. The machines were virtual, with 32 AMD EPYC cores, and ran nothing else.
**Each seed ran once**, and a column gives the worse of its seeds. Times are in seconds, and bold figures miss their target.
The runs are of three commits shortly before the release: 7b18188 (a), f19fcb7 (b) and 2787956 (c). After b, later scans got more use of the link,
and stores began to spend less when short of CPU.

| At 60% | Target | Compute | Link | 0.5.0: compute; link |
|---|---|---|---|---|
| Seeds and commits | | 21 a, 22 c | 21 c, 22 a | 10, 11 and 12 |
| Scans past their deadline | None | 0 | 0 | 6; 8 |
| Refused | At most 1 needlessly | 0 | 0 | 14; 9 |
| Most behind the ideal | 2 | **4.7** | **3.0** | 35.1; 24.4 |
| Acknowledgements, p99 | 0.25 | **0.52** | **0.34** | 14.7; 15.5 |
| Reads, p99 | 0.5 | 0.06 (seed 21) | 0.08 | 2.1; 3.4 |
| Previews, p99 | 0.5 | 0.34 (seed 21) | **0.61** | 2.4; 1.6 |

[The figures of 0.5.0](earlier-figures.md#the-shift-on-050) are from other seeds, and were not taken in turn with these.

| Overloaded | Target | Compute, 200% | Link, 200% | Disk, 200% | Stores' CPU, 200% | Compute, 400% | Link, 400% |
|---|---|---|---|---|---|---|---|
| Seeds and commits | | 21 c, 22 a | 21 a | 21 b, 22 a | 22 c | 21 a | 22 a |
| Scans past their deadline | None | 0 | 0 | 0 | 0 | **1** | 0 |
| Refused, of about 34 (needlessly) | | 9 (2) | 10 (5) | 11 (6) | 11 (8) | 12 (2) | 15 (2) |
| A refusal's wait | 0.1 | **0.11** | **0.12** | **0.14** | **0.104** | **0.12** | **0.15** |
| Most behind the ideal | | 7.8 | 4.0 | 8.2 | 15.6 | 13.1 | 8.7 |
| Lost share | 3% with compute at 200% | **10.4%** | 5.8% | 10.8% | 1.5% | 17.7% | 16.2% |
| Work | | 69% | 71% | 61% | 68% | 64% | 79% |
| Frames' bytes in vain | 5%, up to 400% | 0% | 0% | **32%** | **55%** | 0% | 0% |
| Acknowledgements, p99 | | 0.15 | 0.10 | 13.5 | 16.0 | 0.21 | 0.11 |
| Reads, p99 | 0.5 | 0.05 | 0.05 | 0.08 | 0.38 | 0.04 | 0.02 |
| Previews, p99 | 0.5 | 0.21 | **1.5** | 0.23 | **0.63** | 0.18 | **0.87** |

In these runs no lease expired, and at most 0.9% of updates were repeated, which meets the target of 1%.
At commit b, the shift with the stores' CPU at 200% collapsed and finished no scan. Only the one run above shows that this is cured.

## 0.8.0 against 0.7.0, on six cores

These are **not the shift as documented**, which needs 30 cores. They had `--workers 3`, on six cores of a machine with a load of 85 to 160 on 32, and tests shared those cores at times.
Each is one run, and the releases took turns. 0.8.0 was febcea5 for the first four rows and 43324b9 for the rest, with [the stores' shorter target](bugs/admission/rush-on-slow-disks.md). Every slice was right.

| Seed | Compute | Late: 0.7.0; 0.8.0 | Refused, of 32 to 35 | Worst tail, s | Acknowledgements, p99, s |
|---|---|---|---|---|---|
| 41 | 60% | 0; 0 | 0; 6 | 13.4; 12.5 | 9.6; 12.0 |
| 41 | 200% | 0; 0 | 5; 8 | 11.4; 12.3 | 3.0; 2.9 |
| 42 | 60% | **2**; 0 | 2; 11 | 28.5; 19.9 | 28.2; 12.3 |
| 42 | 200% | 0; 0 | 9; 10 | 13.2; 10.6 | 6.8; 2.3 |
| 43 | 60% | **15**; **1** | 6; 15 | Never ended; 20.2 | 46.6; 18.1 |
| 43 | 200% | 0; 0 | 14; 16 | 14.1; 11.8 | 13.1; 10.0 |

At 200%, 0.8.0 refuses one to three scans more. At 60% the workers' caps leave the stores too little CPU, so that is an overload as well. There it refuses six to nine more, and has 1 late scan for 17.
Seed 42 at 60% repeated 5.5% of its updates on 0.8.0, against a target of 1%. The others repeated none.

With all 20 workers on those six cores, a980d6d refused 17 of 33 scans of seed 41 at 60% and had 2 late. At 200% it refused 20 of 32, and had 10 late.
