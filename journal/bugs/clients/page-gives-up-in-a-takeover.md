# The page gave up in a takeover from a silent leader

Found by a model testing the clients from outside, with `page_gives_up_in_a_takeover`. 0.7.0 has it too.

**How it showed.** The page was served by the standby, and the leader was paused. A sweep, re-run or cancel ended with "No coordinator is answering", although the standby had taken over.

**Cause.** The page tried for 5 s. One round took longer, 1.3 s for the standby and 4 s for the silent leader, so the new leader was never asked.

**Fix.** It gives up only after a round that began after those 5 s. All six trials of the script then succeeded, within 6 s.

**Cost.** If no coordinator answers, the action's error comes one round later, which is up to 4 s for each coordinator.

**Test.** `test_a_rerun_is_asked_for_again_after_a_round_that_outlasts_the_takeover` in `tests/web/test_scan.py`.
