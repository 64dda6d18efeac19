# A restore forgot running re-runs, empty scans and measured frames

Admitted in 0.11.0, and shown by a model that tested it from outside: `restore_forgets_reruns_and_empty_scans` and `restore_before_finalize_loses_measured_frames`.

**How it showed.** A re-run's name could be taken again, and a slice that was read then had other bytes. A running scan of 0.9.0 lost its projections.

**Cause.** Only scans with frames were declared to the stores, and a declaration had no origin. Measured angles were listed only at a stall, or after `finalize`.

**Fix.** Every scan is declared as it is accepted. A re-run gets 503 until it is, and any other waits for a second at most. `rebuild` accepts a re-run once its sources have their frames. Every audit lists a scan's new angles until the upgrade is final.

**Cost.** Accepting a scan takes one small write on two stores.

**Test.** `test_a_rerun_that_had_not_ended_comes_back_and_goes_on` and `test_empty_stalled_and_complete_scans_come_back_in_their_order` in `tests/system/test_restoring.py`, and the angles in `tests/coordinator/test_rebuilding.py`.
