# Workers whose slices took very long were not backed up

A model that tested [the fix for slow paths](bug-stragglers-never-backed-up.md#slow-paths-and-many-slow-workers) from outside found it, with `slow_uplinks_have_no_pace.py`. **It is mended only in part.**

**How it showed.** Two workers shared an uplink of 100 kB/s. Their scan had a deadline of 20 s, and was not complete after 40 s, while the other workers idled.

**Cause.** A pace came only from transfers that had ended, and theirs took over 30 s. An unknown pace counts as the usual one, so they were never in danger.
And a sound worker could return all its slices between two reports, or two of the leader's looks. Its pace was then unknown too, and it counted as one of the slow.

**Fix.** Transfers under way set a lower bound on the pace, once they have taken 2 s. A worker reports a scan's paces once more after its last task, and the leader notes them at every report.

| Slow workers | Tail before | After, in one run on full cores |
|---|---|---|
| 2 of 4 | Over 40 s | 19.1 s |
| 2 of 8 | 35.5 s, and over 40 s | 14.4 s |

**Wrong guess.** I first mended only the sound worker's pace. That passed in the simulation, whose slices go one by one, and changed nothing on a real cluster.

**Left.** The bound shows the danger only once over 40% of the deadline has gone. If the sound workers need longer than the rest, the scan is late. A backup can also go to another slow worker, and is then backed up in turn.

**Cost.** A store that hangs for long can make a late scan's workers look slow, and have their rows repeated in vain. Nothing was timed.

**Tests.** `test_a_path_on_which_nothing_ends_shows_how_slow_it_is_at_least`, `test_a_scans_paces_are_reported_once_more_after_its_last_task`, and the last two in `tests/coordinator/test_lateness.py`.
`test_a_scan_is_in_time_if_the_slices_of_most_of_its_workers_never_arrive` is expected to fail.
