# Stripes far outside the circle drew rings in it

**How it showed.** Half a turn of 600 columns about column 120, with ring removal or closing flats, differed from the exact pass by a 13th of its noise. The bound is a 20th.

**Cause.** The decoder's table of rings is a transform as long as the grid, which is 1.125 slices wide. Columns over 0.625 of a slice from the axis wrapped round into the circle.
The worker codes what the table misses only in a few places, so most of that stayed. It took an axis over an eighth of the width off the middle, in a slice no wider than the detector.

**Fix.** From `fourier-10` on, the table has no columns beyond the grid. That scan now differs by a 29th. `tests/engine/test_sectors.py` checks half a turn, and a half acquisition in a narrow slice.
