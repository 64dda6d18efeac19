# A missing file was taken from the working directory, with another sample's frames

Found by a model testing the file readers from outside, with `missing_source_taken_from_working_directory`.

**Cause.** HDF5 looks there last, for the sources of virtual datasets and for links. Data sets often have the same names inside.

**Fix.** Such a file counts as missing unless it lies under the scan's own folder, as it does if its path was written from the folder above.

Behind a symbolic link, HDF5 looks there before it looks beside the link's target (`linked_scan_takes_angles_from_working_directory`). If both have the file, the scan is refused until the target is named.

**Cost.** Other files that were found so need `HDF5_VDS_PREFIX` or `HDF5_EXT_PREFIX`.

**Tests.** `test_a_missing_file_is_not_taken_from_another_data_set_in_the_working_directory` and the one after it, in `tests/sources/test_unwritten.py`.
