# A short last source of a numbered series stretches the scan

Found by a model testing the file readers from outside, with `short_last_source_stretches_the_scan`. 0.7.0 has it too. **It is open, and no fix was tried.**

**How it showed.** 200 frames lay in `%b` files of 30. The scan was called incomplete, and with `--angle-range` its slices were off by 35%. If the angles are in such a series too, the file is refused as damaged.

**Cause.** HDF5 rounds the extent up to whole blocks, and the surplus passes for lost projections. A fix would end the stack with the last source's last frame, and must still notice a scan that stopped early.

**Test.** `test_a_short_last_source_of_a_numbered_series_does_not_stretch_the_angles` in `tests/known_issues/test_files.py` is expected to fail.
