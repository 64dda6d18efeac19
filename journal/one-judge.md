# One judge of late work

## Problem

Five modules judged bad work: lateness, relief, blockage, deaths and failures. They had 31 named constants in 629 lines, with the rule for waiting rows. A lease could be late, stuck or overdue, and a worker choked or shunned.
Each had its own measure: seconds behind the peers, paces that the workers timed and reported, or time spent in failed transfers. A silent worker's rows moved only when its lease ran out, after 2.5 s.

## Design

The leader measures one thing: how many times longer than expected a worker takes over summing and over returning, for as long as it has that work to do. Time with no progress at all counts in full after 1 s.
That gives one estimate of when the worker will be done, and one question: could quicker workers redo its rows clearly sooner? A lease is late or it is not. Errors, deaths and lost workers are one list of failed tries.
That is 17 constants in 507 lines. Blocked scans keep their own rule, on the judge's two timers, since no worker is quicker at a frame that cannot be read.

| Tried | What the scenarios showed |
|---|---|
| Make every verdict afresh unless a backup holds its rows | One quick worker that takes 72 rows task by task holds none between two tasks. The tail was 28 s against a deadline of 20. A verdict now stands once any of its rows was backed up |
| Charge a worker's time to the first scan that it is behind with | An earlier scan that keeps up can take nine tenths of a core, so the next one seemed slow and was backed up twice. Its expected time is now taken off |
| Estimate every worker at every look | It took 40% of a simulated Kestrel scan's time in a profile. Now only workers that may be a quarter slower are |
| The same patience on a full link | On 10 MB/s with no fault, nine tasks were backed up, since each chunk took seconds. A full link now gets four times the patience, and a backup's fetching counts in its cost |

Weighed and not built: one pace for each worker across all scans. Tiny scans take a hundred times their expected time, all of it latency, so that would mostly measure the mix.

## On real processes

One run each of `benchmarks.tail --ordinary`, with 96 x 1,024 x 800 on six workers. They shared four cores of a machine with a load of over 100, so only the differences say anything. The old judge was not run beside it.

| Fault | Tail, s | Backups | Updates repeated |
|---|---|---|---|
| None | 3.9 | 0 | 0 |
| A worker killed at the end | 5.1 | 5 | 24% |
| One paused at the end | 4.0 | 6 | 21% |
| One ten times slower for the last 6 s | 4.5 | 4 | 15% |

A backlog of 28 s on three capped workers had a lost share of 3.5% there, against a target of 2%. They computed for 97.9% of the time, and repeated nothing.

## Tests that changed

| Scenario | Before | Now |
|---|---|---|
| Several workers stop | Only one in 16 is late at a time | The tail grows by under 1 s, and no other row is repeated |
| A worker returns nothing for 2.5 s after the last frame | No backup | Only its rows are backed up, and the tail has the same bound |
| Three workers of four return nothing for 12 s | No backup | No row is repeated twice |
| One machine keeps dying, on a stage where nobody makes progress | | Its workers are so slow that none is late. The old judge never backed up a worker that hung if all others had failed once, and a new scenario checks that |
