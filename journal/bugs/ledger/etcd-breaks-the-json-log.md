# etcd's panics broke the ledger's log

**Found by** a model testing the operator's tools from outside.

**How it showed.** A ledger node's log had lines that were not JSON, or lacked the node's fields.

**Cause.** etcd wrote straight to the node's standard error, and Go prints a panic as plain text.

**Fix.** The node reads etcd's output, and logs it as the event `etcd`.

**Cost.** etcd blocks if it writes more than a pipe holds while its node alone is paused. What it writes just as the node is killed is lost.

**Test.** `test_a_panic_of_etcd_is_logged_as_json` in `tests/ledger/test_etcd_child.py`.
