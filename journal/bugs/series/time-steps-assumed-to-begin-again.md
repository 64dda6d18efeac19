# A series' time steps were assumed to begin again

Found by a model that tested the fixes of the file readers from outside.

A file had four half turns, and a rotation with the `num_angles` of one. The stage had turned on, and every second volume came out upside down. 0.9.0 had this file right.

The [fix of the opposite case](series-outruns-the-rotation-settings.md) had swapped one guess for another: if the count was that of a time step, it never asked the frames. That shortcut is gone. The frames decide, or else the file is refused.
A list that serves all time steps had the same fault. The manual promises that reading, so it stands unless the frames show that the stage turned on, and the file is then refused.

It costs a refusal for a sample that changes so fast that its frames show neither. `test_the_plan_of_one_time_step_is_repeated_only_if_the_frames_agree` shows it.
