# A store that was cut off from the leader kept new frames after its drain

Suspected by a model that read [the drain of a store that is down](bug-drain-of-dead-store-never-ends.md).

**How it showed.** A firewall cut one of four stores off from the leader alone. `drain` said that it could be removed. It then acknowledged ten frames and kept a copy of each,
while `scans_to_move` stayed 0. Until a repair, each was on only one other machine.

**Cause.** A store learns of its drain from the leader's answers.

**Fix.** A store counts itself as down from its start to the first answer, and after 5 s without one. It then passes frames on, as a draining one does. The drain of a silent store counts only after 7 s.
Like any draining store, it still keeps a copy if two others do not take one in time, and a repair then moves that.

**Cost.** Such a drain ends up to 4 s later. While a cluster has had no leader for over 5 s, each frame crosses between stores twice instead of once.

**Tests.** `test_a_store_that_is_cut_off_from_the_leader_keeps_no_frame_once_its_drain_has_ended` and `test_a_store_counts_itself_as_down_whenever_the_leader_does_not_answer`.
