# What the ledger costs

## The problem

In 0.8.0 an idle cluster used about a core, four fifths of it in three ledger members. The ledger took a tenth of a scan's CPU, and every read cost two writes to Raft's log.

All figures are from four cores of a busy virtual machine, with etcd 3.4.23, and are sums over three members. Runs differ by a fifth.

## Where it goes

| One | ms of etcd's CPU |
|---|---|
| Second with no request, and so only heartbeats | 125 |
| Write, even an empty one | 9 |
| Linearizable read | 3.4 |
| Local request, such as the list of members | 1.3 to 1.9 |
| Reading of `/metrics` | 7.4 |

Go's profile of a writing member had 26% in system calls, 18% in its scheduler and 16% in `futex`. The JSON gateway was 12%. So the cost is in waking threads, and only fewer messages help.
The floor of an idle ledger is etcd's heartbeats and the leader's five fenced writes a second, each with its confirmation. That was 0.21 cores, and is 0.16 with the timer slack below.

## What each change gained

`python -m tests.ledger.cost` makes the calls of a cluster. Its data was in RAM.

| Change | Measured on | Before | After |
|---|---|---|---|
| Members poll each other every 1.5 s while all is well, share one answer and one reading of the metrics, and ask etcd for its seats only for a joiner | No calls, cores | 0.42 | 0.22 |
| Standbys' reads and stores' idle calls wait to share the leader's next write | What an idle cluster's calls add, cores | 0.28 | 0.06 |
| | Raft writes a second | 43 | 12 |
| A read is not confirmed, unless it may show a write that is not | Its Raft writes | 2 | 1 |
| etcd's timers get slack, here of 1 ms | No request, ms a second | 123 | 97 |
| | A write, ms | 9.1 | 6.7 |

The slack is 2 ms. After each wake-up, Go's monitor thread sleeps in steps of 20 µs, and the slack merges those. It is small beside a heartbeat of 50 ms.

Polling less does not slow a restart, since a member without a seat asks for a *fresh* status, which puts the others back to four looks a second. So does a member that is not heard, or 3 s without a commit.

## All together

These ran in turn with 0.8.0. The scan has 3,000 frames of 512 x 32 at 400 a second, four stores and TLS, so it has the quarter scan's records without its pixels. Its gain also includes the records in ranges and the sender's batches.

| | 0.8.0 | Now |
|---|---|---|
| An idle cluster with three stores, cores | 0.72, 0.80, 0.76 | 0.33, 0.33, 0.36 |
| The ledger's part of that | 0.58, 0.64, 0.61 | 0.19, 0.18, 0.20 |
| The ledger's core-seconds for the scan | 12.8, 10.6, 11.7 | 4.5, 4.8, 4.7 |

The target of 0.25 cores at rest is missed. The other roles use 0.13, and the ledger is near its floor. What is left is a slower beat for an idle leader, at about 13 ms a beat, and etcd's heartbeat. Both would narrow the margin before a takeover.

## One beat for a flood

The quarter scan still cost the ledger about 20 core-seconds. A trace of a member's batches showed 68 a second during 400 frames a second. A third were the leader's, which
wrote for each poll and each result, and the frames' own were only 10 ms apart. These are the quarter scan's records without its pixels, on five cores of a busy machine, one run each.

| Change | Batches | The ledger's core-seconds | Acknowledgements at p99, s |
|---|---|---|---|
| None | 680 | 8.1 to 8.8 | 0.08 to 0.09 |
| A pause of 2 ms for each frame, from 10 to 35 ms, but only while several stores call | 640 | 8.3 to 8.8 | 0.10 to 0.13 |
| The store pauses too, so one store is enough. The leader's writes go with the frames', and it gathers slices like polls | 450 | 7.5 to 8.1 | 0.09 to 0.13 |
| Standbys read ahead with the leader's beat | | 4.9, but the machine was quieter | 0.09 |

The pause follows the frames in the last write because a sender with few under way waits for their answers. It can still reach 500 frames, or 1 GB, a second.
So a large frame counts for 1 ms a MB more, and the Kestrel scan is gathered for about 30 ms. Small frames at 100 a second gain nothing, and cost the ledger a core.

A store has one call under way. If it sent the next at once, a frame that came just after would wait for two pauses. So the answer says how long the pause is, and the store waits for 70% of it.

A **wrong first try** let a leader's write wait until the time at which the next addition was expected. One that came during a write then ran out just before the next, and went alone.
Reads do not wait, since a takeover and a lone reader each make many in a row.

## Why a read without a confirmation is as safe

A confirmed call gave three things. A read keeps each.

1. **It is current.** It still goes through the log, with the tick as its only write.
2. **It shows nothing that a crash could still undo.** A salvage keeps a write only if a later entry of the same term was synced. So the read also fetches the revision of the last call by anyone.
   Unless this member has confirmed that revision or a later one, it confirms the read as before. Callers usually share one member.
3. **A rollback past it is noticed.** The caller's mark notes that last call as `seen`, and a ledger that ends before it raises the alarm. The read also checks the caller's own last call and the alarm, and goes the usual way if either is amiss.

A caller's first call in a generation is still confirmed, and so is a store's call of every 2 s.

## What lost

| Option | Result |
|---|---|
| etcd's own linearizable reads, with no write | **A wrong guess, which was built and taken out again.** A read cost 3.4 ms of CPU and took 3 to 6 ms, and every test passed. A model that reviewed it pointed to etcd's issue 20418: before 3.4.42 and 3.5.28, a member that was paused can answer such a read from an old copy. Both of Debian's stable builds have that bug. Try it again once older versions can be refused |
| `GOMAXPROCS=1` | With the slack, 72 ms a second at rest and 5.8 ms a write. But one page fault or large page would then hold up the heartbeats. 2 gave 89 and 6.0. It is capped at 4, since a rejoin reads in eight lanes. The cap's gain on more cores was not measured |
| A heartbeat of 100 ms | It saves 20 ms a second, but leaves less margin before an election, or slows one |
| `GOGC=200`; writing the database once a second | **Wrong guesses.** Neither moved any figure beyond the noise |
| etcd 3.5.30 | The same as 3.4.23 |
| gRPC in place of JSON | Not built. It could save at most the gateway's 12% on one member, for a large dependency |
| Letting each batch confirm the one before | Not built. With 5 ms a write and a budget of 100 writes a second, a call takes 20 ms on average either way. With a smaller budget, a prompt confirmation is quicker |
| No confirmation, with a salvage that keeps unconfirmed entries | Not built. It would halve the writes, but two copies of one generation could then differ, and [the proof](wrong-ledger-disks.md#etcds-own-vote) rests on their being one sequence |
