# One model for admission

The stores' capacity is now [measured in another way](windows.md#the-stores-capacity).

## Problem

Release 0.4.0 accepted scans that then took 70 to 195 s against a deadline of 60, and refused some that fitted. Each of these had a
reproducer with no fault in it: a scan without a centre, closing flats, a disk of 20 MB/s, a link of 10 MB/s that nobody had
stated, a slow detector that held all the memory, and a day's backlog of re-runs. Sixteen clients that were refused again and again
deposed the leader 15 times in a minute, because every refusal stepped through every running scan on its event loop.

## The forecast

| Option | A refusal behind 100 to 200 scans | Verdict |
|---|---|---|
| Step a fluid through time, as 0.4.0 did | 90 ms at 100, every time | A storm takes all of the leader's time |
| The same in a thread | Not built | Python holds the GIL while it steps, and the state would have to be copied |
| A backlog for each resource, and the largest of them | Not built | It misses that stages follow each other. A scan that needs the link for 30 s behind one that needs the cores for 30 s takes 60 |
| Curves of what is left of each resource, on a fixed grid of times | 48 ms at 199 for the first, and 2 ms for each further one | Chosen |

Earlier scans go first, so a scan never changes the forecast of those before it. Each stage is then a queue with known arrivals and a
known supply, and Lindley's formula gives its backlog as one running minimum. The grid grows by 3% a step, so 545 points reach from
0.15 s to a year. A scan's end is moved down to a grid point, because moving it up would hide an overload of 3% in a long scan.

My first design charged the finishing of slices to the cores in the returning stage. A cold scan's own adding then had those cores
first, so its returning could not overlap it, and the Kestrel scan on 16 workers would have come out at 34 + 24 s. Finishing is now part of
the computing, of which only the adding can be done early.

## Closing flats

A declaration did not say when the flats come, and the bytes of a slice do not allow summing without them. So two scans with the same
declaration can have tails of 0 and 79 s, and no rule accepts the first and refuses the second.

| Option | Verdict |
|---|---|
| Assume that flats come first | It breaks the deadline, as 0.4.0 did |
| Go by the group's last scan | It breaks the deadline whenever a group changes its habit, which the shift's groups do |
| Assume that they come last, together with a lost machine and 85% of the deadline | It stacks two kinds of bad luck, and refuses more than it must |
| Two forecasts with one kind of bad luck each, and `flats_last` for those who know | Chosen. Packing and a detector's rate are treated the same way |

## Measuring

Timing single writes or transfers fails in both directions. A throttled disk looks endlessly fast under light traffic, and a disk with group
commit is busy all the time at any load. Three stores on one disk would each find the whole of it, unless they probe together.
So the leader runs every probe on all nodes at once, and traffic lowers a rate only while work queues. 0.4.0 forgot rates so that a bad
reading would heal. Now a refusal on an idle cluster asks for a longer probe instead.

| True rate, MB/s | Probed | Note |
|---|---|---|
| Link, 10 | 10.2 | |
| Disk, 92 | 120 | With a probe of 0.3 s. The throttle lets its first 0.1 s through at once, so the probe now has 0.5 s |
| Loopback | 590 to 3,300 | The probe ends at 8 MB a worker, and reads low. Stores on several hosts therefore get a longer one |

Pieces first grew with the average rate so far. By a reading of that rule, a disk of 100 MB/s whose sync takes 50 ms would have been found at
only a few MB/s. They now grow with the last piece's time, and the small ones are not counted.

On an idle cluster of four workers both probes had ended 0.7 s after the leader took over, inside its 0.8 s of grace.

## What the runs corrected

- I took the link for one queue. But each worker gets an equal share of it, whatever it is working on. At 200% of the link, a scan of 10
  rows sat on two workers and took 30.9 s, against 6.5 s in the ideal schedule. Such a scan is now spread over more workers, and the forecast
  allows a thin scan only its workers' shares.
- With only the tail to go by, a scan was accepted whose frames waited up to 20 s for a slow disk. A detector cannot hold that many, and a scan that
  stalls drops out of the forecast. Saving may now take a fifth of the deadline. With a deadline of 20 s that refused one scan of a shift at 60% of the disks,
  so 8 s are always allowed.
- Three stores that shared 0.15 of a core showed neither a busy core nor a queue at their gates. 57 scans were accepted, none was refused, and scans
  stalled 79 times, each time making room for more. Stores now report how long their event loops run late, and scans stall later while stores are busy.
- With stores short of CPU, a rush still delayed earlier scans, by 2.2 s on half a core and 8.7 s on 0.15. A frame that is kept waiting has been read
  already, and costs as much again when it is resent. So no queue for that resource is planned while an earlier scan is acquiring, and nothing is accepted
  while one is being held up. That is not a cure. On half a core the delay was then 1.3 and 3.3 s, and one refusal came with only 5.9 s of work to do. On 0.15
  the delay went, but a first batch that was accepted at the assumed rate took 68 s. The scenario was eased to half a core after that failure,
  which was wrong, and it failed there too, by 2.12 s against 2. It is back at 0.15.
- On a disk of 8 MB/s a rush delayed earlier scans by 4.3 s. A store's smallest window of 1 MB was itself a queue of 0.25 s there, which holds a detector
  with eight connections below its rate. With 256 kB the delay was 0.6 and 2.4 s in two runs.

## The order

Moving each re-run behind every new live scan would rewrite 200 headers for one acceptance. Instead, re-runs get orders above 2^50, and one is
rewritten only when it runs out of time. Whether it has time is read from the same curves: what is left of each resource between its
forecast end and its deadline must cover all the work that would pass it.

A scan that is only declared cannot be told from one that is about to begin. Dropping its claim at once would break deadlines in every rush, and
keeping it let three empty declarations shut out another group. It is passed only by a scan that needs to, and only if it is overdue or its group has
an earlier one without frames. While stores are busy nothing counts as silent, since they may be holding its frames back.
