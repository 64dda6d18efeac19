# A rush onto workers that are short of memory can be late

**Open.** A model that reviewed the checks found it, in the first run of its new scenario, `python -m checker overload --scarce sums`.

**How it showed.** Four workers have room for about one scan's sums, and are offered 1.7 times what their caps allow. Each run had three cores of a busy machine for the cluster and the checker. They were full in both runs in which that was sampled.

| Run | A scan's computing | Time a scan in the rush | Worst tail | Broken |
|---|---|---|---|---|
| The scenario | 1.05 s | 1.75 s | 62.8 s | `deadline_met`, by 27 of 102 scans |
| Again, with a lint on the same cores for part of it | 1.05 s | Not measured | 67.3 s | `deadline_met`, by 18 of 87, and `earlier_scans_undelayed` with 2.07 s |
| With 500 MB a worker | 1.05 s | 1.2 s | 42.0 s | `quick_refusal` with 3.0 s, and `earlier_scans_undelayed` with 2.2 s |
| With caps of 0.015, for 0.05 | 3.5 s | 4.0 s | 41.1 s | Nothing |

**Likely cause.** It is read from these histories, and not traced in the code. With so little memory each scan takes about 0.4 s more than its computing, even before the rush. The forecast seems not to count that.
The slack for a lost worker covers it until the cores run short too.

**No fix was tried**, for lack of time. The scenario keeps the caps with which it failed. It has not been run with cores to spare.

**Test.** `test_a_rush_onto_workers_that_are_short_of_memory_makes_no_scan_late`, which is expected to fail.
