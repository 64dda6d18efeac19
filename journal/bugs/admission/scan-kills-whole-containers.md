# A scan that killed whole containers never failed

The model that wrote [the witness](rows-that-kill-workers.md) left this open, with a test on the leader's core.

**Cause.** A witness that dies with its worker reports nothing, and the leader never blamed a scan for a lost machine.

**Fix.** `Deaths` counts the workers that vanish with the rows of a scan that has all its frames. Counting alone was rejected before, since
ordinary kills would fail a sound scan. Each of these conditions rules out one ordinary cause.

| Condition | Rules out |
|---|---|
| Twelve deaths on one row, with no slice in between | Kills at random, between which the scan gets on |
| Deaths within 3 s count once | A rack, or the leader's own network |
| A worker that reports again is struck off | Pauses and cuts |
| Three names, or all that there are | One bad machine |
| The worker held no other scan. From the sixth death on, the scan gets its workers to itself for 15 s | Another scan's deadly rows |
| Its transfers were not failing | A scan that could not have got on anyway |

**Cost.** Such a scan still kills workers while it acquires, and twelve or more afterwards. A takeover forgets the count.
A sound scan fails if every worker that takes one of its rows is killed, twelve times running. It keeps its frames.

**The first fix starved other scans.** Three crashes of one machine gave a long job all its workers, until its first slice. A model that tested the fix from outside found that, with
`suspect_scan_starves_live_scan`. It now takes six deaths that meet the other conditions, and lapses.

**Tests.** The last six in `tests/coordinator/test_failures.py`.
