# A trial called the nodes that had joined its original

**Found by** a model that read the code. A test then started a cluster's disks at other addresses, and it called both the coordinator and the store that had joined.

**Cause.** The ledger and each node's file `members` have those nodes' addresses, and the trial has the secret.

**Fix.** Both also say where the other nodes were. A node whose configuration has none of those addresses takes over no join, and such a leader removes the joins from its ledger.

**What stays.** 0.9.0 recorded only the addresses of nodes that joined or moved. On its disks, a trial's file cannot be told from the original's file from before the join, which must go on working.

**Cost.** If a real cluster gets all new addresses at once, its new file must list the nodes that had joined.

**Test.** `test_a_copy_at_other_addresses_calls_no_node_that_had_joined_its_original`.
