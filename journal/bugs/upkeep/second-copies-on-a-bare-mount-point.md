# The archive's second copies went to a bare mount point

A model found it while testing the archive from outside. Another found the unscrubbed series by reading the scrubber for this fix.

**How it showed.** With the file system at `second-copies/` unmounted, both copies went to the first one, and the stores erased theirs. Losing the first file system then lost the scan.

**Cause.** Only the root had an identity file.

**Fix.** The first store that sees another file system there gives it an identity file, and notes in the root that it must have one. Without it the second tree is unknown: nothing there counts as a copy, nothing is called lost, and nothing is erased.
A check looks before and after its work. The note is a file of its own, since stores of 0.9.0 would drop a new field of the identity file, and operators are told to empty that after a move.
An archive on one file system gets no note, so its second tree is still made again if somebody removes it.

Two more gaps left an archive with one copy. The scrubber read the list of scans, which has no segments, so a series' projections and slices were never checked again. And a copy that could not be made waited for the next pass, up to a day.
Segments are now scrubbed, and troubled scans are tried again, with rests.

**Cost.** One more request for each check and erasure. While the second file system is away, deleted scans stay in the archive. A pass takes as much longer as the archive has series.

**Tests.** `tests/store/test_second_tree.py`, and `test_an_archived_series_is_mended_although_nobody_reads_it` in `tests/system/test_series.py`.
