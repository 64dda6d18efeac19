# A store that was cut off from the leader kept new frames after its drain

Suspected by a model that read [the drain of a store that is down](drain-of-dead-store-never-ends.md).

**How it showed.** A firewall cut one of four stores off from the leader alone. `drain` said that it could be removed. It then acknowledged ten frames and kept a copy of each,
while `scans_to_move` stayed 0. Until a repair, each was on only one other machine.

**Cause.** A store learns of its drain from the leader's answers.

**Fix.** [The ledger refuses records that name a drained store](both-copies-on-drained-stores.md), and a store without fresh orders reads the drains before it writes.

**A second failed attempt.** While its report has no answer, a store reads in the ledger every second whether it is draining, and if so passes frames on. It also avoids the other draining stores.
The drain of a silent store begins to count 2.5 s after its mark is in the ledger.
Like any draining store, it still keeps a copy if two others do not take one in time, and a repair then moves that. So it does if the ledger is very slow to answer it.
That lost frames in the first second after a restart or a pause, and made the test below fail now and then.

**The first failed attempt.** At first any store passed frames on after 5 s without an answer. A model testing that from outside found three faults. With no leader and one of three stores paused,
every frame needed both peers, and acknowledgements took 1.25 s again and again, against 0.23 s (`leaderless_store_waits_for_bad_peer`).
And a store still avoided a peer that had been down at the moment of the cut, so it kept the frames (`cut_off_store_keeps_frames_by_stale_orders`). A draining one now drops that list.
Worst, a store that had restarted without a leader gave both copies to two drained stores, and 21 of 125 frames were lost when those were removed (`both_copies_on_drained_stores`).

**Test.** `test_a_store_that_is_cut_off_from_the_leader_keeps_no_frame_once_its_drain_has_ended`.
