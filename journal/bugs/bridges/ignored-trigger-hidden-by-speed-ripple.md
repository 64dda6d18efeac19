# A ripple in the stage's speed hid an ignored trigger

Found by a model that tested the bridges' fixes from outside, with `ignored_trigger_hidden_by_speed_ripple`. With a slow ripple of 3%, the projections after an ignored trigger were saved a step off.

**Cause.** `Pace` measured the lag in the period from before the jump. A stage that then gained speed seemed to catch up, as a busy IOC does.

**Fix.** An IOC shortens the intervals all at once, and a stage does so gradually. After a jump, a gain now counts only if some eight frames gain half a period on the eight before them.
A first version looked for a small gain just after the jump, beyond the trend before it. It missed most quick ripples.

Of 40 simulated scans each, with stamps that scatter over 0.08 periods, so many left a frame in a wrong slot. No sound one lost a frame.

| Ripple | Frames in its cycle | Before | After |
|---|---|---|---|
| 3% | 400 | 9 | 0 |
| 5% | 100 | 14 | 0 |
| 10% | 400 | 18 | 0 |
| 5% | 50 | 9 | 2 |
| 10% | 100 | 18 | 4 |

**Cost.** Stamps that catch up by under 0.06 periods a frame are taken for an ignored trigger. Most already were, and so are many at 0.1. That and the strong, quick ripples were [mended later](ignored-trigger-among-uneven-stamps.md).

**Test.** `test_a_stage_that_gains_speed_does_not_make_up_for_an_ignored_trigger`.
