# Recorded flips were overlooked in three ways

Found by a model testing the file readers from outside, with the three scripts below. None had a warning.

| Script | Cause | Fix |
|---|---|---|
| `flips_behind_a_link_ignored`: a mirrored volume | A rotation was looked up again by its path, which behind a link is another file's. A value for each frame, with jitter, counted as absent too | The dataset itself is read, and its median is used |
| `flats_file_flips_ignored`: mirrored flats | `x_flipped = False` counted as silence, and a named dataset never got its entry's flips | Both count |
| `lent_flats_not_flipped`: mirrored flats | A file is flipped back, and a stream is not. Borrowing compared only shapes | Flats, darks and centres are not lent between a scan that was flipped back and one that was not, in `submit`, bridges or re-runs |

A broken link in place of a flip or a transformation counted as no flip. The file is now refused: see the last test in `tests/sources/test_unwritten.py`.

Flipping lent flats was rejected: nothing records which way round a stream's camera was.

**Cost.** The refusal holds also if the lender truly was upright.

**Tests.** The last two in `tests/sources/test_layouts.py`, `test_a_scan_that_was_flipped_back_and_one_that_was_not_lend_each_other_nothing` in `tests/detector/test_one_name.py`, and
`test_a_rerun_takes_no_flats_that_were_flipped_otherwise` in `tests/coordinator/test_derived_settings.py`.
