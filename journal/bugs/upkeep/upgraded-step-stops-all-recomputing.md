# Lost slices of an upgraded step kept all others from being recomputed

Found on 0.11.0 by a model that tested it from outside: `upgraded_step_stops_all_recomputing`.

**How it showed.** A scan without steps stayed lost beside its frames, behind 16 volumes that no worker could run.

**Cause.** Their stand-ins took all 16 places for ever.

**Fix.** A stand-in that no worker runs counts only against its own scan, whose status says why it waits. It is not given up, since a worker with the old step may yet start.

**Test.** `test_slices_that_no_worker_can_recompute_hold_up_no_others_and_say_why` in `tests/coordinator/test_restoring.py`.
