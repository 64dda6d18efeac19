# An upgraded step kept all lost slices from being recomputed

**Found by** a model testing the upkeep of 0.11.0 from outside.

**How it showed.** 16 volumes lost their slices after their step was upgraded. Neither they nor a scan without steps were recomputed, though both said so.

**Cause.** Stand-ins that no worker could run never ended, and filled all 16 places.

**Fix.** Workers say which accepted scans' steps they lack. Once all do, the stand-ins end, the status says why, and an audit after ten minutes tries again.
A stand-in keeps its scan's own engine, and takes any files that give the same bytes on the sample, since the published digest judges the result.

**Test.** `test_lost_slices_of_a_step_that_no_worker_has_any_more_give_up_their_place_and_say_why` in `tests/coordinator/test_trials.py`.
