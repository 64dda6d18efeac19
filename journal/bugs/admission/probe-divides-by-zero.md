# A worker's probe could divide by zero

Found by a test that failed once on crowded cores.

**Cause.** The probe divided by its shortest timing. Under the tests' virtual clock that can be 0. No real clock has shown it.

**Fix.** A timing counts as at least the clock's resolution. That costs nothing.

**Tests.** `test_a_probe_that_the_clock_does_not_see_is_no_error`. The test that found it is unchanged.
