# A writer whose turn never came gets the file refused

Found by a model testing the fixes of files from outside, with `virtual_sources` (`idle`). **It is open.** It is a regression from [the search for missing sources](growing-dataset-hides-a-missing-source.md).

**How it showed.** Four writers took blocks of 100 frames in turn. The scan had 200, so two made no file. The scan was refused for the missing `w2.h5`.

**Cause.** The source of every unlimited mapping must exist, even if the dataset ends before its first place.

**Why it stays.** The virtual dataset and its sources have the same bytes as those of a scan of 400 frames whose last two files were lost. Only the number of angles or keys could tell them apart,
and a file may have neither, or keep them in the lost files too. Using that number where there is one was not tried.
The old bug was worse: such a scan passed for a whole one with no word, and `--angle-range` stretched its angles. A refusal names the file and loses nothing.

**Cost.** The idle writer's file must be made, with an empty dataset.

**Test.** `test_a_writer_whose_turn_never_came_needs_no_file` in `tests/known_issues/test_files.py` is expected to fail. It also shows that an empty source serves.
