# A cold start on a snapshot served the past

**Found by** a model that tested the manual's limits from outside. Half the nodes were down when the ledger's disk was snapshotted, and started first after it was reverted.
A slice that had been read got 404, and its scan's name took other frames.

**Cause.** The ledger waited only seconds for the nodes whose marks showed the loss. [No rule can tell that from a power cut](../../ledger-snapshots.md).

**The first fix** made a cold start wait for all store machines but one, since frames and slices need two. It missed a deletion or a revocation that only a
coordinator saw. It also took any running node's word, even if that had been cut off since the snapshot.

**The second fix.** After every restart, the ledger waits for each node that it was serving: its [witnesses](../../ledger-snapshots.md#witnesses). With SQLite, a node
also saves its mark before it confirms a write, so a crash cannot hide the last second. The first rule stays, for witnesses that share the reverted disk.

A model testing that fix found that an upgrade from 0.9.0 then waited for a store that had long been dead, since 0.9.0 excused nobody. Such a ledger now waits for its witnesses only at a cold start. The note that tells them apart at first outlasted going back to 0.9.0, so each generation now writes it.
It found two more stops. A node whose disk hung showed its mark, but counted as heard only once it had saved the new token. And `serve-without` excused no node beside a fifth member if the other four had gone on already, or were just doing so.

| Option that lost | Why |
|---|---|
| Wait for every node | A store that has been dead for weeks would turn a restart of the ledger into an outage |
| Believe a node that was served a few seconds ago | It only shortens what can be lost |

**Costs.**

- A node that dies within about 10 s of the whole ledger, and stays down, needs `serve-without`. So does a node that returns when all that ran without it are down.
- A node that has been away waits up to 2 s for another's call.
- Each member that is called reads the stamps once a second. With SQLite each write takes one more sync, which concurrent writes share. Neither was timed.

**Tests.** Those on snapshots and restarts in `tests/ledger/test_attendance.py`, and those on snapshots, the operator's word and the saved mark in `tests/ledger/test_rollback.py`.

## Two reverts that were left

| Revert | Cause | Fix | Test |
|---|---|---|---|
| Of most etcd members by under a second, while every node crashes | With etcd, marks were saved once a second | They are saved before a write is confirmed, as with SQLite | `test_a_write_is_in_the_saved_mark_before_it_is_acknowledged` |
| To a state of 0.9.0, beside a node that was cut off since | It waited for no witness | It waits for all but [one machine that fell silent early](../../ledger-snapshots.md#a-snapshot-of-090) | `test_a_snapshot_of_0_9_0_serves_no_node_that_was_cut_off_since` |

**Costs.** With etcd, each write waits for one more sync on the writer's disk, and at most for 0.5 s. An upgrade of the whole ledger beside two dead machines needs `serve-without`.
