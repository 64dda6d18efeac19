# A slow retake completed a mixture, and a mixture's verdict got lost

Found by models testing senders from outside.

| How it showed | Cause | Fix |
|---|---|---|
| A plain retake at 5 frames a second got 20 to 30 refusals in a row, and completed | Batches of 8 came further apart than the wait, which was also too short for ten refusals | A run may pause for ten frame intervals more. It counts from its start until one such pause after its end, and the slices wait while it grows |
| A re-run that followed a mixed series published its volumes | It had no verdict of its own | It gets its source's. A later re-run is still made |
| A mixture that stalled or was cancelled lost its warning at a takeover | Only a failure wrote the reason | The verdict writes it |

No fewer refusals make a run than before.

**Cost.** While neighbouring refusals keep coming, the slices wait up to ten times as long.

**What is left.** A retake in batches of 16 at that rate still completes. Its run would have to stand for up to 64 frame intervals, and would then fail a sound resumption in that time. That was not tried.

**Tests.** The last four of `tests/coordinator/test_joining_senders.py`, and `test_nor_does_a_rerun_that_was_following_it_but_a_later_one_is_made`.
