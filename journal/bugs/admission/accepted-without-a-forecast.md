# A scan was accepted when its forecast failed

A model that listed the manual's admitted misses found it, and a test on the leader's core showed it.

**Cause.** Admission survived an error in the forecast by putting the scan at the back of the queue, whatever it would cost.

**Fix.** The request gets 503. The leader still survives, and raises its alarm.

**Cost.** If one running scan makes every forecast fail, no scan is accepted until it ends or is cancelled.

**Test.** `test_no_scan_is_accepted_without_a_forecast` in `tests/coordinator/test_admission.py`. The test of a failing scheduler and forecast in
`test_any_traffic.py` now breaks the forecast after its scans are accepted.
