# Fill values in a numbered series of angles are used

Found by a model testing the fixes of files from outside, with `short_series` (`fill`).

**How it showed.** The last three angles of a `%b` series were read as -9999. The slices were off by 3%, with a warning that the picture jumps.

**Cause.** [The search for unwritten angles](../files/fill-values-pass-for-data.md) passed over such series.

**Fix.** It looks at each source of the series, as the search for frames does.

**Cost.** Each source of a list is opened and searched, twice for angles. That was not timed.

**Still open.** A source is judged by its own values, so with fewer than two others its fill value is used. No fix was tried.
`test_the_fill_value_of_a_source_with_one_written_angle_is_not_used` in `tests/known_issues/test_files.py` is expected to fail.

**Test.** `test_a_stray_fill_value_in_a_series_of_angles_is_none_of_them` in `tests/sources/test_growing.py`.
