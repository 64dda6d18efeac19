# A store whose certificate had expired passed as a spare

**Found by** a model testing the operator's tools from outside (`expired_certificate_passes_as_safe`).

**How it showed.** A store's certificate from the facility expired while it ran. `health` said that all was well and `ready` exited 0.
With another store stopped, clients could not read half of a scan.

**Cause.** Nodes keep their connections open, so none shook hands with that store again, and no node looked at its own dates.

**Fix.** Each node notes at its start when its certificate ends. After that a store reports trouble, and a coordinator or ledger
member does not count in the roll call. Exiting was dropped: certificates often expire together, and running scans can still end.

**Limits.** Only the node's own certificate is looked at, and not an intermediate or the root. It costs nothing.

**Tests.** `tests/net/test_expiry.py` and `tests/coordinator/test_roll_call.py`.

**A hole in the fix** was found by a model testing the ledger's fixes from outside (`expired_ledgers_pass_as_well`). When the certificates
of all ledger members expired together, `health` said that all was well. Expiry was reported as "does not commit", and when nobody commits, all that serve
are counted. It now has a field of its own, and such a member never counts. The test is in `tests/ledger/test_etcd_misfits.py`.
