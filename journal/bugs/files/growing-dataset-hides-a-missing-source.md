# A virtual dataset that may grow hid a missing source

Found by a model testing the file readers from outside, with `growing_virtual_dataset_hides_missing_source`. 0.7.0 has it too.

**How it showed.** File 192 of a `%b` series of 200 was missing. The later ones were dropped, and with `--angle-range` the slices were off by 30%, with no warning. A missing source of darks gave a scan without darks.

**Cause.** HDF5 takes such a dataset's extent from the sources that it finds, up to the first gap. Only mappings within that extent were looked at.

**Fix.** The file is refused by name if the source of an unlimited mapping is missing, or if a numbered source follows a missing one.
A first fix tried the next 1,000 file names. It missed lists of angles, series of datasets in one file and a missing first source with none after it, and took any stray of such a name for a source.

**Cost.** The sources' folder is listed. Opening a series of 600 files took 1.96 s of CPU, and 1.88 s before, in one run each.
Missing files at the end still look like a shorter scan, and nothing in the file tells them apart. A sound series is refused if a stale source has a higher number, or the next file cannot be opened.
So are darks that were mapped and never taken.

**Tests.** The first four in `tests/sources/test_growing.py`, and `test_a_gap_in_a_numbered_series_of_sources_is_refused_by_name` and the one after it, in `tests/sources/test_unwritten.py`.
