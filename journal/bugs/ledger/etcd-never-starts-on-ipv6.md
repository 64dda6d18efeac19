# etcd never started on an IPv6 address

**Found by** a model testing deployments from outside (`awkward_hosts --ipv6`).

**How it showed.** `check` passed, and every member logged `Address family for hostname not supported`.

**Cause.** The address to listen on was looked up for IPv4 only, and peer URLs had no brackets.

**Fix.** Both take IPv6. A name with both kinds of address is still served on its IPv4 one. It costs nothing.

**Test.** `test_members_serve_on_ipv6_addresses` in `tests/ledger/test_etcd_misfits.py`.
