# A step of the leader's clock stopped archiving by age

Found by a model that tested the core from outside.

**How it showed.** The leader's clock was a day behind at its takeover, and was then corrected. `archive_after_s` archived nothing for a day. After a step back, it archived scans as they ended.

**Cause.** A scan's acceptance was dated by the wall clock, and its age by the wall clock at the takeover plus the time since.

**Fix.** Each survey reads the wall clock.

**Test.** `test_an_old_scan_is_archived_although_the_clock_was_far_behind_at_the_takeover`.
