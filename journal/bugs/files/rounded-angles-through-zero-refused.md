# A true angle of 0 was refused, and an unwritten one was used

The first was found by a model testing input files from outside, with `rounded_angles_through_zero_refused`. The manual admitted the second (A27).

A 0 was believed if the angles beside it led to within half a step of it, and repeated equally often. Rounded angles repeat unequally often. And in an exact list, a third of a step off is no angle that was ever written.

The list's own jitter is now the measure. A 0 is believed if it lies between its neighbours and is no more out of step than other angles are.
The new test also showed a true 0 among 7,000 jittering angles being refused, which the same rule mends.

**The ends stay as they were.** With the same rule there, a model testing this fix found sound scans refused, such as 0, 2, 3 with a dropped frame. That list is also 1, 2, 3 with its first angle unwritten.
Placing the frame along a parabola through its neighbours did not tell the two apart. For steps of 1 to 1.5 degrees it was off by up to 2 with their masses, and up to 1 with their smoothed lines.
One projection a step off does less harm than those refusals, so that part was undone, and has an expected failure.

`test_rounded_or_measured_angles_may_pass_through_zero` and `test_an_angle_that_was_never_written_is_not_used` show it.
