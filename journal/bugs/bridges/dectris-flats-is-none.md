# The Dectris bridge logged "--flats is None"

Found by a model that tested the bridges' fixes from outside. The closing flats of a series, which are spared, were compared with `--flats` even if it was not given. No data was affected.
Now only a given count is compared. `test_closing_flats_are_compared_with_no_count_that_was_not_given` shows it.
