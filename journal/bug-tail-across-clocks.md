# A tail that spans a takeover is off by the difference of two wall clocks

Found by a model testing the core from outside. Script: `tail_across_clocks.py`. It is in 0.7.0 and 0.8.0.

**How it showed.** The leader was killed between a scan's last frame and its last slice. With the standby's clock 120 s ahead, a tail of 3.1 s was given as 122.9, with a false alarm.
With it 120 s behind, one of 17.9 s was given as 0, and its missed deadline as kept. No data is harmed.

**Cause.** `Header.saved_at` is by the old leader's wall clock, and the new one subtracts it from its own. So do `overdue_scans`, and `_close_tail` for a tail that was left open.
A leader reads its wall clock once, so it keeps an error for its whole term.

**Failed attempt.** A new leader moved any `saved_at` that lay in its future back to the takeover. A true tail of 12 s then read 4 where it had read 0, and its deadline of 10 s still passed for kept.
With a clock that is ahead it read 132 as before, since that looks just like a long time without a leader. The change also wrote the wrong clock into the ledger, where it would spoil the tail for a third leader with a right one. It was left out.

**Weighed, and not built.** Counting only the time that leaders have measured leaves out the time without one, so a miss would pass for kept even with right clocks.
A true fix needs a clock that outlasts the leader, such as the stores' monotonic ones, noted with each `saved_at`. That changes their reports and the header, and still fails when all restart.

**Fix.** A tail is timed on one leader's monotonic clock, or it is unknown. The leader keeps two bounds on when the last frame was saved, and gives a tail only if they are within 1 s.
Each answer to a store has the leader's clock, so the store can say between which two readings of that clock it saved a frame, as in NTP. A look at the ledger that finds frames lacking gives a lower bound too.
The figure is written once, after the last slice's write has landed. A leader that dies before that leaves it unknown, which also ends [the false alarm](bug-kept-deadline-called-missed.md).
A new leader still calls a deadline missed if its own part of the tail was too long.

That deleted `saved_at` and `tail_is_open` from the header, the detection of the leader's pauses with its three constants, and the stores' wall clocks. Those clocks were a third way to a wrong tail:
after a pause of 15 s, one that was ahead gave 1 s for a tail of 14.

**Cost.** A complete scan's `tail_s` can be null, so a program that computes with it must allow for that.

**Tests.** `tests/coordinator/test_tails.py` and `tests/store/test_leader_clock.py`.
