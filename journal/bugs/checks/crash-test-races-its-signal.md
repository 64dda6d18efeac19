# The test of a crashing scan raced its own signal

Found by running the tests on a machine that was loaded fourfold. Thirty workers crashed, and the scan did not fail.

**Cause.** The test stood in for a crash by sending SIGSEGV to its whole process. Another thread took the signal, and the
computing thread meanwhile ended its work and withdrew the note that blames the scan. The dumps show it past that point.
A real crash stops the thread that makes it.

**Fix.** The test now reads address 0, which is a real crash. Its limits are as they were, and the product is unchanged, so it costs nothing.

**Test.** `test_a_scan_that_crashes_its_workers_fails_but_one_whose_workers_are_killed_does_not` in `tests/system/test_failing_tasks.py`.
