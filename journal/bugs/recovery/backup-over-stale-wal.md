# A SQLite backup under a later log rolled the ledger back unseen

**Found by** a model testing the operator's tools from outside (`backup_over_stale_wal`, `lost_write_revives_token`, `damaged_sqlite_cannot_be_accepted`).

**How it showed.** A backup was copied into the `data_dir` after a crash. A complete scan became 404, with no alarm. One block that missed a write revived a token. And when a
file was refused as damaged, `accept-loss` did not get it going: the node exited as before, or no coordinator could lead.

**Cause.** SQLite lays any `-wal` over any file. That log had the callers' latest stamps, and every page was sound by itself.
`accept-loss` only skipped a part of the check, and left the damaged records where reads met them.

**Fix.** Each commit saves the sum of all records' checksums, and the start compares it. That also finds a page that missed a write.
`accept-loss` on a damaged file copies the sound records into a new one, and sets the old one aside. It reads around bad pages with
SQLite's own searches. Scanning the file's bytes was dropped, since free pages hold deleted records.

**Costs.** One more lookup for each key that is written, and one more row for each commit. A bad page also costs up to two records
beside it. Sound records between two bad pages that are close together can be missed. Rescuing needs room for two more copies of the file.

**Tests.** The last three in `tests/ledger/test_sqlite.py`.
