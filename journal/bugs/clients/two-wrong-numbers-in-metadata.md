# An incomplete re-run's `left_out`, and a cropped sweep's `first_row`, were wrong

Found by a model testing recipes and exports from outside, with `recipes_misnumber`.

**Cause.** `left_out` counted the re-run's frames, whereas its warning and a later `skip_projections` count the original's. A crop's start was added to the row, although a sweep's slices are all of one row.

**Fix.** Both count as documented. **Cost.** None.

**Tests.** `test_the_frames_that_an_incomplete_rerun_left_out_have_the_originals_numbers` in `tests/coordinator/test_derived_settings.py`, and `test_a_part_of_a_sweep_keeps_the_number_of_its_row` in `tests/export/test_formats.py`.
