# One judge of late work

## Problem

Five modules judged bad work: lateness, relief, blockage, deaths and failures. They had 31 named constants in 629 lines, with the rule for waiting rows. A lease could be late, stuck or overdue, and a worker choked or shunned.
Each had its own measure: seconds behind the peers, paces that the workers timed and reported, or time spent in failed transfers. A silent worker's rows moved only when its lease ran out, after 2.5 s.

## Design

The leader measures one thing: how many times longer than expected a worker takes over summing and over returning, for as long as it has that work to do. Time with no progress at all counts in full after 1 s.
That gives one estimate of when the worker will be done, and one question: could quicker workers redo its rows clearly sooner? A lease is late or it is not. Errors, deaths and lost workers are one list of failed tries.
Blocked scans keep their own rule, on the judge's two timers, since no worker is quicker at a frame that cannot be read.

| Tried | What the scenarios showed |
|---|---|
| Make every verdict afresh unless a backup holds its rows | One quick worker that takes 72 rows task by task holds none between two tasks. The tail was 28 s against a deadline of 20. A verdict now stands once any of its rows was backed up |
| Charge a worker's time to the first scan that it is behind with | An earlier scan that keeps up can take nine tenths of a core, so the next one seemed slow and was backed up twice. Its expected time is now taken off |
| Estimate every worker at every look | It took 40% of a simulated Kestrel scan's time in a profile. Now only workers that may be a quarter slower are |
| The same patience on a full link | On 10 MB/s with no fault, nine tasks were backed up, since each chunk took seconds. A full link got four times the patience, and a backup's fetching counts in its cost |

Weighed and not built: one pace for each worker across all scans. Tiny scans take a hundred times their expected time, all of it latency, so that would mostly measure the mix.

## Needless backups

Two small scans on a link of 3 MB/s had 50 to 85% of their updates repeated with no fault, and a full-size run on 64 machines 12%. A trace of each look showed the first cause at once: every window was infinite.
The leader cleared them just before it judged, so a scan that waited for its turn on the link seemed thousands of times too slow. The fourfold patience above had been fitted to that fault. The scenarios missed it, since their workers fetch for free.

| Change | Why, and what it gave |
|---|---|
| Judge before the windows are cleared, and expect no progress within less than a chunk | That run had no backup, and tails of 11.3 and 18.2 s. Before, they were 11.6 to 15.1 and 19.7 to 20.8 |
| A verdict is noted as acted on before it is made afresh | The huge slowness had hidden that it was dropped in between |
| A doubt must last up to 2.5 s while others fill the link, or the last frame is far off | The bursts at full size that were looked at came with 3 to 20 s of the scan left |
| Fetching excuses a worker while one straggling frame holds up its adding | With all of these, the next full-size run had no backup |
| If most workers stand still, the others wait until they could soon no longer save the deadline | A standstill of 2 s had been taken for a pace of 2 s a slice |
| A task that ends between two looks is credited by its slices | Workers with tasks of 0.3 s seemed to get nothing done. Only the half second of doubt had hidden that. Without it, a simulated rush had a tail of 85 s, and 53.5 with this |

**Failed.** Putting a verdict off for as long as the others' slices fill the link is free on paper, but a stuck worker then went unnoticed for over 5 s.
Counting fetched frames as progress was worse. The adding of those frames then earned nothing, two sound workers of three were shunned, and a tail of 17 s became 34. So a verdict that nobody acts on now lapses after 4 s, and not 30.

## Faults at a scan's end

A silent worker used to be timed like a slow one, which took 2.3 s. Within 2.5 s of the last frame, its rows are now late once its report is 0.75 s overdue.

These are single runs of `benchmarks.tail --ordinary --fault`, with the fault at the last frame. The small scan is 96 x 1,024 x 800 on six workers, on four busy cores.
The other is an eighth of the Kestrel scan behind 125 MB/s, on 14 cores of a quiet machine without AVX-512. There it takes over 2 s just to fetch a lost worker's rows again.

| Tail, s | Small | An eighth |
|---|---|---|
| A worker paused | 1.9 | 3.8 |
| A worker ten times slower | 2.2 | **6.1** |
| A store paused | 2.1 | 2.7 |
| The leader and its ledger member paused | 2.9 | 3.3 |

The slow worker's own slices had counted as a queue on the link, which lengthened its grace. Now only the others' do, and a doubt need not last once most of the team is done. That left **5.6 s** at an eighth, which still misses the target of 5. A killed worker left 3.6 s.

A backlog of 28.6 s on three capped workers took 29.2 s, in one run. That is a lost share of 1.9%, where it had been 3.5% on a busier machine. No change was aimed at it.

## Tests that changed

| Scenario | Before | Now |
|---|---|---|
| Several workers stop | Only one in 16 is late at a time | The tail grows by under 1 s, and no other row is repeated |
| One machine keeps dying, on a stage where nobody makes progress | | Its workers are so slow that none is late. The old judge never backed up a worker that hung if all others had failed once, and a new scenario checks that |
