# A scan that fitted no remaining worker said that it was about to finish

Found by a model that tested the cluster from outside: `scan_too_large_for_workers_left`.

**How it showed.** The only worker with the memory for one row was stopped. The scan waited with no warning, and with
0.6 s left.

**Cause.** The status looked at engines and draining, but not at memory. The rule that gives a failed task to whoever
has failed least did not look at it either, so after one error the rows were offered only to a worker too small for them.

**Fix.** Such a scan has `waiting_for_workers` and a warning with the memory that it needs, and forecasts leave it out.
Health raises `scan_too_large`. It goes on when a large enough worker comes. Only workers that can take a row count for tries. It costs nothing.

**Tests.** The two with a small and a large worker in `tests/coordinator/test_failures.py`.
