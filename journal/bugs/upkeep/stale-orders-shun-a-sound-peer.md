# Without a leader, a store went on shunning a peer that was back

Suspected by a model that read the stores' heartbeat. It was shown by a test of the writer alone, and not on a cluster.

**Cause.** Only orders changed which stores counted as down. If another peer then hung, both were suspects, and frames kept waiting for the hung one.

**Fix.** A peer that has taken a copy is no longer down, until newer orders say so. It costs nothing.

**Test.** `test_a_peer_that_was_down_by_the_last_orders_is_trusted_again_once_it_has_taken_a_copy`.
