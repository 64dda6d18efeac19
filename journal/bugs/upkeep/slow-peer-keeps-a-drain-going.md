# A drain under load never ended beside a slow store

Found by a model testing drains from outside. Scripts: `slow_peer_keeps_drain_going` and `drain_beside_a_slow_store`. It was a regression from [sealing a store only once it is empty](both-copies-on-drained-stores.md).

**How it showed.** One of three stores took 0.2 s to sync, and another was drained under 100 frames a second. That one went from 40 blobs to 2,590 in 75 s.

**Cause.** A draining store ranked with those that had lately lost a hedge, and often won the tie.

**Fix.** It ranks behind all stores that are not down. So it gets a copy only by a hedge, or if another refuses.

At first that was done before one store of each machine was chosen. A model testing the fix showed that a neighbour which refused writes then hid it from every frame
(`drain_beside_a_refusing_neighbour`, and `test_a_draining_store_is_asked_if_the_other_on_its_machine_refuses`). [The rest of that is fixed too](dead-neighbour-hides-draining-store.md).

**Cost.** During a drain, frames wait for the slow store, as they will after it.

**Test.** `test_a_draining_store_gets_no_copy_for_a_store_that_let_a_write_down_just_before` in `tests/store/test_drains.py`.
