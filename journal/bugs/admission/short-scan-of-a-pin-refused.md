# A short scan of a thin pin was refused for its angles

Found by a model testing input files from outside, with `short_scan_of_a_pin_refused`.

The guess was that the pin moves too far in a step, but the check's coarse bins allow for that. The cause was the bins themselves: a thin pin rests in one for many projections, and then hops to the next. Twelve such hops passed for jumps, and so for disorder.

Neighbouring views are now blurred by a bin before they are binned, so that a detail glides. That also ended a false finding of motion for 61 projections. `test_a_thin_pin_that_moves_by_its_width_in_a_step_has_no_finding` shows it.
`python -m experiments.checks --seeds 8` prints the same table before and after, so no fault that it tries is now missed.
