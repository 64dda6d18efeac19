# A scan that was running in the ledger's backup was called lost, though the archive had all of it

Script: `running_at_backup_archived_since`. Found by a model testing the stores' fixes from outside.

The ledger was backed up while a scan was half sent. The scan completed and was archived, and the backup was restored. Its first 25 frames were then `LOST`, and the warning
advised deleting the scan, which erased the last copies. Cancelling it had it taken from the archive, but its `scan.json` was rewritten to name 25 of its 51 blobs.

[The earlier fix](backup-during-rerun.md) asked the archive only about scans that had ended, and took the ledger's records for the whole scan.

Now an audit asks the archive about any scan that lacks data. The search of the archive also queues scans that the ledger has as running, since they may have no record to miss.
If the archive has the scan's description and more than the ledger knows, the rest is taken from its manifest there: frames, slices, centre and checks. A scan that is then whole
is complete. Any other is cancelled first, so that frames which are being saved just then are known before its records are folded.

Nothing is taken if there is no manifest, or if it differs from the ledger in a digest or the centre. The missing frames are then unreachable, and archiving refuses to
replace the description. Working the records out from the files' names was rejected, since slices would lack their flaws and their centre.

Costs: while the archive cannot be listed, a running scan's missing frames are unreachable and not lost. Archiving a scan takes one more listing. A scan that had failed comes back as cancelled.

Tests: those that use `restored_while_running` in `tests/coordinator/test_upkeep.py`.
