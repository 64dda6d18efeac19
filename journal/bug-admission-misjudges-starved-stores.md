# Admission misjudges stores that are short of CPU

**This is open.** `python -m checker overload --scarce stores` shows it. Three stores share 0.15 of a core. After [their own fix](bug-starved-stores-collapse.md) the run ended, with 23 scans accepted,
17 refused and tails of up to 138 s. I logged the leader's gauges through it, at a load of 90 to 140 on 32 cores.

| Phase | Cores that the leader counted on | A disk, MB/s | Frames a second |
|---|---|---|---|
| One scan | 30 | 1,298 | About 20 |
| After the batch of nine | 3 to 5 | 6 | About 40 |
| A minute into the rush | 30 | 0.3 | About 20 |

**Causes.** One scan's eight connections never queue at a gate, so it teaches nothing. Starved writers look like a busy disk, which then takes the blame. Starved stores miss heartbeats, and nothing is
learned while one is silent. Meanwhile the gauge doubles every 30 s.

**What might work.** A store could report how long it waited for a core, which Linux counts. That was not built: on any crowded machine it would lower the capacity
at once, and there was no time to try that widely. It would not pass this check either. The check stops if any of its batch of nine is refused, and that batch took about 70 s against a deadline of 60.
