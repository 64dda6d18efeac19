# Both copies of a frame could go to drained stores

Found by a model testing the stores from outside.

Two of four stores were drained, the only coordinator was killed, and a scan went on sending to its four ingest URLs. The drained stores were removed before any leader
had moved their new copies. Each row is of 245 acknowledged frames. None was lost with the leader up, or with the frames sent 4 s later.

| Trigger | Lost | On faf02e4 | Cause |
|---|---|---|---|
| The drained stores restart | 6, 8, 7 | 34 | A store first reads the drains in the ledger after 1 s |
| They wake from a pause | 8, 7 | Not run | It acts on its old orders for that second |
| The other two stores restart | 34, 34 | 27 | By the code, `on_two` falls back to draining stores for both copies |

The first row lost none before 215d1fa, but that version [lost frames in another way](cut-off-store-keeps-frames-after-its-drain.md).

The same second made `test_a_store_that_is_cut_off_from_the_leader_keeps_no_frame_once_its_drain_has_ended` fail in CI, once in several runs.

**Cause.** Only what a writer had last heard kept it off a drained store, and that was only a preference. No timer covers a pause, a restart or a write that is under way.

**Fix.** The leader *seals* a draining store in the ledger once it seems empty, and only a count after that write can be 0.

- A store's transaction expects the sealed stores that it knows, so the ledger itself refuses a frame's record that names one. The frame gets 503. So does a resend of a recorded frame, which may stand in for lost copies.
- The leader publishes no slice that names one. The worker returns the row again, as it does any whose result was lost.
- An audit drops a plan that is older than a seal. Manifests had such a check already.
- Writers leave sealed stores out altogether, and try draining ones last. They go by orders that were asked for in the last second, and otherwise read the ledger first. This and the
  second's wait before and after the seal only make refusals and stray copies rare. An audit removes a stray one.

The polling, and the wait of 2.5 s for it, are gone. A ledger of 0.7.0 has no seals, and its first leader adds them.

**A regression.** At first a store was sealed a second after its mark. A model testing that from outside noted that draining one of three stores beside a dead one then stopped all frames.
So the seal now comes last, and not while the store is needed for frames. Refusing such a drain would not cover a store that fails half way, and 0.7.0 accepts it.
Without the wait after the seal, the test of restarting peers found stray copies on a drained store in 8 of 10 loaded runs.

**Options that lost.** Making commits depend on the mark itself needs no second key. But every drain would then refuse the frames under way, since a store
lets go of a frame's bytes before its commit. Reading the drains before every write would double the ledger's calls, and still miss a pause between the write and the commit.

**Cost.** Once a drain has ended, frames and slices wait while fewer than two other machines take them. They used to go to the drained store. Every drain of a store takes at least two seconds, and stores that end together take turns.
A frame's transaction compares one more key. A process without fresh orders makes one read a second while it writes, and its writes wait for that. It takes no slice if it reaches neither leader nor ledger.

**A seal that comes and goes.** A write can be paused before its commit while a store is drained, wiped and taken back. It then meets no seal, and its record names that store.
That loses nothing, since a drain also moves copies that have no record yet, and the watcher has the holders put right. In `write_paused_across_wipes` all three stores that had such a frame
were wiped in turn, and two always had it. Both runs ended in 503, as the writer's timeout fired when it woke, so only
`test_a_write_that_is_paused_while_its_stores_are_drained_and_wiped_keeps_two_copies` reaches the commit.
By the code, a copy can escape the move if it is also held up on its way, lands after the count of 0, and is wiped before the next count. The frame then has one copy until it is repaired,
as when any disk is lost between its sync and the acknowledgement. That was not reproduced. Refusing it would need each commit to carry the number of seals that its write had seen.

**Tests.** `test_drains.py` in `tests/system` has the three rows, a pause in the middle of a write, and a drain beside a dead store. Those in `tests/store` and `tests/coordinator` have each refusal.
The script `restarted_drained_stores_keep_both_copies` first showed it.
