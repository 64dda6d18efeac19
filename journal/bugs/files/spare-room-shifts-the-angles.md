# Picked flats in a stack with spare room shift every angle

Found by a model testing the fixes of files from outside, with `short_series` (`presized`, `picked`).

**How it showed.** A stack had room for 240 frames, and held 10 flats and 200 projections, with 210 angles. With `--flats 0:10` the slices were off by 49%, and the exit status was 0.

**Cause.** A list covered all frames only if it was as long as the stack. This one passed for the angles of 210 planned projections, so each got the angle of the frame ten before it.

**Fix.** Such a file is refused, and the message asks for the projections' angles alone. So is `--angle-range` if a short last source lacks as many frames as were picked.
Taking the list to cover all frames was rejected: a scan that stopped ten projections early has the same counts, and would be shifted the other way.

**Cost.** Both of those sound files now need `--angles`. A list that is as long as the stack is read as before. So is one with an angle for each of its projections' places, unless it ends just where the written frames do.

**Still open.** The spare places of a short last source can be noted as lost: with closing flats (`closing`), in a series of flats or darks (`all`), or beyond the plan (`planned_more`). The slices are right.
No fix was tried. `test_a_short_last_source_of_flats_has_lost_none` in `tests/known_issues/test_files.py` is expected to fail.

**Tests.** `test_a_list_that_may_cover_the_flats_of_a_stack_with_spare_room_is_refused` in `tests/sources/test_unwritten.py`, and
`test_a_range_is_refused_if_the_picked_frames_are_as_many_as_the_last_source_lacks` in `tests/sources/test_growing.py`.
