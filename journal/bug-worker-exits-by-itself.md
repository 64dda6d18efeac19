# A worker exits by itself if it cannot compute

Found by a model that compared the promises with those of 0.7.0, which had this bug too.

**How it shows.** `nodes_stay_up` allows an exit only for a full disk or a ledger that has gone back. A worker also exits if computing its made-up frames raises an error,
which it does after an error in a task, and now and then to measure its speed. No data is lost and no answer is wrong, since its rows go to others.

**Cause.** Nothing catches an error in `Computer.calibrate`. That was meant to keep a broken worker from blaming scans.

**Still open.** No fix was tried, for lack of time. The worker could stay up, take no rows and test itself again, much as one does that computes wrongly.
It would have to recover by itself, or a passing lack of memory would idle a worker that systemd restarts today.

**Test.** `test_a_worker_that_cannot_compute_stays_up` in `tests/known_issues/test_answers.py` is expected to fail.
