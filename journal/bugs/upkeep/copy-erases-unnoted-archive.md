# A copy erased an archive whose identity file the stores could not replace

**Found by** a model testing the operator's procedures from outside (`copy_erases_if_identity_is_roots`). 0.7.0 had it too.

**How it showed.** The archive was a shared folder with the sticky bit, and the operator had made its identity file under another account. The file stayed empty, and health said that all was well.
A `DELETE` in a copy of the cluster then erased all 51 frames and slices of the original's scan.

**Cause.** A failure to write the file was swallowed, so that a full or read-only archive could be read. A file with no owner then let any cluster erase scans of this release.
By the same mistake, a `sole-owner` that the stores could not remove spoke for every later clone.

**Fix.** A claim returns its failure. Nothing is archived while the file names no cluster. Nothing is erased while the stores are refused the file, nor, without `sole-owner`, while it names no cluster.
Health names the file. The time of a `sole-owner` that cannot be removed is noted, and it counts again only when it is touched.

**Dropped.** Refusing the whole archive: scans that are there already would be called unreachable, and go unmended.

**Cost.** In such a folder, archiving and erasing wait for one `chown`, also after an upgrade. So does the mending of a file from a store's copy, while the identity file is empty.
A full archive with an empty identity file needs `sole-owner` to erase. The file has one more field.

**Tests.** The first four in `tests/store/test_archive_accounts.py`. The script now stops at its first step, since the scan is not archived. With a `chown` there, or with the file emptied and given away after archiving, the original reads all 51.
