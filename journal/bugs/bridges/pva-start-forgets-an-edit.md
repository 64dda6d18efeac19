# A pvAccess bridge that started during a scan took the next scan's angles

**Found by** a model testing the bridges from outside, with `pva_restart_forgets_an_edit`. The next scan's `RotationStart` was typed in during the flats, and the bridge was restarted before the projections. The scan completed with the wrong angles, and no warning.

**Cause.** A new start hears only the variables' present values, and believed them. Such a scan used to wait for its flats, unless it had a lender. [Taking those up](pva-restart-strands-its-darks.md) removed that chance protection.

**Fix.** A bridge that leaves flats or darks also leaves the variables as tomoscan read them, and the next start compares those. Any other start compares each variable's stamp with that of `StartScan`. An edit sets the scan aside, as it does without a restart.
The values alone were tried first, and missed a scan with a lender. The stamps alone cannot tell a late rounding of the step from an edit.

**Cost.** With nothing left by an earlier start, a scan is set aside if its step was written back over 2 s after its start, and before the bridge connected. So is one whose variable was written again with the same value. Neither was tried on a real IOC.

**Tests.** `test_an_edit_for_the_next_scan_is_not_taken_for_this_ones`, and the last three in `tests/bridges/test_timeline.py`.

## A lost first projection

Another model saw that after such a restart, a lost first projection set the whole scan aside. The bridge compared its angles with those of the channel's stale frame, which has none, and had forgotten where the flats ended. It now keeps both in mind. See `test_a_lost_first_projection_then_costs_only_itself`.
