# A scan that is declared early can be late

A part of known T12, which the manual of 0.7.0 admitted. A model that compared the documents with the promises found it still open. **No fix was tried.**

**How it shows.** On the leader's core, a scan with a deadline of 20 s sends its first frame 2 s after it was accepted. Six scans of other groups are accepted in between.
Its tail is 40 s, against 10 s without them. Nothing fails.

**Cause.** `_silent` in `admitting/queueing.py` lets a scan that would be refused pass another group's that has no frame yet, and does not ask whether that one still meets its deadline.
The rule keeps a group from shutting others out with declarations alone.

**To try.** Pass a silent scan only if it has the time, and leave the rest to its stall after 15 s. A group that keeps declaring scans could then keep others out,
which `test_scans_that_were_only_declared_do_not_shut_out_another_group` forbids. So it also needs a limit on what one group may declare.

**Test.** `test_a_scan_that_is_declared_two_seconds_early_meets_its_deadline` is expected to fail.
