# Backups did not bring back the recipe, and archived scans were called lost after a restore

Scripts: `operator/backup_during_rerun`, `operator/archive_backup_goes_out_of_date`, `operator/archived_since_ledger_backup`. Found by a model that followed the operator's manual of 0.7.0.

| How it showed | Cause | Fix |
|---|---|---|
| A backup of the stores that was taken during a re-run had no manifest | The re-run brings the values back into the ledger, and the audit then dropped the manifest as an orphan | While the header names none, audits keep, repair and drain one as a spare. If there is none yet, they write one |
| A restored archive had only an earlier manifest, and the scan was called lost | Earlier manifests were looked for only on the stores | They are looked for in the archive too |
| After a restore of the ledger, a scan that was archived since was called lost | The header was trusted about where the data is | Before an ended scan's data is called lost, the archive is listed. If it has the scan's description, the scan counts as archived |

The last is safe because no store's copy of such a scan is dropped until the archive has been read, and mended from those copies. While the archive cannot be listed, missing frames of an
ended scan are unreachable and not lost.

Copying such a scan back to the stores was considered. It would need room that archiving may have freed for other scans.

A scan that was still running in the backup has [its own entry](running-at-backup-archived-since.md).

It costs one more small blob for a scan that is re-run, or still being repaired, just as it ends. The moment between a scan's end and its first audit has [its own entry](backup-at-a-scans-end.md).

Tests: those about manifests and the ledger's backup in `tests/coordinator/test_upkeep.py`.
