# A takeover killed the processes of running steps

**Found by** [the outside record](../../outside-checks-0.11.md), as tracebacks in two workers' logs.

**How it showed.** Just after a takeover, tasks failed with "Step 'centred' was killed, perhaps for lack of memory". Their rows were done again, and no slice was wrong.
With a slow step and five takeovers, three tasks failed.

**Cause.** A worker ends the processes of any step that its orders do not name. A new leader's orders named none until its first tick.

**Fix.** It lists the running scans' steps as it takes over. With the same five takeovers, no task failed.

**Test.** `test_a_new_leader_s_very_first_orders_name_the_steps_of_running_scans` in `tests/coordinator/test_trials.py`.
