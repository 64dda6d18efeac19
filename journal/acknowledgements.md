# What frames and readers waited for

## The problem

In [the quarter scan](earlier-figures.md#a-quarter-scan-on-one-machine-with-090), acknowledgements should take 0.1 s at p99, and one reader should have the volume 3 s after the last frame. These took turns on 32 Zen 3 cores of a noisy host:

| | ebd5ab56 | 74086924 |
|---|---|---|
| Core-seconds | 281, 190, 216 | 203, 193, 196 |
| Tail, s | 8.9, 3.3, 6.7 | 3.5, 2.6, 2.6 |
| In hand, s | 11.0, 7.9, 9.3 | 7.7, 7.4, 7.6 |
| Acknowledgement p99, s | 4.2, 0.43, 0.49 | 1.3, 0.75, 0.77 |

In the later commit the workers took about 117 core-seconds, the stores 67 and the ledger 8. Its backlog of frames grew slightly, so acknowledgements had probably become slower. The volume was in hand no sooner than with 0.8.0.

Stores now count the time of each step, in the metric `store_step_seconds`, and the tail benchmark prints it. `experiments/acknowledging` gives finer steps.
The runs below first touched 96 GB of the virtual machine's memory. A page that the host has yet to supply cost up to 4 s a GB on another such machine, and that had hidden everything else.

## Readers

| Cause | Change |
|---|---|
| A store whose loop was late rested after each read, for eight times as long as the read had taken on that late loop. That rule is for stores with a fraction of a core | No rests if it has over three cores and is using over 0.6. Readers still go one at a time |
| The rule held for 3 s after the last slice was saved. With no frame to wake the gate, a store then served ten reads a second | It ends 0.5 s after |
| An awaited slice queued behind reads of early parts. On four cores it was stored after 0.57 s, and read after 1.13 | Early parts go last |
| The reader joined each slice's 6 MB of parts under the interpreter's lock, and checked them again | It unpacks them where they lie. Leaving out the join, with an aligned volume, took a slice from 33 ms to 25 on busy Zen 5 cores |
| Each of its 16 threads idled during its own next round trip | 16 requests are under way beside those that are being unpacked |

These were timed only together, and with a limit of 8 MB on the early parts in a disk's queue. The second check was still in. The host was quiet.

| Seconds, in turn | b4a53dd9 | With those changes |
|---|---|---|
| Tail | 3.23, 2.78, 2.36 | 2.18, 2.06, 2.18 |
| First look | 2.49, 2.20, 2.01 | 1.37, 1.28, 1.33 |
| In hand | 7.44, 7.17, 6.63 | 5.40, 5.00, 5.64 |
| Acknowledgement p99 | 0.66, 0.67, 0.75 | 0.60, 0.57, 0.63 |

**Part of the wait was the benchmark's own.** At the tail it looked for each node's children, which reads all of `/proc` 28 times, on the reader's event loop. That alone took 0.7 s on a machine with 600 processes.
It now finds them before the scan. All earlier figures for "in hand" have that pause, and so do those of 0.8.0.

## Frames

In those runs a request waited 1 to 3 ms for its turn. Its body took 51 to 59, its two copies 91 to 106, and its record 91 to 110. So no one queue was to blame, and every step was slow.
The slowest acknowledgement took 0.2 s in the scan's first eighth, and 0.4 to 0.8 in each later one. What begins then is sectors. All 512 rows finish one at the same moment, and four workers sent it as up to 48 parcels at once.
Each parcel takes several threads at two stores, beside 20 busy workers' cores.

A worker now spreads each round of its rows over half a second, and over less as the scan ends. Behind a link that needs longer than that, nothing changes.

**That showed no gain.** On another machine of the same kind, b80ce100 had a p99 of 0.62 and 0.54 s, and 1.77 while its host was busy. The steps took as long as before. The pacing was not timed in turn by itself.
So bursts are not the cause, or not the only one. Sectors add three quarters to the bytes that the stores write, and the reader's early reads begin at the same time. What each step then waits for, a core or the interpreter's lock, was not found.
A run without the reader, and the threads' times in the run queue, would tell. The reader still ends 1.9 to 3.0 s after the tail, and that was not traced at this size either.

## The record's steps

After the ledger's answer, a store synced its mark, and only then its receipts on two machines. Receipts also waited for earlier ones. In the simulator, seven stores with syncs of 25 ms took 100 small frames a second. Each figure is of four seeds.

| Change | Median acknowledgement, ms |
|---|---|
| None | 173 to 188 |
| The mark is synced beside the receipts, and holds up no later call to the ledger | 158 to 180 |
| Receipts also do not wait for earlier ones | 137 to 145 |

The p99 stayed at 0.85 to 1.0 s, and the p90 was no better. One simulated sync in a hundred takes 0.75 s, and a mark cannot go to another disk. Only the sender's second attempt helps there.

| What lost | Finding |
|---|---|
| A slow write counts towards the ledger's pause | With Raft writes of 30 ms, the median rose from 0.29 s to 0.36. Without the pause, the stores that were just answered probably miss the next write |
| `fdatasync` for the mark, with no truncation | 1.9 ms either way on ext4, beside direct writes |

## In hand

A slice costs its reader 20 ms of CPU, so a quarter scan takes 10 core-seconds to unpack, however early its parts came. `experiments/in_hand` traces the reader. These runs of the quarter scan took turns on 32 quiet cores without AVX-512.

| | Before | 16 rows' last parts in a request, 32 threads, and no longer pause for the last records |
|---|---|---|
| Requests at the end | 512 | 59, 67, 71 |
| From the tail until in hand, s | 2.14, 2.20, 2.24 | 1.97, 1.79, 1.93 |
| Mean `frame_record`, ms | 166, 191, 191 | 170, 157, 184 |
| Acknowledgement p99, s | 1.28, 1.01, 0.97 | 0.95, 1.00, 1.07 |

The three were timed only together, and the acknowledgements did not move. The trace showed a greater cause: **the reader heard of all 512 slices at once, after the last.** It asked for publications until a page was empty, and none is while a scan ends. It now reads each page's rows at once. That was timed by itself, and the host was busy in the first three runs.

| In turn | Before | Each page at once |
|---|---|---|
| From the tail until in hand, s | 2.14, 2.25, 1.73 | **1.58, 1.28, 1.29** |
| Tail, s | 3.68, 2.80, 1.84 | 3.64, 2.12, 2.00 |
| First look, for the same client, s | 2.82, 1.80, 1.00 | 3.15, 1.43, 1.54 |

The target is 1 s. Its unpacking now shares the cores with the workers' closing, which may cost the tail and the first look a little. The reader still fetches 0.3 to 0.4 GB at the end, since busy stores serve early parts last.

At full size, a typical acknowledgement takes 0.27 s, and a sender tries elsewhere after twice that. So the slowest hundredth takes three times as long, or 0.8 s. Passing a body on to the second store while it arrives would save at most the body's 70 ms, and would write a frame before its digest is checked. It was not built.

## Small requests

[Convoys](bulk-path.md#the-third-pass) took only requests whose heads were equal but for the frame's number. The length, the angle and the digest may now differ too.
A member may say `Expect`, up to 128 kB, and may open or close its connection. A convoy gathers for up to 30 ms while frames keep coming, as the Python client does.

`benchmarks.ingest --scans 4 --fps 3500 --seconds 3 --workers 4 --stores 2` took three turns on 16 Zen 3 cores. The longer gathering was not timed apart there.

| `--way` | Frames a second: 0.8.0 | b80ce100 | Stores' µs for each: 0.8.0 | b80ce100 |
|---|---|---|---|---|
| `packed,expect` | 7,875, 7,742, 6,093 | 7,296, 6,320, 8,425 | 572, 580, 723 | 275, 308, 230 |
| `close` | 9,363, 8,964, 7,113 | 6,456, 5,664, 7,518 | 536, 549, 672 | 315, 342, 266 |

A new connection for each frame is still slower, since one core accepts them all. Angles were not timed against 0.8.0.

## What lost, or was not built

| Option | Finding |
|---|---|
| A shorter time slice for nodes' threads, by `sched_setattr` | A chain of six processes beside five busy loops on four cores took 3.5 and 3.4 ms, and with slices of 0.3 ms took 3.3 and 3.0. Dropped |
| Early parts wait unread at the store's gate | A slow or paused worker would then hold the room. The worker knows the burst's size, so it does the pacing |
| A shorter pause in the ledger | It is at most 35 ms, and it is why the ledger takes 8 core-seconds and not 13 |
| Allocating a pack ahead | On ext4, direct writes into a hole take turns. Eight threads wrote pieces of 512 kB at 423 and 514 MB/s, and into allocated room at 1,116 and 1,005. With 4 MB it was 950 against 1,400. But a pack's size tells which bytes must be examined after a crash, so this changes its format |

## Wrong guesses

- Spreading the sectors would mend the acknowledgements.
- The gate's window would hold frames back. They waited 2 ms there.
- Unpacking sectors would be bound by the interpreter's lock. It only seemed so on a machine whose cores were taken away.
