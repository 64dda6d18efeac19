# A missed deadline was reported as kept

Found by a model testing overload from outside. Script: `overload/deadline_reported_kept`, also with `--fault=coordinator`.

**How it showed.** With the ledger paused for 15 s, no slice could be read for 15.8 s, but the status had a tail of 1.41 s and a kept deadline of 10 s. So it had when the only coordinator was paused over the last frame.

**Cause.** The tail ended when the leader heard of the last slice, which is before that is in the ledger. It started when the leader heard of the last frame.

**Fix.** The tail is timed again once the write has landed, and saved again if it has grown by over 0.1 s. A status waits for that. Stores say when they saved the frames that they report. That time counts only for frames that are heard of within 3 s of a pause of the leader, and only as far back as that pause. So a store's wrong clock changes nothing otherwise.

**Dropped.** A time in each frame's record would be from before its write, so a paused ledger would lengthen the tail of a scan whose last frame was not saved yet. Counting the whole pause would call kept deadlines missed.

**Cost.** A status that is asked for just as its scan completes waits for one more write to the ledger.

**A leader that died between the two writes** still left the shorter tail (`leader_dies_in_last_write`). Now the first write marks the tail as open, and the second always closes it.
A leader that loads an open one ends it at its own takeover. No status can have said `complete` before that, since it waits for the second write. The header has one more field, and the format keeps its number.

That costs one more header in a write that a status waited for anyway. And it errs on the long side: the next leader cannot tell when the first write landed. If the leader dies in the few
milliseconds after that, or the second write never lands, a reader may have had the last slice, and the tail runs until the takeover all the same.
Holding the slice back until the second write would only move the doubt to that write.

**What is left.** After a pause, a tiny scan can complete before the store's report comes, and has the shorter tail until then.

The script pauses the ledger 0.7 s after the last frame. On a crowded machine the scan can be complete by then, and the script calls its true tail of 0.3 s wrong. With 0.1 s it passed both times.

**A wrong guess.** A later run of the script had a `tail_s` of 0.55 against a reader's 15.7 s, which was taken for a race in the leader. But its frames had taken 1.5 s to send, so the workers had nearly caught up, and its reader begins only after the pause.
In 28 runs, three readers asked from the last frame on, and the ledger was paused after 0.1 to 1.5 s. `tail_s` was always within 0.03 s of their last slice. In 11 of them the scan ended first, and a reader who came later waited out the pause, as the script's does.
`test_the_tail_counts_a_pause_of_the_ledger_unless_the_slices_could_be_read_before_it` has both orders, without a race. A pause in the few milliseconds between a publication and its first read would still pass unnoticed.

**Tests.** `tests/coordinator/test_tails.py` and `tests/system/test_tails.py`.
