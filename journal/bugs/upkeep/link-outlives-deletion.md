# A link worked after its scan was deleted

Admitted by the manual of 0.7.0, and turned into tests by a model that listed the open bugs.

**How it showed.** With the stores down during a deletion, and the leader killed before it could tell them, an old link still gave its slice.
A leader that was frozen with all its clocks could also make a new link for 0.36 s after it woke.

**Cause.** A store knew of a deletion only by the order to erase.

**Fix.** A store reads the scan's header before it serves a link (`store/deletions.py`). The read begins after the reader came, and all who wait share it.
If the ledger is out of reach, the reader is sent to the other copy.

**Options that lost.** Trusting a reading for 2 s, as for tokens, would make each deletion wait that long. It also fails where a store is frozen together
with the leader, and they usually share a machine. Dropping the leader's [read lease](../../read-lease.md) would cost a second call and leave old links as they were.
So the frozen leader still redirects, and the 410 comes from the store.

**Cost.** Each download waits for one or two calls to the ledger, and a store's first of a scan for one more. A store has at most one such call under way.
That gives back most of what the read lease gained on a slow ledger disk. It was not timed. The operator's links now need the ledger too.

**Tests.** `tests/access/test_ends.py` and `tests/store/test_deletions.py`. The frozen leader's test asked that it give no 307. It now asks that the link get 410.
