# After `finalize`, a series with a step failed when it resumed

**Found by** a model testing the upgrade from 0.11.0 from outside.

**How it showed.** A series that had been accepted before `finalize` paused, or its only worker restarted. It then failed, since `fourier-11` makes other slices. A scan with no slices yet changed its engine.

**Cause.** No worker runs a scan's engine until it has tried that scan's steps. The leader took that for an engine that the release lacks, unless it was the newest.

**Fix.** It asks only about the engine without its steps.

**Test.** `test_a_scan_keeps_its_engine_through_finalize_while_no_worker_has_tried_its_steps` in `tests/coordinator/test_trials.py`.
