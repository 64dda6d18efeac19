# A scan on disk thrashed in the exact pass

**Found by** a model testing wide scans from outside (`spilled_scan_thrashes_in_exact_pass`).

**How it showed.** The axis turned out to be 4% off the middle. After 70 s hardly a slice was final, and the worker had written 24 GB.

**Cause.** The exact pass needs whole grids. The worker added by turns to more of them than its memory held.

**Fix.** Whole grids never go to the disk. `worker/grids.py` lets jobs take turns with the memory, and one whose rows do not fit makes several passes. The script's tail is 9 s.

**A wrong turn.** At first a job was split by its last choice of method, which measured angles can outdate. Its rows then took the exact pass where sectors were due, and differed in their last bits. Seed 209 of `test_random_scans` showed that. The choice is now renewed with the orders.

**Cost.** Each pass fetches the frames again.

**Test.** `test_the_exact_pass_of_sums_on_disk_takes_only_as_many_rows_at_a_time_as_fit` in `tests/worker/test_spilling.py`.
