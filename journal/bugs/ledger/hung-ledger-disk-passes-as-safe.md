# `ready` and `health` counted nodes that could not stand in

**Found by** a model testing the operator's tools from outside (`operator/hung_ledger_disk_passes_as_safe`,
`operator/cut_link_passes_as_safe`, `operator/ready_with_useless_standby`).

**How it showed.** With a ledger member's disk frozen, a link between two members cut, or a standby that reached no ledger,
`ready` exited 0. The next step of a rolling restart stopped the cluster.

**Cause.** A member said that it served from a flag that was set once. `ready` only opened a connection to each coordinator, and
ignored the health in the answer that it had.

**Fix.** Each member commits once a second, and reports whom it hears. That takes both the launchers' calls and etcd's own gauge of
active peers, since a firewall can cut one port alone. `fit_members` keeps those that commit and all reach each other, for the roll
call and `ready` alike. `ready` also needs an answer from each coordinator, and waits while health says that a node could not do its job.

**Cost.** One empty commit and one reading of etcd's metrics a second for each member. A fault shows after 3 s, or about 8 s if
only `peer_port` is cut, since etcd takes 5 s to give a connection up.

**Tests.** `tests/ledger/test_etcd_misfits.py`, and `tests/system/test_standby.py::test_ready_waits_for_a_standby_that_hangs`.
