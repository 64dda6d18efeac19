# Second restores changed names, and revived re-runs got other lengths

Found by a model that tried to break the fixes for restores. All but the first came with those fixes.

| How it showed | Cause | Fix |
|---|---|---|
| After a second loss, a complete scan answered 410 | An earlier namesake's tombstone took the name first | Forgotten deletions get their names last |
| After a second loss, a name served an older scan | An archived scan that was renamed kept its old label | It is relabelled at once, and the new label wins a tie |
| An incomplete re-run grew from 4 volumes to 8 | It took its source's present length | It takes that of its declaration |
| One completed with 1 of 8 volumes | It came back while the archive with its source was away | Re-runs wait until only folders are lacking |

**Open.** A leader of 0.11.0 that outlived an accepted loss wrote its old epoch. After an upgrade, stores hold back its scans until they are opened again or `rebuild` runs.

**Test.** The last two in `tests/system/test_restoring.py`.
