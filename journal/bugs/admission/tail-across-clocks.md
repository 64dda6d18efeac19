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

**First fix, replaced.** A tail was timed on one leader's monotonic clock, or was unknown. That was never far wrong, but any takeover gave null where 0.8.0 gave a figure,
and a store that died before its report left the tail up to 1 s short.

**Fix.** Each term and each store's machine has a named monotonic clock. Reports and orders carry readings, and an estimate of another's clock only jumps forward (`model/clocks.py`).
A store's commit carries its readings of its own clock and of the last three terms', and the ledger keeps them in the block. So the moment is as durable as the frame, for about 100 bytes a block and no further key.
A new leader can read it if that store's machine has not rebooted, or if any store that heard one of those terms still runs. After 3 s it writes the start into the header on today's clocks, so a rolling reboot loses nothing.

| The leader learns of the last frame by | The tail starts | Error |
|---|---|---|
| Its store's report | When the ledger answered that store, but no later than the leader first knew | A message's latency |
| The ledger, or a takeover | When the store sent the commit | Long, by that commit's time |
| The report of a resend | It reads the ledger, as above | The same |

| Option | Why not |
|---|---|
| One time for the cluster, which each node pushes forward | A node that starts alone must found a time, and cannot tell later whose is the true one |
| A moment in each record | It would go to every worker, and into every manifest |
| A key for each scan and store | The ledger pays by the key, so that doubles a commit's cost |

## What cannot be known

- **All the stores' machines reboot with no leader running.** Take two runs in which they stay off for 1 s and for an hour, with wall clocks that are wrong by the difference. Every disk and every clock reads the same in both. `tail_s` is null.
  If only some commits' clocks are gone, the tail counts from the last readable one, which is never short.
- **The leader dies between sending its last slice's write and the landing of its next.** In one run it heard the answer and served a reader, and in its twin it did not. Only it knew, and recording that takes a further write with the same doubt.
  The tail runs until the takeover, as in 0.8.0. `missed_deadline` is null, with no alarm, if the two runs would differ in it.

A leader that is frozen with its clocks could complete a scan before any store's fresh report showed the lost time. Waiting for one would lengthen every tail.
So its writes carry its clock too, and the ledger member answers with what that should show by now. A tail ends with such an answer.

**Tests.** `tests/coordinator/test_tails.py` and `tests/system/test_tails.py`.
