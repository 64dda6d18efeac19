# A backup from the moment at which a scan ended, or was archived, lacked its manifest

The first was left open by [an earlier fix](backup-during-rerun.md). A model found the second by reading the archiver for the same mistake.

**How it showed.** Wait for `complete`, `cancelled` or `archive: "done"`, copy the folders at once, and restore them later. The recipe and the publications then got 503 `manifest_missing`.

**Cause.** The status came first, and the manifest only with the next audit. Behind a queue of audits that could be minutes.

**Fix.** The manifest comes first. A status of a scan that has just ended waits for it, outside the audits' turns, and so does a new leader's. The first audit names that very blob if nothing has changed.
The archiver writes the archive's manifest before it marks the scan. Where either write fails, or the first takes over a second, the ledger keeps a copy for good, which is read when no manifest is found.

| Considered | Why not |
|---|---|
| Write it before the last slice is published | It would delay readers. A cancelled scan's frames are known only after its end |
| Wait for the first audit | That may move every slice first, or queue behind repairs |
| Wait however long the stores take | Nothing could be cancelled on a full cluster |
| Keep every manifest in the ledger | The ledger would grow with each scan's frames again |

**Cost.** The status `complete` comes later by one small synced write on two stores, and by a second at most. Slices and `tail_s` do not wait. Archiving writes and checks the manifest twice.
A scan that ends while the stores are full, stuck or just being taken over leaves its settings and its list of blobs in the ledger until it is deleted.

**Tests.** `tests/system/test_backups.py`, on real nodes. All four fail without the fix. They replace an expected failure on the pure core, which did no I/O and so could not have passed.
