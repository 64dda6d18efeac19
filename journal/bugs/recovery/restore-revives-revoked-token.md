# A restore brought a revoked token back

**Found by** a model testing restores from outside. After the manual's steps, a token that had been revoked deleted a scan.

**Cause.** The backup was taken while one of three members had no vote. The two voters' restored disks then counted as proof enough, so they
served before the third had started. That one had the file `accept-loss`, which is what revokes the backup's tokens.

**Fix.** Voters that were put back prove nothing. `plan_founding` then waits to read every member's disk, unless `accept-loss` names the member.
A voter that has run ever since it served is not put back, whatever its files look like.

**Cost.** Such a start needs all members, or the operator's word.

**Test.** `test_a_restore_waits_for_members_that_had_no_vote_in_the_backup_unless_they_are_written_off` and the three after it, in `tests/ledger/test_rules.py`.
