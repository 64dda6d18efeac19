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

**Cost.** One pass over the leases each second. It goes by the speed that a worker reports, so a path that is under three times slower is still not backed up. That has a test among the known issues.

**Tests.** The last four in `tests/coordinator/test_lateness.py`. `test_an_overloaded_shift_with_no_fault_backs_nothing_up` is in `test_admission.py`.
