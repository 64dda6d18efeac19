# An export vouched for pixels that might not be on the disk

Known L11, admitted in `assumptions.md`. It had no script.

**Cause.** Pieces were written and closed, and synced at the end through new descriptors. The kernel forgets a failed write-back once it
drops the inode, so that sync could succeed. A second run then looked only at names and sizes, and exited 0.

**Fix.** Each piece is synced through the descriptor that wrote it. The metadata has a checksum of the pieces' receipts, and a second run
reads the pieces back. Exports of 0.7.0 have no checksum, and are checked as before.

Comparing with the cluster's slices would need no checksum. It lost because it fetches everything again, and because a TIFF's header and a
Zarr chunk's bytes depend on the versions of libraries. Reading back after the last sync lost because it reads every export twice.

**Cost.** A sync for each piece, in eight threads, and a second run reads the whole export.

**Tests.** `test_a_second_export_does_not_vouch_for_changed_pixels` and the next in `tests/export/test_vouching.py`.
