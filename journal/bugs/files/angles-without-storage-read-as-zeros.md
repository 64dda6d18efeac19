# A contiguous list of angles that was never written is read as zeros

**Found by** a model testing the fixes of files from outside, with `angles_left.py nostorage`. **It is open, and no fix was tried.**

**How it shows.** The last of ten sources of a virtual `theta` was made and never written. Twenty projections get the angle 0. The slices are off by 19%, with warnings of a jump and a wedge.

**Cause.** `hdf5._written` asks only chunked datasets for their storage. It could ask contiguous ones too, with `get_storage_size`.

**Test.** `test_a_source_of_angles_with_no_storage_is_not_read_as_zeros` is expected to fail.
