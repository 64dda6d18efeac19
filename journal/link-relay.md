# The capped link of a local cluster

## Problem

Scaled runs mean something only if the link between the workers and the tier is capped outside the nodes. The cap is on
the sum of all connections, must hold from 1 to 1,000 MB/s, and must not delay heartbeats: a lease lapses after 2.5 s of
silence, and round robin over 3,000 full connections at 1 MiB a turn would take 3.1 s a round at 1,000 MB/s.

## Options

| Option | Verdict |
|---|---|
| Kernel shaping (`tc`) | Not tried. It needs root and namespaces, and `up` must work for any user |
| Several relay processes around a shared token bucket | Not built. Processes would get equal shares, not connections, and one thread a direction proved enough |
| One thread a direction, `recv_into` and `send` | 838 and 850 MB/s at most, under BBR |
| One thread a direction, `splice` through one pipe | 946 and 898 MB/s at most, under BBR. **Chosen** |

A lane serves turns of 1 ms of link time, 1 MiB at most, in order of their virtual finishing times. A short message
therefore waits for the turn in progress and not for a round. Bytes stay in the senders' socket buffers until their turn,
so the relay has no queue to drain when a request is cancelled, beyond one receive buffer. For a link whose directions share
the cap, both go through the same lane.

## What went wrong

The first version topped out between 810 and 990 MB/s, with both threads nearly always busy. The guess was Python's cost
per turn. It was wrong: turns of 1 MiB instead of 256 KiB gave 900 to 950. `perf` put 46% of the time in soft interrupts,
and 19% under timer interrupts. The machine's default congestion control is BBR, which paces even loopback with timers.
With Reno on the relay's own sockets the ceiling rose to 1,780 to 1,860 MB/s with 1 MiB turns, and about 1,400 with 512 KiB.
Copying was not measured again under Reno.

## Accuracy

`python -m tests.local.measure_link MB_S CONNECTIONS`, for 5 s (15 s with 3,000 connections), on a 32-core AMD EPYC
virtual machine with other work running. All connections are full both ways.

| Cap, MB/s | Connections | To the tier | To the workers | A connection's share of the mean | 200-byte round trip, ms (median, p99) |
|---|---|---|---|---|---|
| 1 | 4 | 0.97 | 0.97 | 1.00 | 2.5, 2.7 |
| 20 | 16 | 19.97 | 19.97 | 1.00 | 0.9, 1.7 |
| 200 | 64 | 200.00 | 199.96 | 1.00 to 1.01 | 0.9, 3.4 |
| 1,000 | 1 | 999.96 | 997.38 | | 1.0, 2.7 |
| 1,000 | 64 | 999.41 | 999.28 | 0.99 to 1.01 | 1.6, 2.8 |
| 1,000 | 3,000 | 817.67 | 801.02 | 0.83 to 1.09 | 1.1, 13.0 |
| 1,000 | 3,000, again | 999.28 | 999.96 | 0.86 to 1.10 | 1.1, 7.5 |
| 1,000, shared | 64 | 500.50 | 499.75 | 0.98 to 1.02 | 1.7, 3.4 |

The round trips count against the cap and are not in the totals, which is the 3% missing at 1 MB/s. With 3,000
connections each gets only five turns in the run, so one turn more or less explains the spread. The shortfall in one of those two
runs is not explained. Kernel memory for TCP was a suspect, but in the second run it stood at 5.2 GB, below the
threshold for pressure. Check the bytes that really crossed before trusting a figure at that scale.
