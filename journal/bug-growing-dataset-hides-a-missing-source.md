# A virtual dataset that may grow hid a missing source

Found by a model testing the file readers from outside, with `growing_virtual_dataset_hides_missing_source`. 0.7.0 has it too.

**How it showed.** File 192 of a `%b` series of 200 was missing. The later ones were dropped, and with `--angle-range` the slices were off by 30%, with no warning. A missing source of darks gave a scan without darks.

**Cause.** HDF5 takes such a dataset's extent from the sources that it finds, up to the first gap. Only mappings within that extent were looked at.

**Fix.** The file is refused by name if the source of an unlimited mapping is missing, or if a numbered file follows a missing one.

**Cost.** Each series takes a search for 1,000 more names. A wider gap, or missing files at the end, still look like a shorter scan. A stale file with a higher number gets a sound series refused.

**Tests.** `test_a_gap_in_a_numbered_series_of_sources_is_refused_by_name` and the one after it, in `tests/sources/test_unwritten.py`.
