# The exported frames of some rows gave other slices

Found by a model testing the clients from outside. Script: `clients/rows_export_turns_dark_frames_blank`.

**Cause.** The file holds only the re-run's rows. A frame that is zeros there, but not elsewhere, was skipped as a blank by the file's
reader, while the cluster had left it out as a bad frame, with other weights.

**Fix.** Such a file records `keep_blanks`, and `skipping_blanks` then adds no skips. The true blanks are in its skips already.
Telling only the file's reader would have passed the script, but a cluster that is sent the file finds blanks by their digests, and
would have disagreed with `reconstruct`. So it is a field of the settings.

**Cost.** The settings and exported files have a new field, `keep_blanks`, which 0.7.0 does not know.

**Test.** `test_frames_that_are_zeros_in_a_reruns_rows_alone_are_no_blanks_on_any_route` in `tests/export/test_frames.py`.
