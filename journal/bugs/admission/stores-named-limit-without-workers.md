# The stores were named as the limit while a scan had no worker

A model that tested the cluster from outside found it.

**Cause.** With no worker, `compute` has no capacity, and its share was 0. Idle stores use a few percent of a core, which was then the largest share.

**Fix.** `compute` has the share 1 while a scan is active and no worker runs.

**Cost.** None: it changes only what the status shows.

**Test.** `test_the_stores_are_not_called_the_limit_while_a_scan_waits_for_workers` in `tests/coordinator/test_measuring.py`.
