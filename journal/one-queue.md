# One rule for the queue

## The problem

Scans went in the order of acceptance, with six rules of passing, three of reordering, and rescues. Each was added for one bug. Together they broke the fifth promise on purpose:
any live scan passed a re-run, and other groups passed any scan with a deadline over 60 s. Ten small scans cost such a job 6.5 s, where 2 are promised.
The rescues also forecast the whole queue in three orders every 0.3 s, and the lane for tiny scans was lost at a takeover.

## The rule

Each scan has a time by which it will end, and the earliest goes first. A new scan moves up from the back, one scan at a time, and each step is forecast in both orders.
It stops at a scan that would become late, or would have lost over 2 s in all. A scan that does not do as it was forecast takes the same walk again. `admitting/queueing.py` has all of it.

| Option | Verdict |
|---|---|
| Sort by each scan's deadline | Not built. Nearly all deadlines are 60 s, so this is the order of last frames, and any later scan may cost an earlier one most of a minute |
| Let later scans use up the slack between a scan's forecast and its time | Not built. Forecasts leave out a worker, so slack grows as a scan runs, and using it is a real delay |
| Sort by times that slide with the detector, volume by volume | Not built. The forecast has a series at one place, so admission would judge another order than the one that runs |
| Blame any scan that has passed its time | Not built. When the whole cluster slows, the first scan passes its time first, and would give way to later ones |
| **Charge each scan the difference that a passing scan makes** | Chosen |

The time is the header's `order`, in milliseconds, kept between its neighbours'. So a scan goes anywhere with one write. Orders lie above 2^50, where release 0.10.0 keeps their sequence and does not count on from them.
What a scan has lost is in its header in steps of 0.25 s, which is at most eight writes.

## The conflicts

| Between | Decided |
|---|---|
| An accepted re-run or long job, and later scans that want to get in | The accepted one. Later scans wait or are refused |
| The same, if it has a `deadline_s` of 86,400 | It has asked to wait. `submit`, `watch` and `rerun` have always said that this way, and without it one re-run of a series would shut out every detector for an hour |
| A long job, and other groups that have not come yet | Beside other groups, a job of over a minute must have no deadline. That replaces the rule that it fit on its share |
| A scan that is declared and silent, and another group | The declared one, until it stalls after 15 s. The limits on shares then hold its group back. A review found that one large scan, cancelled and declared anew, escaped those, so a group that has left a place unused is held to its share too |
| A scan that sums again, and a later one that would be late | The later one, whose forecast still holds |
| A resumed scan with all its frames, and its group's share | Its deadline |

## What random traffic showed

Fourteen scans of random shapes, rates and deadlines were offered to three or six workers of `BusyStage`, half of the time with short memory. Each seed ran again with only its first one, three and six scans, and the tails were compared.

| 300 seeds | Accepted, of 4,200 | Mean tail, s | Late | Seeds in which a scan lost over 2 s | The most that one lost, s |
|---|---|---|---|---|---|
| The old rules | 3,530 | 2.5 | 0 | 3 | 3.2 |
| The first form of the rule | 3,873 | 2.0 | 0 | 7 | 8.9 |
| **As it is** | 3,614 | 2.4 | 0 | 4 | 3.4 |

- **The fluid hid the busiest worker.** A live scan had all its rows on one of three workers, and took 47% of it. Seven later scans passed it, each at almost no cost to the cluster as a whole, and it lost 2.8 s. Losses are now forecast as if all scans' busiest worker were the same.
- **Sums that have not begun are not free to evict.** A scan whose flats came last lost its memory for nothing, got it back on half the workers, and had twice the tail. And in `overload --scarce memory` four scans passed one that had no memory yet, and cost it 3.4 s. So a sending scan is not passed while memory is short, and the last in the queue gives its memory up first.
- **Early parts were in no forecast.** The rescues made up for that. The likely outlook now has them, so it sees what passing costs a scan whose sectors fill the link.
- **A store's CPU serves frames in no order.** And a detector with eight connections does not catch up as a fluid would: on slow disks, a rush of short scans passed it and cost it 2.3 s. So no scan whose frames would have to wait passes a sender.

**What is left** is in the dealing, and the old rules had it too. In three of the four seeds memory is short, and the earlier scan's rows go unevenly to the workers that have room, or come back so after a loan.
In the fourth a scan was charged 1.0 s and lost 2.1. Neither was mended, and the first has an expected failure.

## The link leaks past the order

A model testing from outside sent small scans behind a large one on a link of 3 MB/s, where a slice takes a quarter of a second, and killed the leader. The large one's tail went from 21.5 s to about 30, against 23.6 at most without the takeover.
The order and the charges were intact. Two things give the link to scans that wait. A new leader sets no windows until its first round, so all set out at once.
And few long transfers make a full link look under 80% used, so every scan gets one on each worker. In one run that burst then raised the link's reading to 4.5 MB/s, which kept it so. On crowded cores some also got through before the takeover.

| Two runs each, on a crowded machine | The large scan's tail, s |
|---|---|
| No spare transfers in a term's first 5 s | 28.3, 31.5 |
| None at all | 28.0, 28.0 |
| Until the first round, a window only for each worker's first scan | 30.6, 31.4 |
| The last two together | 23.7, 25.0 |

Without spare transfers, one stuck worker would stop every later scan. So they stay, and two things changed:

