# Previews with measured angles were zeros, or froze

**Found by** a model that tested wide scans from outside (`measured_angles_freeze_previews`).

**How it showed.** For its first 64 projections, a wide scan's preview was 200 with nothing but zeros. Once an angle stepped back, the picture never changed again.

**Cause.** The previewer counted the frames that a job had handed to its sum. A sum in sectors holds frames back until it can place their angles, and drops them once the angles stray.

**Fix.** Each sum says how many projections its preview shows, and a sketch makes up for the rest. Sketches also took the planned angles, so they could be turned against the sum that they were added to. They now take the measured ones.

**Cost.** Such rows are sketched, within the previews' usual share of the cores and the link.

**Test.** `test_previews_show_the_projections_that_sums_with_measured_angles_lack` in `tests/system/test_sectors.py`.
