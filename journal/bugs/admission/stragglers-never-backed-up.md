# Some stragglers were never backed up

A model that tested 0.7.0 from outside found three forms. The first was a known miss.

| Script in `overload/` | Cause | Fix | Tail before | After | Deadline |
|---|---|---|---|---|---|
| `slow_worker_never_backed_up` | A worker under three times slower never fell behind, and nothing looked at the deadline | `Relief` judges each lease against the deadline | 24.6 s | 2.5 s | 15 s |
| `slow_uplink_hidden_by_next_scan` | Adding any scan's projections made up for slices that did not come | Only work that really goes first counts | 59.7 s | 3.4 s | 20 s |
| `scan_given_to_slowest_worker` | A team was picked by load alone | Workers over twice as slow as the fastest come last | 28.8 s | 0.1 s | 10 s |

**Why not a smaller margin.** Machines and paths differ by that much with no fault, and backups may then repeat only 1%. `Relief` acts only where the deadline is in danger
and a backup would really be sooner, so it needs no bound on the number of workers. A lease must also be behind the saved frames, since a long scan's
tail is a small difference of large times, which noise in one speed would swing.

**The first fix repeated too much.** In simulated shifts at 200% it backed up tasks that only waited behind earlier scans, and repeated 1.0 and 1.9% of the work in two of three.
The worker must now be slower than others, too. No shift repeats anything.

## Slow paths, and many slow workers

That fix went by the speed of adding alone, and compared a worker with the slowest of the fastest quarter. A model that listed the open bugs showed the first gap, and one that read the code suspected the second.

| Case | Tail before | After | Deadline |
|---|---|---|---|
| A real cluster behind 3 MB/s, whose scan's only worker can send 1.6 MB/s | 22.1 s | 13.1 s | 15 s |
| Simulated: one of eight workers returns at 40% | 13.6 s | In time | 13 s |
| Simulated: six of eight fetch too slowly | 24.9 s | In time | 18 s |
| Simulated: three of four turn slow at adding | 16.5 s | In time | 15 s |

**Fix.** Each worker times its own transfers, and reports what a byte and a slice of each scan take. `Relief` forecasts each worker's end with those, and offers its rows to any worker that is quicker at
anything, so the number of slow ones no longer matters. An overdue task ends once its backups have caught up, or both would send the same slices over one link.

**Weighed and not built.** The leader could divide a worker's bytes by the time. But transfers count only when they end, so one with eight slices under way would look eight times too slow.

**Wrong guess.** I first took an untried path to be like the team's usual one. On the real cluster the team was one worker, since the link was the limit, so nobody counted as quicker.

**What cannot be helped.** A task's rows are summed together, so a backup redoes all of them. If the quick workers have no time for that, the scan is late. Paths are not judged while the stores are busy, since those keep some workers waiting longer than others.

**Cost.** One pass over the leases each second, and two numbers for each scan in a worker's report. If the link itself has become slower than the leader knows, a lone worker of a late scan is backed up once in vain.

**Tests.** Those from `test_workers_that_turn_only_twice_as_slow_are_backed_up_if_their_scan_would_be_late` on in `tests/coordinator/test_judge.py`, and `tests/worker/test_paces.py`.
`test_an_overloaded_shift_with_no_fault_backs_nothing_up` is in `test_admission.py`.
