# A restore shut out stores that held data

**Found by** a model testing restores from outside. Two stores had left before the backup and joined again after it. After `rebuild`, which exited
with 0, complete scans lacked frames.

**Cause.** The restored ledger said that they had left, and that overrides the files. Nobody asked them.

**Fix.** A store leaves only once it is empty, so one that has left and holds data must have joined since. `rebuild` asks each store in the leader's
file, takes those back, and names any that does not answer or that runs without being listed.

**Failed attempt.** At first the leader had no token for a store that had left. The script passed all the same, because the leader remembered the later
join. The test has a store that stays out, and showed it.

**Cost.** `rebuild` exits with 1 while a store that has left is still listed and does not run.

**Test.** `test_stores_that_had_left_at_the_backup_are_taken_back_if_they_hold_data` and the next, in `tests/system/test_rebuilding.py`.
