# Admission misjudges stores that are short of CPU

The manual of 0.7.0 admitted it, and `python -m checker overload --scarce stores` shows it. Three stores share 0.15 of a core. After [their own fix](bug-starved-stores-collapse.md) the run ended, with 23 scans accepted,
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
