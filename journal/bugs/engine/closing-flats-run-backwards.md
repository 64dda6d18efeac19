# Closing flats were followed backwards, or miscounted

Found by a model testing the file readers from outside. Scripts: `science/closing_flats_run_backwards` and `science/closing_flats_miscounted_beyond_500`.

**How it showed.** With flats in `Flat_Before` and `Flat_After`, `--closing-flats` doubled the error that it should remove. With 800 flats it followed the beam only in part.

**Cause.** Series of names were ordered by the alphabet, in which `after`, `post` and `end` all come first. The count of closing flats was applied after flats were thinned or dropped.

**Fix.** Series are ordered by those words, in folders, patterns and HDF5 alike. Where the names leave the order open, `--closing-flats` is refused.
The count is of the flats as the file has them, and is carried through the thinning.

**Cost.** Such folders' flats are now averaged in another order, which can change the last bits of their slices. A re-run's `closing_flats` still counts the flats as they were
submitted, so a scan that 0.7.0 read backwards must be submitted again.

**Tests.** The three tests of closing flats in `tests/sources/test_places.py`.
