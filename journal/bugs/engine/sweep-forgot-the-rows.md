# A sweep forgot a re-run's rows

Found by a model that used the page in Chromium. After a re-run of rows 60:80 and a sweep of that, the next re-run had all rows.

`Rerun.then` dropped the range under a sweep. It now keeps it if it has the swept row. A sweep of another row still leads to all rows.
Such a sweep's `asked` now holds both. Its request gets 409 if it was accepted by 0.9.0 and is repeated to a newer leader.

See `test_a_rerun_from_a_sweep_keeps_the_rows_of_the_rerun_that_was_swept`.
