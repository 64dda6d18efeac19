# `rebuild` called a complete re-run cancelled

Found by a model that tested restores from outside. A waiter and the feed got `cancelled`, and the re-run then turned `complete`.

**Cause.** A re-run that the backup had caught was cancelled before its manifest was adopted, since a stalled one loses its source.

**Fix.** It is only held in the leader's memory. A deleted scan that it reads is buried after the adoption.
A model that tested this found two more ways. So that burial now waits while the archive cannot be read, and a re-run that may have ended does not fail for its deleted frames.

**Tests.** `test_a_rerun_that_had_completed_is_never_called_cancelled` and `test_a_rebuild_without_its_archive_cancels_no_rerun_of_a_deleted_series`.
