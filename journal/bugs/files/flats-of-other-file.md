# Flats from another file were mirrored, or included those that it skips

Found by a model testing the file readers from outside. Its scripts were `flats_of_other_file_flipped_wrongly` and `flats_flag_takes_an_exports_skipped_flats`.

**How it showed.** With a flipped detector, `--flats` from the raw file spoilt the slices of its own export. `--flats EXPORT.h5` used flats that the exported scan skips.

**Cause.** Only the scan's own flips were read, and of the other file's recorded settings only whether there were any.

**Fix.** If both files say how they are flipped, the flats are turned by the difference. An export's skipped flats and darks stay out.

**Cost.** Such flats give other slices than in 0.7.0. If only one of the files records its flips, the flats are still used as they are stored.

**Test.** `test_flats_of_another_file_are_turned_and_skipped_as_that_file_says`, in `tests/sources/test_places.py`.
