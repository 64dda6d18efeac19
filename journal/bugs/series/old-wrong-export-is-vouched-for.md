# A wrong export of 0.9.0 passed for a sound one

Found by a model testing the clients from outside, with `old_wrong_export_is_vouched_for`.

The changelog says to export stacks, and the frames of a series with `first_projection`, again. Onto the old file, that exited with 0 and changed nothing.
A finished export was known by its request and its own checksum, and neither shows which release wrote it. A stack with equal offsets passed too.

The metadata now has `exported_by`. Without it, the two kinds of export whose content has changed since 0.9.0 are refused by name, and left as they are: stacks and a series' frames.
The cost is that a sound old stack is refused too, since only joining it again would tell. Other old exports still pass. Those of a series' slices keep their old list of warnings, which lacks the volumes' own.

`test_a_stack_that_0_9_joined_is_not_vouched_for` and `test_of_the_exports_that_0_9_made_of_a_series_only_its_frames_are_refused` show it.
