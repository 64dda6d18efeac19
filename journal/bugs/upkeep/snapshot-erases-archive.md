# A copy of a cluster could take the original's archive

**Found by** models testing the operator's tools from outside (`operator/snapshot_erases_archive`, `operator/migrated_archive_forgets_owner`,
`operator/ledgers_moved_one_at_a_time`, `copy_with_other_secret_erases_archive`).

| How it showed | Cause | Fix |
|---|---|---|
| A trial on a snapshot of the disk erased the original's archived scans | The ledger was known by a bare inode, which a snapshot keeps | The inode counts only under the same mount point and host name |
| After the archive was migrated, a copy that reached it by a link took it | Another path and another inode passed for a copy of the archive | A copy must be shown: the original is seen at its noted path, and a new file in one does not appear in the other. The archive's inode is no longer used |
| A copy with another secret got a second identity file | The file is named after the secret | No identity is created beside one that another ledger owns |
| Moving the members one by one locked the cluster out | Stores went by the configuration that they started with | They ask the members every second, and note each move |

An identity file that cannot be decoded used to name nobody. It now refuses everybody, and is replaced whole so that it is never seen half written.

**Dropped ideas.** Device numbers change across boots, and a snapshot keeps the UUID. Counting an inode once its old path is gone lets
a snapshot in while the original is unmounted. Tying the archive to the ledger's lineage would lock out a ledger that is restored from a backup.

**Costs.** These now need the identity file emptied once: a new host name or mount point for a cluster on one machine, a move of both
cluster and archive, and a move of the folder between the last start under 0.7.0 and the first under 0.8.0. An archive inside the folder of `up`
needs nothing. A second, unrelated cluster in one archive folder needs its file created by hand. For a clone with the same host names and paths, see [the first claim](archive-claimed-on-trust.md).

**Tests.** `tests/ledger/test_archive_owner.py` and `tests/system/test_up_folder.py`.

**A first fix broke upgrades from 0.6.0.** It took the note that `up` of 0.6.0 leaves in the identity file for damage, so archived scans became unreachable.
`tests/upgrade/test_kinds.py` showed that. Such a note names no ledger, as an empty file does.
