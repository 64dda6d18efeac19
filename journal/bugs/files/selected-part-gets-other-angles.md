# `--select` cut a plan that was not for the whole stack

Found by a model that tested the fixes of the file readers from outside, in two forms.

- Each time step began with flats, which `--flats 0:10` named. The plan counted only projections, but was cut by the numbers of the frames, so later steps were turned.
- A detector had two thresholds on an inner axis, and the scan was stopped halfway. The plan then had as many angles as the stack had images, and every second one was taken. 0.9.0 had this file right.

`Part.plans_in` now knows how many of its frames are projections, and gives every way in which a plan fits. The frames choose among them, as they do among units, or else the file is refused.
The cutting moved from `Opening` into `Angles`, where lists and rotations share it.

Refusing every flat list beside an inner axis was considered first. But the two readings differ in their range, which any real sample shows.

`test_flats_in_each_time_step_use_up_no_angles` and `test_the_frames_show_whether_the_stage_turned_along_an_inner_axis` show it.

The next tester found a third form. Each step had stopped halfway, and its plan was taken for the beginning of the whole stack's. A list that is shorter than a stack which is written to its end cannot be that.
`test_a_plan_that_is_too_short_for_the_written_stack_is_that_of_one_step` shows it.
