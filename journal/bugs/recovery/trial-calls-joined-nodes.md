# A trial called the nodes that had joined its original

**Found by** a model that read the code. A test then started a cluster's disks at other addresses, and it called both the coordinator and the store that had joined.

**Cause.** The ledger and each node's file `members` have those nodes' addresses, and the trial has the secret.

**Fix.** Both also say where the other nodes were. A node whose configuration has most of them at new addresses takes over no join, and such a leader removes the joins from its ledger.

**A failed attempt.** At first one known address made a file the original's. A model testing that ran a trial's store on a retired machine, and six of the trial's frames went into the original's open scan.
Another ran a whole trial on the machines that the cluster had left, so a leader now forgets the old addresses after such a move. After moves of one node at a time it does not.

**What stays.** 0.9.0 recorded only the addresses of nodes that joined or moved. On its disks, a trial's file cannot be told from the original's file from before the join, which must go on working.

**Cost.** If most nodes of a real cluster get new addresses at once, its new file must list the nodes that had joined.

**Tests.** `test_a_leader_whose_file_has_most_nodes_elsewhere_takes_over_no_join` and `test_a_copy_at_other_addresses_calls_no_node_that_had_joined_its_original`.
