# A rush onto workers that are short of memory can be late

A model that reviewed the checks found it, in the first run of its new scenario, `python -m checker overload --scarce sums`.

**How it showed.** Four workers have 2 MB each for sums, and are offered 1.7 times what their caps allow. Each run had three cores of a busy machine for the cluster and the checker. They were full in both runs in which that was sampled.

| Run | A scan's computing | Time a scan in the rush | Worst tail | Broken |
|---|---|---|---|---|
| The scenario | 1.05 s | 1.75 s | 62.8 s | `deadline_met`, by 27 of 102 scans |
| Again, with a lint on the same cores for part of it | 1.05 s | Not measured | 67.3 s | `deadline_met`, by 18 of 87, and `earlier_scans_undelayed` with 2.07 s |
| With 500 MB a worker | 1.05 s | 1.2 s | 42.0 s | `quick_refusal` with 3.0 s, and `earlier_scans_undelayed` with 2.2 s |
| With caps of 0.015, for 0.05 | 3.5 s | 4.0 s | 41.1 s | Nothing |

Two more runs of the scenario had tails of 64 and 67 s.

**Cause.** A worker has room for 7 of a scan's 128 rows, so each scan fills the memory 4.6 times, and not once as was first thought. A full worker gets its next task only when the last one's slices are published, and then has to fetch.
Sampled in the rush, every worker held 7 rows and computed for only 49 to 65% of the time. That is about 0.16 s of idling after each 0.23 s of work, or 0.09 s by the times before the rush. The forecast took memory to pass from task to task at once.

**Fix.** A scan's demand on the cores includes 0.1 s for each time that its tasks fill the workers' memory. Where memory is ample, that is next to nothing. The scenario, unchanged and on three cores, then kept every promise, with a worst tail of 47 s.

**Cost.** Short memory refuses sooner. The scenario had 91 scans accepted for 97, and the first refusal came with 35 s of work unfinished, for 46 s. A scan that just fills the memory is forecast to take 0.1 s longer.
Where a worker holds several tasks, some of the idling overlaps, and is counted all the same. Nothing runs slower.

**The other scenarios**, on three cores each. `compute` and `memory` kept every promise. `link` broke `quick_refusal` once, with 1.43 s, while tests and other clusters ran on its cores. Without those it kept every promise, and refused within 0.3 s.
`disk` broke only [what it broke before](rush-on-slow-disks.md).

## On full cores

The 0.1 s was the idling on a quiet machine. Where a task waits 0.25 s for its first frames, the simulation had a tail of 61.8 s, and of 60.3 s with a worker lost.

**Fix.** Admission cannot know which it will be, so it counts 0.3 s. Counting that in full would refuse work that `fitting_work_accepted` says must fit, so the doubt adds at most 55% to a scan's computing. The tails are then 54.6 and 53.5 s.

**Cost.** That rush has 23 scans accepted, for 26. A scan that just fills the memory is forecast to take up to 0.3 s longer.

**Failed attempt.** I cut tasks to half a worker's memory, so that one is fetched while the other is added. With all workers the tail fell to 51.6 s, but with one lost it rose to 75.6 s, with 33 needless backups.
The memory is the limit, and each row still holds it while it waits for frames. Fetching before the memory is free would cure that, and was not tried.

**Tests.** `test_a_rush_onto_short_memory_is_in_time_although_workers_idle_between_tasks` has a tail of 71 s without the fix. It replaces the long test that ran the scenario and was expected to fail.
`test_a_rush_onto_short_memory_and_full_cores_is_in_time_even_if_a_worker_is_lost` covers the rest.
