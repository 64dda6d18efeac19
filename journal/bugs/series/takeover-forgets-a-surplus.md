# A takeover forgot that a series had outrun its rate

**Found by** a model that tested recent fixes from outside (`takeover_forgets_a_surplus`).

**How it showed.** A series sent a burst, and the coordinator was restarted. The backlog then went before another group's scan, which missed its deadline.

**Cause.** Only the leader's memory had a sender's pace. The next leader took all saved projections as due.

**Fix.** A new leader counts from when a scan was accepted, which its header has. If it is still sending, projections beyond its declared rate since then are a surplus, also for its followers. No format changes.

**Cost.** The leader cannot tell when the burst came, so its surplus also gives way to scans that were accepted after it. Coordinators' clocks that differ shift the surplus by as much.

**Not covered.** Other overruns were forgotten until [a later fix](takeover-forgets-overruns.md): sums begun again, a late flat's backlog, and a burst that only made up for a late start.

**Test.** `test_a_new_leader_knows_whether_a_series_is_ahead_of_its_rate` in `tests/coordinator/test_series_overruns.py`.
