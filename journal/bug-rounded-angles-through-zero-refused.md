# A true angle of 0 was refused, and an unwritten one was used

The first was found by a model testing input files from outside, with `rounded_angles_through_zero_refused`. The manual admitted the second (A27).

A 0 was believed if the angles beside it led to within half a step of it, and repeated equally often. Rounded angles repeat unequally often. And in an exact list, a third of a step off is no angle that was ever written.

The list's own jitter is now the measure. A 0 is believed if it lies between its neighbours and is no more out of step than other angles are. A first angle may be a step and a half from the second, where it could be four.
The new test also showed a true 0 among 7,000 jittering angles being refused, which the same rule mends.

A scan that begins at 0 and lacks its second projection, with no frame ids, now needs `--trust-angles`.
`test_rounded_or_measured_angles_may_pass_through_zero` and `test_an_angle_that_was_never_written_is_not_used` show it.
