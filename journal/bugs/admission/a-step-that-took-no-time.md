# A step that took no time failed its task

**Found by** the seeded comparison of a worker with `reconstruct`, once in 400 scans.

**How it showed.** `Computer.add` raised a `ZeroDivisionError`. On a cluster that counts against the scan, and the task is done again.

**Cause.** The clock had not moved during a step, and the speed is updated by dividing by that time. Sums whose measured angles have strayed drop their frames at once.

**Fix.** Such a step leaves the speed alone. That costs nothing.

**Test.** `test_a_step_that_is_too_short_for_the_clock_leaves_the_speed_alone` in `tests/worker/test_computing.py`.
