# Admission misjudges stores that are short of CPU

The manual of 0.7.0 admitted it, and `python -m checker overload --scarce stores` shows it. Three stores share 0.15 of a core. After [their own fix](../upkeep/starved-stores-collapse.md) the run ended, with 23 scans accepted,
17 refused and tails of up to 138 s. I logged the leader's gauges through it, at a load of 90 to 140 on 32 cores.

| Phase | Cores that the leader counted on | A disk, MB/s | Frames a second |
|---|---|---|---|
| One scan | 30 | 1,298 | About 20 |
| After the batch of nine | 3 to 5 | 6 | About 40 |
| A minute into the rush | 30 | 0.3 | About 20 |

**Causes.** One scan's eight connections never queue at a gate, so it teaches nothing. Starved writers look like a busy disk, which then takes the blame. Starved stores miss heartbeats, and nothing is
learned while one is silent. Meanwhile the gauge doubles every 30 s.

**Fix.** Linux counts how long a thread waits for a core, under a quota too. In that check each store was ready to run 80% of the time and ran for 5%, from the first scan's second second on.
Stores report that time, and `Starvation` then takes what they got as their cores, even while one misses heartbeats. No disk is blamed meanwhile.
A frame took 4 to 7 ms there, against the model's 0.25, since batches shrink to one frame. So that cost is learned too, and is forgotten once the stores have their cores.
A probe of 0.25 s finds a quota before the first scan, and renews the reading every 20 s while the cluster is idle.

The rule that 0.6.0 had dropped is back in a narrower form: frames may not wait over 2 s for the stores' CPU beside a scan that is still sending, unless all the work takes under 6 s, which must be accepted.

| The check, one run each | Worst tail | Broken |
|---|---|---|
| Before | 138 s | `deadline_met`, `earlier_scans_undelayed` |
| With the new readings alone | 39 s | `earlier_scans_undelayed` |

For the second row, a refused scan of the check's batch of nine was offered again. The check used to stop there, but those nine are 90 s of saving, and accepting them together was this bug.

**Wrong guess.** I first scaled what they got up to being ready all the time. Under a quota that gave 0.18 to 0.24 cores for a true 0.15, and two slow scans were accepted where one fits. A model that worked on the stores found that.

**Weighed and not built.** Learning the stores' general speed faster while they starve would refuse large scans long after the cores came back. Taking every unmeasured store to be slow would refuse the Kestrel scan.

**Undone.** The same rule for disks refused part of the batch of nine in `overload --scarce disk`, which must be accepted. Without it, two runs on a busy machine delayed earlier scans by 1.58 and 2.01 s, against a limit of 2. So that stays open, with `test_a_rush_onto_slow_disks_delays_no_earlier_scan`.

**Left.** A limit that is put on running stores is unknown until they have had four seconds of traffic, or are probed. Scans that are accepted before then can be late, as after any other fault.

**Cost.** A cluster's start takes 0.25 s longer. On a machine so crowded that the stores get under 0.4 of a core each, fewer scans are accepted. A burst of scans that are heavy on the stores' CPU is taken more nearly one at a time.

**Tests.** Those from `test_stores_that_wait_for_a_core_get_only_what_they_can_save_and_no_disk_is_blamed` on, in `tests/coordinator/test_measuring.py`.

## Three more causes

The check needs 114 frames a second from 0.15 of a core. On a machine with a load of 60 to 100, whose caches are always cold, the stores saved 13 to 20, and the check ran out of time.
Timing each task's steps and each thread's jobs showed a third of their CPU going to idle chores, and half to what a batch costs however small it is. The rest was flat.

| Cause | Change | By itself, one or two runs each |
|---|---|---|
| Batches held 1.2 frames. Saving one took longer than gathering the next, so several were under way and shared the CPU | A strained store lets its batches end before it sends more | Three scans went from 13 to 19 frames a second. One alone gained nothing |
| Readers were meant to get a ninth, and took over half. The gate meters only reading, but the connection, the link's signature and the look at the ledger cost more | The leader hands out links in turns while each store has under an eighth of a core | Twenty reads a second took a scan from 20 to 49 s. Now it took 16.6 and 16.5 s beside them, and 17.8 and 13.6 s alone |
| The reading that admission kept was the last one, of a scan's end, when a few frames bear all the chores | It is now a mean over 10 s, with the cost weighted by frames | Stores that had just saved 98 frames a second refused a third scan of 38. Now they take it |

To see the logic apart from the machine, I gave the stores 0.45 of a core with the same pauses, and tripled the leader's threshold for readers. That is not the check, but it is about what cold caches had cost.
With all three changes it kept every promise, in one run, and earlier scans were delayed by 1.76 s of the 2 allowed. Readers had a sixth there, so their turns were then halved.
**The check as it is was not seen to pass, and cannot on so busy a machine.**

| Tried or weighed | Outcome |
|---|---|
| One store for all frames, so that batches hold eight | 30 frames a second against 19. That is far too few still, and a plain client would have no other store |
| Dropping the rule that frames wait only 2 s beside a sending scan, since the gate keeps an order | With 0.27 of a core, two later scans took the first one's tail to 3.7 and 3.9 s. The rule stays |
| A queue of readers at the leader | Not built. Each turn would go to a reader who is about to give up, so turns go by lot |

## The check asked for what the promises forbid

On three cores that only one other check used, a model ran it to its verdict in about 230 s. The stores saved a scan of 303 frames in 7 s. Every promise was kept, but two of the three lone scans were refused, so their pairs could not be compared.

Those three send 909 frames in 8 s, which is 21 s of saving. Their frames would wait 13 s, and a detector may have to hold them for only 12. Acceptance is promised only under 6 s. So the refusals are right, and no fix of admission could pass.

**Change.** For the stores alone, the three scans are paced to 80% of what the batch showed, and never faster than before. All three pairs must still be compared, to the same 2 s, and they now spend 29 s beside the rush and its readers in place of 8.
The check then kept every promise, with a delay of 0.20 s and a worst tail of 8.5 s, in one run. At 95%, in a shortened run, one scan of the six was refused.

**Why it ran out of time.** Such stores take the ten timed scans one at a time. At the 13 to 20 frames a second of a busy machine, those alone are 150 to 230 s of the 400, and the other phases need about 190. That is reckoned, since no run here ran out of time.

A model that reviewed this change held that quicker stores could pass the old form. So that stays as an expected failure, and the paced scans take at most 32 s.

## An attempt at the old pace

| One run each | The three scans | Earlier scans' delay | Worst tail |
|---|---|---|---|
| As it is | Two are refused | 1.9 s | 10.5 s |
| Frames may wait half the deadline, and 30 s of saving is always accepted | All are accepted | 4.6, 7.4 and 12.3 s | 41.9 s |

So accepting them breaks the very promise that they are there to check, and was undone. Only cheaper saving could pass both.

## A virtual network

Where tunnels take two thirds of the stores' machines, an idle store's probe of its cores shows nothing. The leader learns it once frames queue, which is too late for the first scan.
On the stage, counting on only a third of the cores refuses a scan of 8 s of saving that healthy stores have the time for. So that was not kept.
Measuring the whole machine's CPU during the link's probe might work. It was not built, since no separate machines were there to try it on. The case is an expected failure.
