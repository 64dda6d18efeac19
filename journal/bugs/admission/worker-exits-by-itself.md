# A worker exits by itself if it cannot compute

Found by a model that compared the promises with those of 0.7.0, which had this bug too.

**How it shows.** `nodes_stay_up` allows an exit only for a full disk or a ledger that has gone back. A worker also exits if computing its made-up frames raises an error,
which it does after an error in a task, and now and then to measure its speed. No data is lost and no answer is wrong, since its rows go to others.

**Cause.** Nothing catches an error in `Computer.calibrate`. That was meant to keep a broken worker from blaming scans.

**Fix.** An error in either test, the fingerprint or the measurement of speed, now counts as a failed test. The worker says so in its reports, and the leader sets it aside with an alarm. The error in the task that led to the test is not reported,
so it blames no scan. A worker whose test raises at its start does not join until it passes.

Being set aside lasts until a restart, so a passing lack of memory would have idled a worker that systemd used to restart. The worker therefore repeats a test that raised every 10 s. Once that gives the right bytes,
it drops all its state and joins as a new one. Wrong bytes still set it aside for good.

**Tests.** The first two of `tests/system/test_faulty_worker.py`.
