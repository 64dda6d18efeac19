# Lost slices of an upgraded step kept all others from being recomputed

Found on 0.11.0 by a model that tested it from outside: `upgraded_step_stops_all_recomputing`.

**How it showed.** A scan without steps stayed lost beside its frames, behind 16 volumes that no worker could run.

**Cause.** Their stand-ins took all 16 places for ever.

**Fix.** A stand-in that no worker runs counts only against its own scan, whose status says why it waits.

**Test.** `test_slices_that_no_worker_can_recompute_hold_up_no_others_and_say_why` in `tests/coordinator/test_restoring.py`.

**A second fix** was made beside that one, and both stay. Workers say which accepted scans' steps they lack. Once all do, the stand-ins end, and an audit after ten minutes tries again.
A stand-in takes any files that give the same bytes on the sample, since the published digest judges the result. Its test is `test_lost_slices_of_a_step_that_no_worker_has_any_more_give_up_their_place_and_say_why` in `tests/coordinator/test_trials.py`.
