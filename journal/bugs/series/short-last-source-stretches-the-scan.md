# A short last source of a numbered series stretches the scan

Found by a model testing the file readers from outside, with `short_last_source_stretches_the_scan`. 0.7.0 has it too.

**How it showed.** 200 frames lay in `%b` files of 30. The scan was called incomplete, and with `--angle-range` its slices were off by 35%. If the angles are in such a series too, the file is refused as damaged.

**Cause.** HDF5 rounds the extent up to whole blocks, and the surplus passes for lost projections.

**Fix.** The surplus is dropped if the list of angles, or the stage's count, has just as many as the sources have frames. A list in such a series ends with its last source.
Always dropping it was rejected: a scan that stopped in its last file looks the same, and would be stretched the other way.

**Cost.** `--angle-range` is refused for such a file unless it records the number of angles, also where the range was meant for whole blocks. `--angles` still works.

**Tests.** The last three in `tests/sources/test_growing.py`. They replace an expected failure that took the file with a range alone for a whole scan.
