# Two tests depended on chance

Found by a full run of the tests, in which each failed for the first time. The product is unchanged, and the cost is two more clusters in a run of the tests.

**`test_the_stores_cores_are_probed`** read the log of the cluster that tests share. That log had been rotated, and the line was in `coordinator-0.log.1`.
It now starts a cluster of its own.

**`test_stores_check_tokens_without_a_coordinator_and_answer_503_without_the_ledger`** sent a liveness probe while the ledger was down, and got 503 in place of 403.
Each process of a store needs the ledger the first time that it sees a token. A directed run gave 403 to a token that the store had seen, and 503 to another.
The probe's connection had probably met a process to which that token had sent nothing.
Probing first on the same connection was not enough, as a model that reviewed it saw: a store hands connections from one process to another.
The probe now has a test of its own, on stores of one process: `test_a_liveness_probe_with_a_token_that_the_process_has_seen_does_not_need_the_ledger`.
