# `ready` failed during the steps for adding a coordinator

**Found by** a model testing the ledger's fixes from outside (`ready_fails_while_adding_a_coordinator`). 0.7.0 did not have it.

**How it showed.** Once the leader had the new file, `ready` with the old one waited for the new standby, which the manual starts last.

**Cause.** `ready` had begun to wait for the alarm `standby_down`, whichever standby that named.

**Fix.** It waits only if its own file lists one of them. That costs nothing.

**Test.** `tests/local/test_readiness.py`.
