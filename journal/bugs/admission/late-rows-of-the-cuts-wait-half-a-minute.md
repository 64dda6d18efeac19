# Late rows of the cuts waited half a minute

Found by the browser tests on a machine that was loaded fourfold. The cuts stayed at 54 of the overview's 60 rows, and
`test_a_scan_without_a_centre_or_flats_has_a_slice_and_cuts_that_say_what_they_assume` failed.

**Cause.** The leader waits 1.5 s for an overview's rows, and leaves the late ones to a second request. While a scan was
acquiring, the page made none. It rested for half a second a row first.

**Fix.** The page asks up to twice more, at once, before it fetches the pictures. Rows that are ready are not made again.

**Cost.** If rows are late, the cuts first show up to 3 s later.

**Test.** `test_the_cuts_ask_at_once_for_rows_of_the_overview_that_were_late` in `tests/web/test_redoing.py`.
