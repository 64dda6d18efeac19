# A running series was moved to the archive

A model found it while testing series from outside.

**How it showed.** With `archive_after_s`, a series that was still acquiring left the stores segment by segment, while its status said `archive: null`. Its frames got 503 once the archive was unmounted.

**Cause.** A whole segment has ended, and has its series' time of acceptance. So the planner took it for an old scan.

**Fix.** No segment is archived for its age. Archiving the series asks for all its segments, as it did.

**Cost.** A long series takes room on the stores until it has ended, which is the room that admission keeps for it anyway.

**Test.** `test_a_whole_segment_does_not_go_to_the_archive_by_its_own_age` in `tests/coordinator/test_segments.py`.
