# Steps and their trials ran outside the queue and the memory budget

**Found by** models testing 0.11.0 from outside, with floods of dry runs and many open scans.

**How it showed.** Dry runs with a misspelt step took another group's tail from 2 s to 60. Later scans with a slow step cost an earlier one 10 s. Eight dry runs took an idle worker past 3 GB, and 80 tiny open scans kept 80 processes.
One group's 16 slow trials kept every other group's steps out.

**Cause.** Trials began at once on every worker, 16 for all groups together. Jobs with steps had 64 lanes beside all others. Processes were kept by their result on the sample, which differs with every value.

**Fix.** See [the decision](../../steps-take-turns.md).

**Test.** `tests/worker/test_lining_up.py`, `tests/engine/steps/test_hosts.py`, and `test_a_group_s_trials_keep_out_no_other_s_and_end_when_nobody_asks` in `tests/coordinator/test_trials.py`.
