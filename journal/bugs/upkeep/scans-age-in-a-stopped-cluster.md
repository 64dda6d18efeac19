# Scans aged while the ledger was stopped

Found by a model testing the coordinators from outside (`leads/scans_age_while_the_cluster_is_stopped`).

**How it showed.** The ledger lacked a majority for longer than a scan had left. The scan was deleted as soon as the cluster was back, and nobody could have kept it.

**Cause.** Service time followed the clock that also counts a leader's pauses.

**Fix.** It follows the farm's own clock, which stands unless the leader has lately proved that it leads.

**A wrong guess.** The first test paused all three members and only asked to keep the scan. It passed on the old code too. It now pauses two, and looks at `expires_at`.

**Test.** `test_a_scan_does_not_age_while_nobody_could_keep_it` in `tests/system/test_expiry.py`.
