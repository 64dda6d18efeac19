# A restarted leader took the lead before a standby that was ready

**Found by** a model testing the leader from outside. With 60 re-runs of a long scan in the queue, no slice could be read for 6.6 s after the leader was killed, where 5 are promised.

**Cause.** The killed leader was started again at once. It found its own name in the beat, and took the lead just before the standby was due. The standby had read all 60 settings ahead,
while the restarted one needed 6.4 s to load them. A first guess, that the ledger's reads were slow, was wrong: they took 1.2 s of that.

**Fix.** A coordinator goes first only once it has read ahead.

On three cores of a busy machine, `queued_reruns_keep_cluster_leaderless` gave 8.3 s in one run before, and 2.9 and 3.4 s after.

**Cost.** A lone coordinator may lead up to 1.2 s later after a restart.

**Test.** `test_a_restarted_leader_that_has_not_read_ahead_leaves_the_lead_to_the_standby` in `tests/coordinator/test_leadership.py`.
