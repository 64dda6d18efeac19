# A series' file refused flags that 0.9.0 took

**Found by** a model testing recent fixes from outside. `--sweep`, `--skip-projections` and a long `--window` were refused, for settings that the
user never gave.

**Cause.** The windows that a file now records gave way only to a pick or a turn.

**Fix.** They give way to every setting that a series refuses, `--closing-flats` included. A recorded `first_projection` holds only if the window fits
after it. A sweep is of the first volume, from which the series takes its centre.

**Cost.** 0.9.0 swept all of such a file's projections as one volume. `--pick-projections` still does that.

**Test.** `test_recorded_windows_give_way_to_flags`.
