# Dropped frames shifted all later angles in a stack that was sized for the plan

Found by a model testing the file readers from outside, with `preallocated_stack_ignores_frame_ids`. Six dropped frames put 174 projections 4.5 degrees off, and a note said that the last six were lost.

**Cause.** The ids were ignored unless they were as many as the stack's places, written or not.

**Fix.** If the ids show lost frames, places that are unwritten or zeros after the last id are no part of the scan. Of the same kind: ids that show lost frames and end before the written frames do now leave even angles in doubt, and the file is refused.

**Cost.** Such a file needs `--angles`. A `submit` that 0.7.0 began from either kind needs a new name.

**Tests.** `test_the_ids_place_the_frames_of_a_stack_that_was_sized_for_the_plan` and the one after it, in `tests/sources/test_unwritten.py`.