- **Workers keep their windows** until a new leader has had its first round. A window for each worker's first scan would still open the link to a worker that has only later ones.
- **Each scan that is let through is charged** one transfer on each of its workers, against what the link has lately left unused. Before, the room for one transfer on each worker let all scans through, whose many transfers then kept the link looking idle.

`experiments/link_leaks.py` has the story in the simulator: 80 slices, and twelve later scans of three. One of those passes by the rule, and costs about 0.8 s.

| The large scan's tail, s | Alone | Before | Kept windows | With the charge too |
|---|---|---|---|---|
| A takeover, simulated | 19.0 to 19.1 | 29.5, in one seed | 19.7 to 20.3, in twelve runs | 19.7 to 19.8, in six |
| A takeover, with real processes on crowded cores | 19.7 | 27.1, 26.7, 26.1 | | 20.2, 20.1, 21.0 |
| All stores paused for 3 s, simulated, in two seeds | 21.5, 22.5 | | 28.3, 29.2 | 22.7, **25.4** |

**What is left:** a pause of all stores looks just like room, so later scans can still take about as long of the link as it lasted.
At a tenth of that link, with slices that go ten to a request, a request took 2 s and later scans cost 3 to 10 s with no fault at all, even with the charge.
A transfer was taken to be one slice. It now counts as a whole batch, and six seeds lose 1.2 to 1.4 s, with or without a takeover.

## The leader's time

With 1,000 workers and 150 re-runs of the Kestrel scan waiting, on the pure core and a crowded machine:

| ms of CPU | A tick | Accepting a re-run | Accepting a live scan, with its round of dealing |
|---|---|---|---|
| The old rules | 530 to 650 | 480 to 520 | 620 to 790 |
| The rule | 440 to 460 | 860 to 1,170 | 670 to 1,140 |
| With runs of rows found at once, one look at the least load, and one outlook for work without a deadline | 170 to 210 | 200 to 270 | 410 to 500 |

With twelve live Kestrel scans and no backlog, the core took 0.54 of a core before and 0.53 after. Keeping each scan's settings for its engine looked like a fifth of that under the profiler, gained nothing without it, and was dropped.

## The checks

All these are single runs at a load of 50 to 110 on 32 cores.

| `overload --scarce` | Earlier scans' delay, s | Before the last mends |
|---|---|---|
| `compute`, `link` | 0.0, 0.5 | 0.2, 0.7 |
| `disk` | 1.6 | 2.3 while bursts passed senders, and then 1.2 |
| `memory` | 0.3 | 3.4, and then 0.4. Those two also had a refusal of 1.6 s, on the most crowded cores. An admission's CPU was as under the old rules |
| `sums` | 1.6 | 3.5 |
| `stores` | It ran out of its 400 s while reading back, beside two other checks | Every promise was kept |

`day --periods 42` ran only on the old rules, at that load. It kept `level_usage`, with the leader going from 139 to 161 MB. Its tails tripled when the load came, and 21 scans were refused for `stores`, so it did not pass.

`overload --scarce stores` at the old pace of 8 s still has two of its three lone scans refused, and keeps every other promise. The order does not change [why](bugs/admission/admission-misjudges-starved-stores.md#an-attempt-at-the-old-pace):
they need 21 s of stores whose CPU keeps no order, so accepting them delays the first. That is a conflict too, and goes the same way.

## Tests that changed

Most tests of the rescues pass as they were, in `test_overruns.py`. `Stage.accept_first` makes a scan that nobody may pass.

| Tests | Change | Why |
|---|---|---|
| Forecasts behind an earlier scan: two in `test_admission.py`, four in `test_series_forecasts.py`. `two_scans` in `test_progress.py`, the choked worker in `test_judge.py`, the sender that catches up | The earlier scan cannot be passed. The assertions stay | The small scan would now pass, and be accepted |
| All of `test_series_overruns.py`, three in `test_overruns.py`, the failing series in `test_failures.py`, the surplus in `test_judge.py`, first frames that come at once | They assert the order, the tails, or that a place is judged again | They read fields of the old rules. A new leader no longer knows of time that was lost before, since that is in the order already |
| Early parts leave the link | The small scan has it at once, and not after 8 s | It ends first |
| A live scan passes an urgent re-run, one with a deadline of 30 s, or a follower. A burst passes a backlog. Small scans pass one with a deadline of 600 s | They pass only those without a deadline. The others are checked to lose under 2 s | The first conflict |
| A small scan does not pass one that is sending. Only so many tiny ones are let through. A small scan is refused beside a series without a deadline | It passes, unless it would take the memory. The large one's tail is checked | The rule |
| Three on scans that were only declared | They keep another group out until they stall | The fourth conflict |
| A long job needs a deadline that its share can meet. A group is held to its share while another waits | It needs none. The second's backlog has deadlines | The second and third conflicts |
| Only a fast sender's surplus waits | The whole scan is passed, and both end in time | No scan has two places now |
| A storm of refusals | 15 forecasts for each, where it was 5, and up to five of the queue, where it was two | Each refusal tries one step forward, and there are more outlooks |
| The expected failure on a rush | Plain. The small scans may be refused | It asked for 6.5 s of work before a 39 s job at a cost of 2 s |
| The expected failures on a sending scan's place, and on a resumed scan's share | Removed. The first's tails are checked in `test_overruns.py`, and `test_shares.py` has the second as decided | The last two conflicts |
