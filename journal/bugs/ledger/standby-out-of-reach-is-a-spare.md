# A standby that no worker could reach counted as a spare

Found by a model testing access from outside (`standby_out_of_workers_reach_is_a_spare`).

**How it showed.** The workers' way to the standby was cut, or their root had expired. Health said that any node may fail, and `ready` passed. With the leader stopped, scans were refused for lack of workers.

**Cause.** Nodes called a standby only once the leader was silent.

**Fix.** Stores and workers greet the standbys, [as they do the stores](../upkeep/health-misses-ways-between-stores.md). One that has been up for 5 s and that a node cannot reach raises `out_of_reach`, and is no spare.

**Cost.** A standby gets a call from each node every 20 s, usually on a new connection. So a cut can take that long to show.

**Test.** `test_a_standby_that_a_worker_cannot_reach_is_no_spare`.
