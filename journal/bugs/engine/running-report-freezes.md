# A running scan's report froze

Found by a model testing the commands from outside, with `one_missing_frame_freezes_report` and `measured_angles_give_no_running_report`.

A checked row's sinogram takes its frames in order, and only once it has its angles. Early answers went by that alone, so one missing projection held back all later ones, and measured angles held back all.

An early answer is now made from a copy that also has the frames that wait, with the angles that have come. A gap is left out of the judging, and is not called blocked. The last answer is made as before.
Building every early sinogram afresh would have been simpler, but keeps each checked row's raw counts until the scan ends. The copy costs time only while frames wait, in the checking thread.

`test_early_answers_go_by_all_projections_that_have_come` shows it.

A model that tested this fix got a false `unmirrored` from an encoder that counts against the plan, since the angles to come turned back. They now go the way of the measured ones.
