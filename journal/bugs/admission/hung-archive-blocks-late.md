# A re-run from an archive that hangs was called blocked only after 22 s

A model that tested [an earlier fix](waiting-scan-called-blocked.md) from outside found it, with `control/hung_archive_blocks_late`.

**Cause.** Only fetches that had failed counted, and one that hangs fails after the timeouts of two stores.

**Fix.** A task also reports how long it has waited for the archive. That counts towards blocking, but not towards backups, which would only add readers to the archive. The script now sees 8 s.

**Cost.** An archive that gives no task a chunk in 8 s counts as out of reach, so its re-run goes to the back until its next slice.

**Tests.** The last in `tests/coordinator/test_progress.py`, and `test_only_a_fetch_from_the_archive_is_said_to_hang` in `tests/worker/test_conveyor.py`.
