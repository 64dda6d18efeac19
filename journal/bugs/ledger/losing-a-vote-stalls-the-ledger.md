# Taking a dead machine's vote stalled the ledger

**Found by** a model that checked clients' histories under faults. No slice could be read for 7 s, some 14 s after a ledger machine had lost its power.

**Cause.** etcd applies nothing while it removes a member, and first waits for its blocked writes to that member to time out.

**Fix.** While a member is away, each launcher borrows its etcd's sockets with `pidfd_getfd`, and shuts those whose retransmissions have gone unanswered for 1.5 s.
The script's longest wait fell from 6.9 s to 0.7 s. Refusing a short `ledger_dead_after_s` would not do, since the moment at which a write blocks depends on the load.

**What stays.** Where that call is missing or forbidden, nothing changes.

**Test.** `tests/ledger/test_hanging_up.py`.
