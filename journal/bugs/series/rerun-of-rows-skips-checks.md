# A part of a scan was judged by its own height

Found by a model that tested the cluster from outside: `control/rerun_of_rows_skips_checks`, cases (a) and (b).

**How it showed.** On a tilted half acquisition, a sweep of 1,000 centres got 422 although the whole volume was
accepted. With a tilt for which the whole was refused, a re-run of four rows was accepted.

**Cause.** Admission checked how far the tilted axis swings over the re-run's own number of slices.

**Fix.** It checks the detector's rows, as `reconstruct` does. It costs nothing.

**Test.** `test_a_part_of_a_tilted_scan_is_judged_by_the_detectors_height` in `tests/coordinator/test_recipes.py`.
