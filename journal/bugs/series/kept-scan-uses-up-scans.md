# A scan in the spool used up `--scans`

Found by a model testing the connectors from outside, with `kept_scan_uses_up_scans_option`. A kept scan counted at every start, so `--scans 1` ended at once and nobody took the detector's next scan.

Scans that an earlier start took to their end no longer count, whether they are refused again or delivered. A series that carries on does.
The test is `test_a_scan_of_an_earlier_start_does_not_count_towards_the_scans_to_take`. `test_an_outage_and_a_stop_lose_nothing` had relied on the old count, and now stops its bridge by a signal.

The cost is a changed habit: a start with `--scans N` no longer ends after delivering N kept scans. `bridge deliver` does that.
