# After readers had been busy, an idle cluster refused scans for good

A model that tested 0.7.0 from outside found it, with `overload/readers_lower_stores_for_ever`.

**Cause.** The stores' speed is scans' work over all their CPU time, so readers lowered it. Only more work could raise it, and that was refused.

**Fix.** Stores count their readers' requests. A reading that is taken beside readers can raise the speed, but lowers it only while they read. Letting the speed
drift back, or resetting it after a refusal, would have accepted too much on stores that really are slow.

**Cost.** Stores that always have readers never hand a low speed on to the next leader. Archiving and repair still count as slowness, until the next scans are measured.

**Test.** The last in `tests/coordinator/test_measuring.py`. The script's scan is accepted 1 s after the readers have gone.
