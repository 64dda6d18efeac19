# A slow scan made an idle cluster refuse others

A model that tested 0.7.0 from outside found it, in two forms.

| Script | Cause | Fix |
|---|---|---|
| `overload/slow_scan_without_centre_locks_cluster` | The forecast let only a scan that computes early lend its memory, though the scheduler lends that of any slow scan | The forecast does as the scheduler does |
| `overload/slow_scan_freezes_low_speed` | A worker measured itself only while it held no rows, and a slow scan's steps are too short to count. So a passing slowdown was believed until that scan ended | It also measures itself while it is under a tenth busy, and no last frame is near |

The second script's scan is now accepted 41 s after the slowdown.

**Cost.** A measurement takes the cores for some tens of milliseconds every 30 s, and about 100 MB. A worker that is limited to under 500 MB still waits until it holds no rows.

**Failed attempt.** Short steps count only when they are unlucky, so they can only lower the speed. Leaving them out broke the rule that a crowded machine's speed follows
its small steps, so they still count.

**Tests.** `test_a_slow_detectors_sums_do_not_keep_a_small_scan_out` in `tests/coordinator/test_admission.py`, and
`test_a_worker_that_holds_only_a_slow_scans_rows_measures_its_speed_again` in `tests/worker/test_conveyor.py`.
