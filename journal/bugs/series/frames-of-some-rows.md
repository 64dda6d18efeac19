# The exported frames of some rows lost their height and their skips

Models found both while testing the commands from outside.

## The height

The frames of a re-run with `--rows` were exported, submitted and stacked. The scan had the stage's height but not its first row, so the stack was refused, or could be off by the rows that were cut.
The file's metadata now has `first_detector_row`, and the stack adds it. Metadata that is within some 30 bytes of its limit goes without.

**Test.** `test_the_exported_frames_of_some_rows_keep_their_height`.

## A series' frames of zeros

`reconstruct` of such a file differed from the cluster by 17% of the peak, in the volume with ten blank projections.

**Cause.** A file of some rows says `keep_blanks`, since a frame may be zeros in those rows alone. An ordinary scan's settings list the blanks that were skipped, but a series has them only in its volumes.

**Fix.** The export looks at the frames as it writes them. A series' file with true blanks does without `keep_blanks`, so its reader skips them by the cluster's rule.
Listing them as absent was not chosen: a blank that is alone in one window is not skipped there, and flats cannot be absent.

**Cost.** A series with both kinds of zeros is refused by name, after its frames were fetched. The original's frames can still be exported.

**Test.** `test_the_frames_of_some_rows_of_a_series_skip_the_zeros_that_it_does`.
