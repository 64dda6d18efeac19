# Time steps with both end points were refused

Found by a model testing input files from outside, with `series_with_both_end_points_refused`.

A series has each projection a whole number of steps after the last, and a repeated angle was none. It now counts as a whole turn, as an angle that begins again already did.

Dropping the repeated frame would have needed no padding, but loses a frame and makes windows share one. The cost is that the turn between them goes to a cluster as zeros. `test_each_time_step_may_have_both_its_end_points` shows it.
