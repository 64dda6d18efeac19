# Making the collapse happen on one machine

## Problem

With four beamlines on 256 workers, the leader of 0.5.0 stopped answering. An eighth of the rows on 96 local workers finished with no backup.
[The link](link-relay.md) served connections fairly and had no delay, so a heartbeat never waited. [The earlier crowd](crowd.md) moved no bytes.

## Options

| Question | Option | Verdict |
|---|---|---|
| The link | The kernel's `netem` | The development machine's kernel lacks it, and `up` must work without root |
| | The relay, with a queue for each machine and 1 ms each way | **Chosen.** A turn is 1 ms of the link, so a heartbeat waits about a millisecond for each busy connection, at any scale |
| The workers | Stand-ins that speak the protocol | Removed. Every change of the protocol breaks them, and they check no slice |
| | Real workers, about 20 to a process | **Chosen.** Each dials from a loopback address of its own, by which the link knows its queue |
| The scans | Fewer rows | It shrinks the tasks and results, which are the leader's load |
| | Fewer columns and frames, with the link and the cap on updates to match | **Chosen.** All 15,264 rows stay, and each takes a worker as long as at full size |

The new link and the new scaling were not tried apart, so it is not known how much of the collapse each shows.

## Runs

Each is one run. The *cap* gives a scan at most 48 workers, which also ended the collapse at full size. *Busy* is 16 cores that others used too, and
*quiet* is 32 that were never saturated. Leases and backups are as last heard from the leader.

| Code | Workers; scale | Machine | Result |
|---|---|---|---|
| 0.5.0 | 256; 1/8 | Quiet, but its host held back a tenth of the CPU time | Never done: the leader stopped answering, at 1.00 cores in its busiest 5 s. 175 backups |
| e902c4c | 256; 1/8 | Quiet | Done after 49.7 s. Worst tail 4.6 s, first look 0.4 s, the leader at 0.42 cores, and nothing repeated |
| e902c4c | 1,000; 1/8 | Quiet | Its last scans completed, with tails of up to 7.3 s. The run was stopped after 110 s, before it gave figures or a verdict |
| 0.5.0 | 256; 1/4 | Busy | Never done. 10,590 leases expired, 704 backups, and the leader at 0.81 cores |
| 0.5.0 | 256; 1/8 | Busy | A scan was refused, after 1,116 leases had expired |
| 0.5.0 with the cap | 256; 1/8 | Busy | Done after 50.8 s. Worst tail 7.5 s, the leader at 0.40 cores, and nothing repeated |
| 0.5.0 with the cap | 1,000; 1/8 | Busy | It never began to admit scans. Both coordinators were saturated while the workers joined |
| 0.5.0, `checker crowd` | 96 | Busy | 188 leases expired, and 15.5% of updates were repeated |
| Shortly before 34dada2, `checker crowd` | 96 | Busy | Every promise kept |

To repeat those of 0.5.0, copy `src/slicefarm/local/{relay,lane,pacing}.py` and `benchmarks/` of commit 93c4f59 over it, and drop `reserve_mb` from `crowd.py`.

## Wrong guesses

**The first collapse was the instrument's own.** It showed 8,045 expired leases, but the relay had run out of file descriptors. With four
stores in place of eight it held on a busy machine, and ran out again on a quiet one, where 0.5.0 opened 10,000 connections within 40 s. Now each
relay process serves at most about 100 workers, and they share one cap. Any complaint of theirs voids the run.

A saturated machine also slows the leader, so the output says for how long it was. A run that fails with a high figure there proves little.

For a shift that is short of the stores' CPU, capacity was first a fixed 5 ns for each byte written. At a nominal 100% only 1% of the work was
then done in time, on a busy machine. The capacity now comes from a run of the same release with nothing short.
