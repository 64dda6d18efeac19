# A series that outran its rate delayed other scans

**Found by** a model that tested admission from outside (`fast_series_delays_others`).

**How it showed.** Beside a series at five times its declared rate, a scan of one second's work had no slice after 86 s.

**Cause.** The series noted whom its surplus must wait for. But workers get volumes, and each volume read a note of its own, which stayed empty.

**Fix.** A volume goes by its series' note, and counts its projections from the series' start. One that is ahead of its time is not dealt out at once, and gets what a round of scheduling leaves.

**Cost.** Such volumes wait for the next tick.

**Test.** `test_volumes_that_are_ahead_of_their_time_wait_for_a_later_scan` in `tests/coordinator/test_standing.py`.
