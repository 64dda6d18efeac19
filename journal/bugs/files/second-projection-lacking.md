# A scan from 0 that lacked its second projection was refused

The project admitted it, after a fault run got no verdict. The angles 0, 6, 9, 12 were refused as if the first had never been written.

**Cause.** HDF5 reads an unwritten angle as 0, so the list is also that of a scan which began at 3. The list cannot tell the two apart, and judging by the frames had [failed before](../../guesses.md).

**Fix.** If the others lead back to 0 in two to four even steps, it is a gap, and a note says so. Few scans are planned to begin just there, and in those one view is off by up to three steps. Other long first steps are still refused.

**The option that lost.** Skipping the first projection is right under both readings, but its neighbour then takes its weight. That is the same error, made in the likely case.

**Test.** `test_a_scan_from_zero_may_lack_its_next_projections` in `tests/sources/test_stopped_scans.py`.
