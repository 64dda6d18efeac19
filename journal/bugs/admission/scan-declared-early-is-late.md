# A scan that is declared early could be late

A part of known T12, which the manual of 0.7.0 admitted. A model that compared the documents with the promises found it still open.

**How it shows.** On the leader's core, a scan with a deadline of 20 s sends its first frame 2 s after it was accepted. Six scans of other groups are accepted in between.
Its tail is 40 s, against 10 s without them. Nothing fails.

**Cause.** `_silent` in `admitting/queueing.py` lets a scan that would be refused pass another group's that has no frame yet, and does not ask whether that one still meets its deadline.
The rule keeps a group from shutting others out with declarations alone.

**Fix.** A silent scan is passed only if it would still meet its deadline with all machines there, were its frames to begin at once. So it gives up its slack for a lost machine, and no more.
That slack and the groups' shares are enough to let others in beside a group that keeps declaring scans.

**Wrong guess.** I first counted only the work that passes it. With short memory, 4 of 60 random mixes were still late. There the queue is now forecast again in its new order,
which mended one of them. The others were [another bug](borrowed-memory-is-taken-back.md).

**Cost.** One large scan that is declared and never sent can have other large ones refused until it stalls, after 15 s. That was 1.5 s.

**Tests.** `test_scans_that_are_declared_two_seconds_early_meet_their_deadlines`, and the two after it in `tests/coordinator/test_queueing.py`.
