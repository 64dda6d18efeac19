# Two ways round the wait of a ledger that was put back

**Found by** a model that read the code of [that wait](older-ledger-served-first.md). Another then showed both on a real cluster with three members.
In each, a scan was deleted, the ledger was put back, and the coordinator that had deleted it stayed down. The other coordinator answered 200 for the scan.

| What was put back | Cause | Fix |
|---|---|---|
| A copy from `set-aside/`, on every member | It had no receipt, like a disk of 0.7.0, and so passed for a plain restart | It gets a void receipt. One that cannot be read counts as put back |
| The disks, with a configuration from before the other coordinator was added | Callers that the ledger did not list were taken for tools, such as `up`, and served at once | A caller says whether its own configuration has it as a node, and then waits like the others |

**What stays.** The ledger cannot wait for a node that it does not list. Taking a node out of its configuration is how an operator says that it is gone.

**Costs.** Each request is 9 bytes longer. An added node waits up to 2 s at a restart of the ledger, as the others do. Two tests that list a folder in `set-aside/` now expect the receipt too.

**Tests.** `test_a_copy_that_was_set_aside_counts_as_put_back_until_it_has_served` and `test_a_node_that_a_put_back_ledger_does_not_list_waits_like_the_others` in `tests/ledger/test_rollback.py`.
