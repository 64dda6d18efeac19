# The move for loose grains was wrong

A model testing from outside found it, with the script `shift/centring_loose_grains`.

**How it showed.** The advised move missed by up to 26 pixels, with no note. A single small ball often got none.

**Cause.** The move is a mean over 4 to 12 rows, and each cuts other grains. No weighting of those rows can tell of grains that none of them cuts.

**Fix.** If the rows' mean is less sure than two thirds of a pixel, or under three rows give it, `reconstruct` sums all rows of 16 projections and follows that centre of mass. All 50 scans of grains in [the fixed set](../../guesses.md) are then right, where 15 were.

**Not done.** A cluster keeps the mean, and says so in a note. Its check sees only what one worker has fetched, and its last answers are in the tail. Sums by task would need a new message, and tasks that overlap would count twice.

**Tests.** The last five in `tests/engine/test_sound_input.py`.
