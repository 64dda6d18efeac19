# A takeover trusted a faulty worker again

Found by a model that tested the cluster from outside: `takeover_trusts_faulty_worker_again`.

**How it showed.** A worker with a bad bit was caught by a second result, and set aside. After the coordinator had
restarted, it was given the next scan, and eight wrong slices were published.

**Cause.** The mark lived only in the leader's memory, where 120 s of silence also erased it. Besides, results of a
worker that was set aside were still published, and the second result was always taken for the wrong one.

**Fix.** The incident in the ledger now names the worker's boot, and is written at once. Every report and result is
checked against it. Since either of two results may be wrong, the worker of the first is set aside too, unless it is
the last one. The alarm no longer says that nothing wrong was published, and the log names the slice.

**Cost.** A mismatch also takes one sound worker out, until it is restarted. A last worker, or one that published
under an earlier leader, goes on with only the alarm. A wrong slice that was published stays so: re-run its scan.

**Tests.** The last two in `tests/coordinator/test_publishing.py`.
