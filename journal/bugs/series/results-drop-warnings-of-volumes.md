# A series' results dropped its volumes' warnings

**Found by** a model testing series from outside. A volume that lacked a wedge of 62 degrees was exported with no warning. `reconstruct` printed one,
and recorded none.

**Cause.** Both took only the series' recipe, which has no volume's flaws.

**Fix.** Both record each volume's own warnings, with its number. Volumes with the same warning share a line.

**Cost.** An export asks for each volume's recipe.

**Test.** `test_results_record_the_warnings_of_later_volumes` in `tests/export/test_series_faults.py`.
