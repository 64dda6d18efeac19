# Time series cost the leader its lead, and slowed takeovers

Found by a model that tested access and limits from outside, and by one that reviewed the design. Scripts:
`access/sweep_of_one_turn_deposes_leader`, `review/time_series_slow_the_takeover`.

**How it showed.** A sweep of 50 values of one turn among 30,000 angles stalled each leader for 3 s. With 100 such scans
running, a takeover took 11 to 16 s.

**Cause.** Building a scan's settings walked all its angles several times to find the turns. A sweep built 50 settings
in one step, and a takeover one for each scan.

**Fix.** The turns are cached. A sweep checks its values on a copy with one angle, and builds the whole settings once: 14 ms. A
standby decodes the settings that it reads ahead, and a takeover builds scans in a thread, so that the beat goes on.

**Cost.** A standby keeps the active scans' settings decoded, as the leader does: about 1 MB for 30,000 angles.

**Test.** `test_a_sweep_of_a_time_series_goes_through_its_angles_no_more_often_for_more_values` in
`tests/coordinator/test_large_scans.py`.
