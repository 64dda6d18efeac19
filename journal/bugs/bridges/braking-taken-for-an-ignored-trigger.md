# Sound fly scans were said to have ignored a trigger

Found by a model testing [that check](pva-ignored-trigger.md) from outside, with `mcs_ramp_taken_for_ignored_trigger`, `stopped_series_stalls_as_stage_brakes` and `overtaken_frame_escapes_trigger_check`.

**How it showed.** A scan whose motor has no run-up lost its last projections, or nearly all. An aborted series was never finished. Stamps in whole milliseconds and a long gap cost all later frames, and so could a step of the clock.
In the other direction, an overtaken frame just after an ignored trigger got a wrong slot.

**Cause.** `Pace` took any lasting lag for an ignored trigger, and never saw late frames.

**Fix.** An ignored trigger is a jump by whole periods. Intervals that shrink or grow smoothly are a ramp, and a steady lag that is clearly no whole number of periods is a pause or the clock's.
The period allows for rounded stamps. A late frame shares the fate of those after it.

Allowing for rounding in all stamps hid a slow catching up, so it is done only where they are rounded. A new test showed that braking could pass for the end of a first burst, and clear an earlier lag. That is mended too.

**Cost.** A trigger that is ignored while the stage is at under 70% of its speed is not noticed. A pause or a step of the clock that happens to last whole periods is still taken for one, and so is any long one among scattered stamps.

**Tests.** The later ones of `tests/bridges/test_order.py`.
