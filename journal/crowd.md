# Serving 1,000 workers

*Later:* dealing by blocks of 8 rows gave way to [another scheduler](scheduling.md), and garbage is now [collected by the clock](history.md#wrong-guesses).

`benchmarks.crowd` puts 1,000 stand-in workers and 8 scans on one coordinator. The first run never finished. Reports came
4,000 times a second and a tick ran every 0.1 s, so the leader could not prove its lead in time. Every worker then retried
every 0.1 s at both coordinators, and a client got no answer for 60 s.

Each row adds to the one before. The machine was shared, so only large differences mean anything.

| Change | Cores | Beyond the hold, p50 / p99 | Load |
|---|---|---|---|
| None | collapse | | 45 |
| Hold, tick and retries grow with the fleet; a tick skips sums over all workers that it does not need | 0.69 | 138 / 594 ms | 46 |
| Collect garbage every 100,000 objects; results gather between reports | 0.44 | 53 / 326 ms | 43 |
| Holds differ by worker, so that those woken together drift apart | 0.68 | 20 / 200 ms | 22 |
| Stand-ins skip decoding settings; scans of 30 s, not 12 | 0.70 | 7 / 196 ms | 8 |
| Collect every 10,000 objects (dropped) | 0.69 | 8 / 207 ms | 11 |
| Collect every 1,000,000 objects (kept) | 0.69 | 10 / 238 ms | 9 |

Nothing changes for up to 250 workers. The hold stops at 1 s so that two reports fit in a lease. It costs a crowd's tail
up to 0.75 s, for which results gather.

That missed the goal of 50 ms at p99. Wrong guesses:

- That the collector made the p99. It did pause for 100 to 140 ms at 100,000 objects, and for 50 to 100 ms far more often
  at 10,000, to free at most 54 objects. Making it rare left the p99 where it was.
- That the stand-ins made it, by spending 3 ms on each scan's settings. They did not.

What is left is queueing on a loop that is 70% busy. In a profile, encoding answers took 20% of the samples, and ticks 9%.
Not tried: encoding each frame's record once for all workers, and splitting acceptance into shorter steps.

## Afterwards

Collecting garbage only every 1,000,000 objects was a mistake. A refusal that a standby passes on leaves a reference cycle,
and standbys grew from 73 to 250 MB under readers. At 100,000 they stay under 100 MB, and the crowd's p99 was no worse: 197 ms.

## Lines instead of requests

[Numbered calls on one connection](repeats.md) later replaced these.

A profile by time showed no single cause. The loop stood for 30 to 130 ms at each acceptance, at each scan's end, when 256
workers are woken and answer at once, and while results came. Most of that was HTTP: parsing, routing, middleware and headers.
Three alternating runs each on a quiet 32-core machine, p99 beyond the hold:

| Change | Before, ms | After, ms | Cores |
|---|---|---|---|
| Admission samples 64 workers' speeds; a look for frames decodes only new records | 166, 178, 212 | 127, 131, 177 | 0.61 to 0.62 |
| Also: calls to the leader go over pooled WebSockets, with a spare opened early (kept) | 153, 161, 213 | 89, 101, 121 | 0.63 to 0.50 |

A line carries one call at a time, so hedging and timeouts work as they did with kept-alive connections. On a faster machine
under other load, single runs gave 48 and 53 ms.

Collecting garbage every 3,000 objects, with rare full collections, was a wrong guess again. It made 65 pauses of 9 to 61 ms
out of 3, and p99 rose from 53 to 95 ms.

## Short turns

A trace of every stall of the loop, with the calls inside it, showed four causes. Times are from a busy machine.

| Stall | Remedy |
|---|---|
| 256 workers woken in one turn of the loop, and their next reports in another: 50 to 130 ms | Wake 64 a turn. Up to 64 workers are still woken at once |
| Encoding the same frames and settings for each worker: 14% of all CPU | Encode each once, and copy the bytes. That halved it |
| A tick of 21 ms on average | Keep each lease's rows and blocks, group workers by engine once, and list a block's holders only when it may be dealt. Now 10 ms |
| One collection of the middle generation, which walked every connection: 180 to 230 ms | Survivors move on at the next collection. The longest left during scans is about 50 ms |

A hold now ends by a plain wake-up instead of a cancellation, and a line renews its idle timer once a minute instead of at
every call. Dealing decides as before: old and new gave the same grants and due times in all 22,989 deals of the
coordinator's tests.

Alternating runs on a quiet 32-core machine, in ms:

| Change | p99 before | p99 after | Grants' p99 before | Grants' p99 after |
|---|---|---|---|---|
| The four remedies | 96, 101, 115 | 42, 43, 48 | 95, 107, 110 | 96, 102, 133 |
| Also the idle timer, and two copies fewer | 75, 81, 102, 102, 136 | 36, 38, 43, 43, 47 | 67, 87, 96, 98, 119 | 87, 101, 117, 126, 131 |

The median grant came 4 ms sooner, but the last grants of a run's worst acceptance came about 20 ms later: the requests
that now pass are served before them. The ranges overlap.

Options that lost, each tried on a busy machine:

- Waking 16 a turn gave a p99 of 21 and 45 ms, but moved the delay: the median grant took 57 and 70 ms, against 43.
- Making a tick wait until a woken crowd is answered changed nothing. In four pairs of runs, an acceptance's last grant
  came after 78 to 112 ms on average, against 79 to 110.
- aiohttp writes a large message's header separately. One write would save 8 of 40 microseconds, and `TCP_CORK` cost 5 more.

Dealing only in scans where something changed was not built. A scan's deal depends on the load from every earlier scan and
on the clock, and an acceptance needs all of that anyway. What is left is the acceptance itself: admission and a whole deal
in one step.

## The last comparison

Five runs on a quiet machine, in turns with commit 5a4a4a9, whose figures are in brackets:

| In ms | p50 | p99 |
|---|---|---|
| Lease request, beyond its hold | 1.2 to 1.3 (1.5 to 2.0) | 36, 38, 43, 43 and 47 (75 to 136). The longest took 85 |
| From opening a scan to each of its grants | 45 to 49 (42 to 66) | 87 to 131 (67 to 119) |
| A store's report, which is never held | 0.9 to 1.1 (0.9 to 1.3) | 13 to 15 (23 to 28) |
| Publishing slices | 37 to 45 (38 to 53) | 120 to 186 (94 to 210) |

The coordinator used 0.37 to 0.41 cores (0.46 to 0.53).

## A facility that loses a rack

`benchmarks.facility` runs eight beamlines on 100 stores and 1,000 workers in five racks, and stops the leader's rack at the peak. These came first, from profiles of a fifth of that and of the core alone. Their gains were not measured apart.

| Found | Remedy |
|---|---|
| Each report of a series' frames added up every worker's speed: 8% of the coordinators' time with 200 workers | Eight workers stand for all |
| The judge looked at every idle worker for each scan: over half of a tick | It looks at the teams |
| Idle workers made most of the calls | They report every 1.4 s, and are missed after 3.5. The first run had 2 and 5, which would break the promise that an outage shows in 4 s |
| Every worker kept a TLS connection to every store. With 15 stores, 1,000 workers never got ready on four cores | Beyond 32 stores, each greets eight |

The first whole run, on a quiet machine, had no late scan and no wrong slice. But tails went from at most 2.0 s before the loss to 12.5 after it, and the leader used 0.89 of a core.
A quarter of the three coordinators' time was in TLS handshakes. A connection to a standby was closed after 15 s of silence, and greeted every 20 s. So they were opened again all the time, and many were closed when the standby took over.
They are now greeted every 12 s. Also, the leader calls 25 stores a second back and not all, and a crowd's idle workers count towards the length of a tick.

That did not cure it. Two more runs on a quiet machine, of 74086924 and 11ea31dc, again had no late scan and no wrong slice.

| | First | Second |
|---|---|---|
| Worst tail before the loss; after it, s | 3.6; 18.1 | 4.4; 16.5 |
| The leader's cores (in its busiest 5 s) | 0.87 (0.97) | 0.81 (0.97) |

In both, a coordinator that was still running lost the lead to another, so the benchmark may have stopped the rack of a former leader.
The leader's one thread is full, and its beats probably queue behind its other work. In a profile of the core alone, with 1,000 workers and 100 stores, the ticks were two thirds,
mostly the judge. But the whole core was under half of a core with the profiler's own cost, so the rest is the shell's: over a thousand calls a second, readers and audits.

## Fewer products

These are single runs on a busy machine, so shares say more than times. The first table is of the leader's state machine alone, with 1,000 simulated workers and 100 stores at 10 GB/s.

| Part, in cores | Before | After | Change |
|---|---|---|---|
| The judge | 0.24 | 0.09 | It looks for rivals only once the link would allow a backup, and then among the team and 64 others |
| Windows | 0.07 | 0.04 | Each scan looks at its own leases, and not at all workers |
| Stores' reports | 0.08 | 0.05 | The racks in use are counted only for copies that share one |
| Admission; dealing | 0.08; 0.04 | 0.05; 0.02 | A scan's costs are worked out once (`work.py`). Each estimate had gone through its settings again. That helps the first two rows too |
| All | 0.63 | 0.36 | |

**Handshakes.** A coordinator now shakes hands with four nodes in each turn of its loop, the newest first. A lone one that was restarted under 1,000 bare workers led after 3.4 s, of which about 3 were its own start, and had them all within 12. Before, it had not led after 25.

**An idle leader** took 0.49 of a core for 1,000 bare workers. By `py-spy`, over half of that is sockets, TLS and the event loop, 7% its ticks, and 6% decoding the two lists of stores in each report. Those are now left out while they do not change.
So 0.2 of a core needs fewer calls, and not only cheaper ones. Holding idle reports for 2 s would save two fifths, but such a worker would then find a new leader a second later, and be missed a second later. That was not built. Crews would remove the calls.
