# The move for loose grains was wrong

A model testing from outside found it, with the script `shift/centring_loose_grains`.

**How it showed.** The advised move missed by up to 26 pixels, with no note. A single small ball often got none.

**Cause.** The move is a mean over 4 to 12 rows, and each cuts other grains. No weighting of those rows can tell of grains that none of them cuts.

**Fix.** If the rows' mean is less sure than two thirds of a pixel, or under three rows give it, `reconstruct` sums all rows of 16 projections and follows that centre of mass. All 50 scans of grains in [the fixed set](../../guesses.md) are then right, where 15 were.

A cluster at first kept the mean with a note, which was still a wrong figure. Now each task weighs its own rows of those frames, and the leader takes a set of tasks that has every row once. If overlapping tasks leave no such set, or the sample leaves the view, there is no move.

**Dropped.** Just giving no move on a cluster. The rows of most samples differ, and even the tutorial's lost its advice.

**Tests.** Those of moves in `tests/engine/test_sound_input.py` and `tests/system/test_report.py`.
