# A missed deadline was reported as kept

Found by a model testing overload from outside. Script: `overload/deadline_reported_kept`, also with `--fault=coordinator`.

**How it showed.** With the ledger paused for 15 s, no slice could be read for 15.8 s, but the status had a tail of 1.41 s and a kept deadline of 10 s. So it had when the only coordinator was paused over the last frame.

**Cause.** The tail ended when the leader heard of the last slice, which is before that is in the ledger. It started when the leader heard of the last frame.

**Fix.** The tail is timed again once the write has landed, and saved again if it has grown by over 0.1 s. A status waits for that. Stores say when they saved the frames that they report. That time counts only for frames that are heard of within 3 s of a pause of the leader, and only as far back as that pause. So a store's wrong clock changes nothing otherwise.

**Dropped.** A time in each frame's record would be from before its write, so a paused ledger would lengthen the tail of a scan whose last frame was not saved yet. Counting the whole pause would call kept deadlines missed.

**Cost.** A status that is asked for just as its scan completes waits for one more write to the ledger.

**What is left.** A leader that dies between the two writes leaves the shorter tail, and `test_a_tail_counts_a_slow_last_write_although_its_leader_then_dies` is expected to fail. No fix was tried: the next leader cannot tell when the first write landed. After a pause, a tiny scan can complete before the store's report comes, and has the shorter tail until then.

The script pauses the ledger 0.7 s after the last frame. On a crowded machine the scan can be complete by then, and the script calls its true tail of 0.3 s wrong. With 0.1 s it passed both times.

**Tests.** `tests/coordinator/test_tails.py` and `tests/system/test_tails.py`.
