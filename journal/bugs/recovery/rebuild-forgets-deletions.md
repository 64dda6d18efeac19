# Deletions went with the disks that had attended them

Found by a model that tested recovery from outside, and by the checker. Scripts: `recovery/rebuild_forgets_deletions`, `suspected/deleted_scan_stays_on_an_old_disk`.

**How it showed.** Once every store had been replaced, a rebuild undid earlier deletions. And with one new disk in the cluster, an old disk kept a deleted scan until `confirm-deletions`. A rebuild also left a deleted series' segments on a store that had been away.

**Cause.** Nothing gave a new disk the tombstones. A header that is made from a tombstone does not say that it was a series.

**Fix.** Whenever a store starts, the leader gives it those that it lacks. If two machines vouch for a deletion, a disk that never had the scan inherits it, and vouches for it while it lacks the scan. A rebuild honours a tombstone that was only handed on if no store and no archive has the scan.
A rebuild buries every segment of a deleted scan that it sees.

Letting every disk inherit would have let a trial's ledger erase both real copies, one machine after the other. So a store that erases on the others' word is marked first, and never vouches. Nobody inherits the deletion of an archived scan, which no store holds.

**The first form of this fix could lose data**, as a model that tested it from outside showed. An inherited tombstone counted like an attended one. So two disks of a trial gave its deletion to real stores, which later got the scan's copies, and a rebuild erased them.
Now a rebuild deletes no data for an inherited tombstone, and its store erases only what came in the same run of the ledger (`tests/store/test_tombstones.py`).
The same model found that an empty folder in a bucket with versions counted as the scan. It no longer does.

**Cost.** Each new leader lists every store's tombstones, and reads all headers if some are lacking. Two old disks, or an old disk and an archived scan, still need `confirm-deletions`: they look just like a trial. *Later:* [the second no longer does](../upkeep/deleted-archived-scan-stays-on-an-old-disk.md).

**Tests.** `tests/system/test_tombstones.py`.
