# The leader could leave for a standby that was out of reach

A model that tested recovery suspected it from the code. It was reproduced with real processes.

**How it showed.** No worker could reach the only standby. Health said so, but `leave` let the leader go.

**Cause.** It asked only whether the leader could reach the standby.

**Fix.** A standby does not count if a store, or every worker, has tried it in vain.

**Test.** The last line of `test_a_standby_that_a_worker_cannot_reach_is_no_spare`.
