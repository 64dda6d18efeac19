# Four axes gave a series only in plain DXchange

Found by a model testing input files from outside, with `four_axes_only_in_plain_dxchange`.

Time steps were joined for one dataset of one format. NXtomo counted its frames another way, flats were too short to pass for time steps, and only angles could be a table.

`count_frames` now goes the way of `frames_of`. Once the projections have shown the number of steps, any stack with as many is joined. Any list may have the leading axes of its frames, and `Part.of` cuts it for `--select`.
That also made a selected step heed gaps in its frame ids, which had been dropped as not matching.

The first attempt looked the part up by the number of projections, which misses a step that has keyed flats. `test_time_steps_are_joined_or_selected_in_every_stack_and_list` and `test_a_selected_time_step_goes_by_its_own_frame_ids` show it.
