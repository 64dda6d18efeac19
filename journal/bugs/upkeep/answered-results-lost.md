# A scan that resumed during a takeover never finished

A model that checked its record of clients' requests against the promises found it, with `resumed_scan_hangs_after_takeover`. A stalled scan got its last
frame while the leader was cut off from the ledger. It then kept 0 or 4 of 128 slices for good, and healthy workers held its summed rows.

**Cause.** The old leader woke the scan and leased it, but that write never landed. The new one had it as stalled and not in memory, so it answered its results
and kept none. Then it woke the scan, and adopted the workers' tasks. A worker returned each row only once.

**Fix.** Orders already say which of a worker's rows are published. If a row's result was answered before the report was made, and the orders still want that row,
the worker returns it again. That mends a lost result whatever lost it. Putting off the results of scans that are not in memory would have mended only this
case, and needs a read of the ledger to tell them from those of ended scans.

**Cost.** Such slices cross the link twice. The worker looks only when none of its results is unanswered.

**Tests.** `test_results_that_a_leader_answered_but_did_not_keep_are_told_again` in `tests/system/test_failing_tasks.py`, and the last test in
`tests/worker/test_conveyor.py`. The script now passes.
