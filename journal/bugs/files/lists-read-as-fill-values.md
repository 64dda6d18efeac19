# Angles and keys were zeros where nothing was written

Found by a model testing the file readers from outside, with `lists_with_missing_source_read_as_zeros`.

**How it showed.** A source of a virtual `rotation_angle` or `image_key` was missing, or chunks of the angles were never written. Those projections got the angle 0, or darks became projections.

**Cause.** HDF5 answers with its fill value. That was looked for in frames only.

**Fix.** Every list is refused by name if a source is missing. Unwritten angles and translations are NaN, so they are refused only if a written projection needs them.
Unwritten keys stay 0, since a writer may leave the projections' keys to the fill value.

Of the same kind: a frame that a virtual dataset maps less of than of the others was used with fill values, and now counts as lost.

**Cost.** Each source is opened twice more. A first version opened and closed it for each mapping, and 3,000 single angles took 147 s (`virtual_angles_open_slowly`).

**Tests.** The first two, `test_the_source_of_virtual_angles_is_not_opened_for_each_of_them`, and `test_a_frame_that_a_virtual_dataset_maps_only_in_part_is_lost`, in `tests/sources/test_unwritten.py`.
