# A new leader forgot which scans had overrun their forecasts

**Found by** the model that fixed [a forgotten surplus](takeover-forgets-a-surplus.md), which left the other overruns open.

**How it showed.** On the coordinator's stage, a late flat freed a series' backlog just before a takeover. A scan that had been accepted meanwhile was not rescued, and would have been late.

**Cause.** Only the leader's memory had the time of an overrun.

**Fix.** The scan's header has `overran_after`, the number of the latest scan that was admitted without that work. Every leader goes by it alone. A series that a missing flat holds up is marked at once, since the flat may come while nobody leads.

**Options that lost.** Neither was built. A time in the header would depend on the coordinators' clocks. Taking every inherited scan to have overrun would let later scans make punctual ones late.

**Cost.** One write for each overrun that affects a further scan, and 18 bytes in each header. A leader of 0.9.0 ignores the field and drops it when it writes the header.
Sums that begin again in the seconds without a leader are seen by nobody. That scan gives way only if it can spare the time, as after any other fault.

**Tests.** `test_a_late_flats_backlog_still_gives_way_after_a_takeover` and `test_a_new_leader_knows_whether_a_series_lost_time_since_a_scan_was_accepted`, in `tests/coordinator/test_series_overruns.py`.

## Failed tasks were no overrun

A model once saw a series' tasks fail 530 times with no verdict, while one of three workers was silent. The wait is meant: [a silent worker may return](../../failing-tasks.md), and two bad ones must fail no scan.
It ends when that worker is forgotten, after two minutes. But the tries kept their scan's place meanwhile, although no forecast had them. A failed task now counts as an overrun.

**Test.** `test_a_series_that_fails_beside_a_silent_worker_gives_way_and_has_its_verdict_once_that_one_is_forgotten` in `tests/coordinator/test_failures.py`.
