# Progress was judged by projections alone

Found by models that tested the cluster from outside.

| Script | How it showed |
|---|---|
| `control/reruns_with_many_flats_never_finish` | Two scans whose flats took over 8 s to fetch threw each other's work away for ever |
| `overload/waiting_scan_called_blocked` | A scan that waited for its turn was called blocked, and every later scan passed it |
| `overload/takeover_drops_staged_frames` | A new leader revoked the leases of a scan without a centre, with all that they had staged |
| `overload/two_stuck_workers_hold_scan` | Two of three workers that were cut off from the stores were never backed up |

**Cause.** A task reported only the projections that it had added. That number stood for "begun", "moving" and "well".
It stays 0 through darks, flats and staging, and it cannot tell waiting from failing.

**Fix.** A task also reports the frames that it has fetched, and the time that its transfers have spent in vain.

- A scan is blocked only by failed fetches. That no longer changes its order in the ledger, or revokes its leases. It is
  served last while it is blocked, and its memory goes to any scan that needs it.
- A lease whose transfers fail for 4 s is stuck, and is backed up whatever its peers do.
- Adopting, evicting and passing count fetched frames as work. Darks and flats count for lateness.
- A leader that adopts the leases of a cold scan does not cut them anew.

The first try did not mend the stuck workers, because their fetches never failed. Two silent stores took turns in the
hedger for ever, each being asked again while the other was waited for. A worker's transfer now asks nobody again after
5 s, and jobs that fail share one lane.

**Options that lost.** Calling a failing worker late would have kept it from every scan, when only one scan's frames
may be unreadable. Ending a blockage at any progress would flap, since a new lease fetches the readable frames again.

**Cost.** Workers' reports have another form. If frames are unreadable while all stores answer, up to three workers
fetch each row in any 30 s, until every worker has tried. A fetch that hangs counts only once it has timed out, so a blockage can take a few seconds longer to
be seen. A blocked scan with no lease tries again at its own place every 30 s.

**Tests.** `tests/coordinator/test_progress.py`, and the test of progress in `tests/worker/test_conveyor.py`. The old
test of a blocked scan took silence for a blockage, and now reports failures.
