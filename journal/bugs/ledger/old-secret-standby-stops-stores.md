# A standby with an old secret made the stores and workers exit

Found by a model testing the operator's tools from outside. Script: `operator/old_secret_standby_stops_stores`.

**How it showed.** With one coordinator on an old secret, a restart of the leader ended every store and worker.

**Cause.** A 401 from any one coordinator was final. One store's 401 likewise failed a write that two others would have taken, and reached the detector as if its token were wrong.

**Fix.** A coordinator that refuses a node counts as down. A node exits only if all refuse it and none ever let it in, since then its own file is the odd one.
A node's requests turn any peer's 401 into a 503, in one place.

**Cost.** A node that was let in once, and is then refused by all, keeps trying and no longer exits. A peer's wrong secret reaches clients as a 503, so they try again where they used to fail at once. No time was measured.

**Tests.** The three last tests of `tests/net/test_leader.py`.
