# One node with another configuration stopped the sound ones

**Found by** a model testing the operator's tools from outside (`operator/moved_ledger_crashes_the_others`,
`operator/old_secret_ledger_stops_cluster`), and by a model reviewing the design (`review/moved_coordinator_fights_its_old_self`).

| How it showed | Cause | Fix |
|---|---|---|
| A member came back on another `peer_port`, and both others exited with a `KeyError` | They gave a seat to any address, and then looked its owner up | Unknown addresses get no seat. Absence is judged by seat and not by name. The launcher survives any error by stopping etcd |
| With one member on an old secret, detectors got 401 and no coordinator led | The client took that member's 401 as final | It moves on, and gives 503 if all refuse |
| A coordinator that was moved and its old self deposed each other for ever | A beat with one's own name was taken over at once | The beat has the address too |

**The same mistake elsewhere.** At a start of all members, the one with the odd file could be chosen as founder, and then nobody could
join. Members now tell their lists, and one whose list is the usual one founds. A member whose file listed only itself
served an empty SQLite ledger at its address. It now refuses callers that know several members.

**Cost.** A coordinator whose address has changed, or that finds the beat of 0.7.0, waits 1.2 s before it leads.

**Tests.** `tests/ledger/test_etcd_misfits.py`, `test_a_member_on_another_secret_counts_as_down` in `tests/ledger/test_client.py`, and
`test_a_coordinator_waits_for_its_namesake_...` in `tests/coordinator/test_leadership.py`.
