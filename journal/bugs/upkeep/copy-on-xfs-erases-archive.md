# A copy on XFS could erase the original's archive

**Found by** a model that ran clusters on loop devices, since [the seals](archive-claimed-on-trust.md) had only been tried on ext4.

**How it showed.** A stopped cluster was copied with `cp -a` to a new XFS disk, which took the first one's device. A deletion in the copy erased the original's archived scan.

**Cause.** A seal named a folder's inode and the id of its file system. On XFS that id is the device's number, and the root is always inode 128.

**Fix.** A seal also has the folder's birth time, which `mkfs.xfs` sets to the microsecond. ext4 and Btrfs set their root's to the second, but have ids of their own.

| File system | A copy on the same device | The same disk under another device number |
|---|---|---|
| XFS | Erased before the fix, and now waits | Waits for `sole-owner`, with a warning |
| ext4 | Waits | Erases |
| Btrfs | Waits | Erases |

**What stays.** Dropping the id where it is only a device number would spare a renumbered XFS cluster its `touch`. But a snapshot of its volume is the same bytes under another number too, and would then erase.
So it waits, if every member's and store's disk is renumbered at once.

**Dropped.** The ctime of a file that nobody touches: `chown -R` and relabelling change it. A file's birth time instead of its folder's: a restore into the same folders would lose its right.

**Cost.** One call of `statx`, which needs glibc 2.28 and Linux 4.11. Where it is missing or forbidden, seals are as they were.

**Tests.** `test_a_copy_with_the_same_inode_and_device_erases_nothing` and the two after it, in `tests/ledger/test_archive_owner.py`.
