# An archived series was "asked" again just after a rebuild

Two tests of restores failed by chance, on a busy machine. Their output did not show which field differed, and eight more runs passed.

Bringing back an archived series starts its errand, which checks that all segments are in the archive. If it runs before they are back, it waits a second, and `rebuild` could return meanwhile.
With each errand delayed by 3 s, both tests failed in the field `archive`.

The rebuild now runs those errands itself before it returns, at the cost of one listing for each. With the same delay, both pass:
`test_reruns_that_the_backup_caught_on_their_way_return_whole` and `test_running_archived_and_deleted_series_are_as_they_were_after_a_restore`. Without it, they show the bug only by chance.
