# The deployment manual's check failed on every machine with a coordinator

Found by a model testing access from outside (`check_fails_for_coordinator`).

**How it showed.** Run as the coordinator's account, `check` said that the folders of the store and the ledger could not be used.

**Cause.** A role's file is known by its keys. The coordinator's has the secret instead, like the file of a whole cluster, so it was checked for every node of the machine.

**Fix.** A file with the secret that is named `coordinator.toml`, as `roles` names it, is checked for coordinators alone. A marker in the file would miss those that are installed already.

**Cost.** A whole cluster's file of that name is checked for less. The output says which nodes were checked.

**Test.** `test_check_names_what_this_machine_lacks`.
