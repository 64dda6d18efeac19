# One connection to each ledger member

## The problem

On two cores, seed 2 of `tests/checker/test_fault_runs.py` read a slice in 5.02 s against 5. It cuts off etcd's leader in one
direction. The machine's other cores were overloaded at the time, and the first guess blamed that. It was wrong: on an idle
machine, two of three such runs broke a time limit, and in one no coordinator answered for 6.1 s.

`perf` put 26% of both cores in libcrypto, and 43% just after the fault. A log of new connections showed whose they were.
In the worst second:

| From, to | New connections |
|---|---|
| Stores to ledger members | 77 |
| Clients to coordinators | 76 |
| Clients to stores | 39 |
| The standby to the leader | 21 |
| Coordinators to ledger members | 8 |

Each ledger call was one HTTP request, and giving up on it after 0.25 s closed its connection. So every waiting frame opened
another for each retry. The member did those handshakes in its one event loop, which made the next attempts time out as well.
The election was over in about a second, and the callers kept the ledger away for several more.

## Options

| Option | Verdict |
|---|---|
| A cheaper key exchange. This machine's OpenSSL configuration prefers P-384: a handshake costs 2.1 to 2.9 ms at the server and 2.7 to 3.7 at the caller, against 0.3 and 0.6 with P-256 | Measured in memory only. That preference is the administrator's to set. Python can name just one curve, which would also shut out post-quantum ones, and the storm would return at a higher load |
| Resume TLS sessions | Measured in memory: no clear gain, since the key exchange remains |
| Leave abandoned requests open, to reuse their connections | Not built. A commit sent to a dead leader is never answered, so each retry still needs a new one |
| Send waiting calls as one HTTP request | Not built. Retries, deadlines and sizes would move from the call to the batch |
| **One WebSocket to each member, with numbered calls** | Chosen. The retry rules are untouched, and giving up keeps the connection |

Workers' lines to the coordinator stay one call at a time. They cross the full link, where a second connection is the remedy for a silent one.

## Results

Each run had two cores to itself, with eight runs at once and old and new side by side. That is slower than two cores of an idle machine.

| | Runs | Broke a time limit | Longest silence, s | Slowest read, s: median run, worst run |
|---|---|---|---|---|
| Seed 2, a request a call | 16 | 6 | 3.53 | 4.2, 6.04 |
| Seed 2, one connection | 16 | 0 | 2.10 | 2.4, 4.39 |
| Seed 1, which kills a coordinator, a request a call | 8 | 1 | 3.15 | 2.2, 3.65 |
| Seed 1, one connection | 8 | 0 | 1.67 | 1.7, 2.00 |

Stores opened 9 connections to the ledger in eight seconds, where they had opened 263.

On separate machines with processors to spare, takeovers took as long as before: at most 1.60 s against 1.58 in the runs with faults.
The slowest read with one machine down was higher in all four runs, 2.0 to 3.5 s against 1.3 to 2.6. A reader there loses 1.1 s with
each attempt, and each figure is from one run on other machines, so whether the change is the cause is not known.

## A connection that outlives a partition

TCP doubles its wait after each loss. After a cut of 7.5 s, the kept connection stayed silent for 6.2 s more, and for 5.9 s if
only the server had something to send. With `TCP_USER_TIMEOUT` of 1.5 s at both ends, calls worked again after 0.34 and 0.03 s.

WebSocket pings were the first idea. They would also end a connection that is busy with one large message, or whose peer is only paused.

## What a review of the code found

Closing a request's connection had also cancelled it at the server, and the first version did not. With SQLite's commit stalled for 20 s,
500 writes landed after their 503, against 1, and the node grew by 300 MB. Also, a call that was never answered kept an idle connection
open but unread. Giving up now sends the call's number, and the end of a connection cancels its calls.

## Left alone

- The standby still opens a connection for each request that it passes on. With clients' own, those are most of what is left.
- `GOGC=400` took etcd's median commit from 13 to 9 ms in one run, for 250 MB instead of 100.
