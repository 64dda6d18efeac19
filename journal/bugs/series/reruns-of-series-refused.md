# Some re-runs and sweeps of a series were refused

**Found by** a model testing series from outside. A re-run of 271 volumes was judged as one of 499,971. A re-run with `--volumes 10` could not be
swept. A re-run of a window that a cancelled series never reached was complete, with nothing made.

**Cause.** A re-run learnt its source's length only on a tick after admission, and a sweep inherited `volumes`.

**Fix.** It gets that length before it is judged, also from a cancelled source. A new sweep inherits no `volumes`.

**Cost.** None.

**Test.** `tests/coordinator/test_rerun_plans.py`.
