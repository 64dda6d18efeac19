# Uneven shares made a scan late when a frame came last

A model that worked on the scheduler found it. `overload/frame_resent_last` passed only because its scan is refused, so it ran the script with 300 angles, which are accepted. The tail was 15.9 s against 15, where even shares take 11.8.

**Cause.** While workers keep up with a detector, rows were shared by the speed of finishing slices alone. Three equal workers got 11, 12 and 13 rows in another run, by the noise in that speed.
Admission counts on even shares of the adding, all of which a late frame leaves for the end. The late run's shares were not recorded, but its tail is what 16 rows take.

**Fix.** A worker gets no more of a live scan than it adds in half the deadline, or than its share of an even finish if that is more.

**Cost.** For scans that heavy, workers that finish slices quickly no longer get more rows, so the usual tail can be a little longer.

**Test.** `test_no_worker_gets_more_rows_than_it_could_add_in_time_after_a_frame_that_comes_last` in `tests/coordinator/test_admission.py`.

## Are those scripts' refusals right?

With a machine lost, the scan of `frame_resent_last` takes 35 s and that of `worker_lost_late_in_scan` 44 s. Only work of under 30 s must be accepted, and
`test_the_slack_for_bad_luck_refuses_no_work_of_under_30_s_with_a_machine_lost` shows that it is, with the default deadline. The first script's control declares the same scan, so admission cannot tell the two apart.
With 9 rows the second script's scan is accepted, loses its worker, and has a tail of 10.3 s.

A scan with a deadline of 15 s and 25 s of work is refused, although that is under 30 s. No system can both accept it and keep its deadline if its first frame comes last.
