# Binning hid a 12-bit camera's saturation

Found by a model testing the engine from outside. Script: `science/binning_hides_saturation`.

**How it showed.** Counts clipped at 4095 got the warning without `--bin`, and none with it.

**Cause.** The engine looked for piles among the sums, which are no full scale and do not pile up.

**Fix.** With `bin`, each slice's first detector row is searched for piles at a full scale before it is binned, in flats and projections. No slice changes.
A ceiling that is neither a full scale nor declared is still seen only without `bin`.

**Cost.** With `bin`, one more detector row for each slice is searched for piles. That was not timed by itself.

**Test.** `test_binning_does_not_hide_a_full_scale` in `tests/engine/test_bad_frames.py`.
