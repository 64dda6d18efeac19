# Fill values and replaced frames passed for a scan's frames

Found by a model testing the file readers from outside, with `fill_values_pass_for_data`.

| How it showed | Cause | Fix |
|---|---|---|
| Unwritten darks at a stack's start were used, with an error of 100%. That was a regression from [the search for fill values](fill-value-hides-unwritten-frames.md) | The stack passed for a constant by its first frame alone | Up to 16 frames from all over it must hold the fill value |
| A scan with unwritten frames was not marked incomplete | Chunks that are allocated early all have storage | Such a stack is searched for its fill value too |
| Frames that a virtual dataset maps over others were ignored, with an error of 4% | The first mapping counted | Such frames are read through HDF5 |
| Unwritten angles were read as -9999, with an error of 3% | They share their storage with written ones | A fill value other than 0 counts as NaN, if it lies outside the other values by over twice their largest step |

**Cost.** Opening a stack that was allocated early, and has a fill value, reads one row of each frame. Of compressed frames, only the small ones are unpacked.

**Still open.** With a fill value of 0, or one among the angles, the file has the same bytes as one with true angles of that value, such as a last view back at 0.
Refusing those would refuse sound scans. `test_unwritten_angles_that_read_as_zero_are_not_used` in `tests/known_issues/test_files.py` is expected to fail.

Unwritten image keys [stay 0](lists-read-as-fill-values.md). In a trial, closing flats and darks with such keys were left out with a warning, and the slices were right.

**Tests.** `test_unwritten_frames_show_although_their_chunks_were_allocated_early` and the three after it, and `test_a_fill_value_far_from_the_angles_is_none_of_them`, in `tests/sources/test_unwritten.py`.
