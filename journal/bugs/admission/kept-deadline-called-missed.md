# A kept deadline is called missed if the leader dies just after the last slice

Found by a model testing the coordinator's fixes from outside. Script: `kept_deadline_called_missed`. It was open in 0.8.0, and [that verdict is now unknown](tail-across-clocks.md). It came with [an earlier fix](deadline-reported-kept.md).

**How it shows.** A reader had a scan's only slice after 0.2 s, and the only coordinator was killed at once. When it was back 12 s later, the tail was about 14 s, and the deadline of 10 s was missed, with the alarm.

**Cause.** Readers are answered once the last slice's write has landed, and the next write closes the tail. A leader that finds it open cannot tell whether the first write was quick or slow, and ends it at its takeover.

**No fix was tried.** Holding readers for the second write would delay every scan's last slice, and move the doubt to that write.

**Why the earlier fix stays.** The old bug was worse. It hid a real miss, so nobody had cause to look, and its window was the whole of a stall of the ledger, which itself brings takeovers about.
This one raises a false alarm beside a real takeover, and on a sound ledger its window is a few milliseconds.

**Cost.** That alarm, for an hour, and a tail that is too long by the takeover: about 3 s with a standby.
