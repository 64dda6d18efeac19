# Fill values and replaced frames passed for a scan's frames

Found by a model testing the file readers from outside, with `fill_values_pass_for_data`.

| How it showed | Cause | Fix |
|---|---|---|
| Unwritten darks at a stack's start were used, with an error of 100%. That was a regression from [the search for fill values](bug-fill-value-hides-unwritten-frames.md) | The stack passed for a constant by its first frame alone | Up to 16 frames from all over it must hold the fill value |
| A scan with unwritten frames was not marked incomplete | Chunks that are allocated early all have storage | Such a stack is searched for its fill value too |
| Frames that a virtual dataset maps over others were ignored, with an error of 4% | The first mapping counted | Such frames are read through HDF5 |

**Cost.** Opening a stack that was allocated early, and has a fill value, reads one row of each frame.

**Still open.** Unwritten angles that share their storage with written ones are read as the fill value, such as -9999. The slices were off by 3%, with a warning that the picture jumps.
No fix was tried. It must spare a true angle that equals the fill value. `test_angles_that_hold_only_the_fill_value_are_not_used` in `tests/known_issues/test_files.py` is expected to fail.

**Tests.** `test_unwritten_frames_show_although_their_chunks_were_allocated_early` and the two after it, in `tests/sources/test_unwritten.py`.
