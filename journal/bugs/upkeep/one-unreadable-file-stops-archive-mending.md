# One archived file of another account stopped the mending of its scan

**Found by** a model testing the operator's procedures from outside (`one_unreadable_file_stops_archive_mending`).

**How it showed.** The stores could not read one copy of a dark. The scan was called unreachable although all of it read back, and the message named no file. A projection whose first copy went was not made again, and was lost with its second.

**Cause.** The refusal ended the store's check, and the leader took that for a failure of the whole archive, and began again at the same place.

**Fix.** A check passes over such a file, and names it. With a sound twin that is a warning. Without one the scan is unreachable, and not lost, and its other files are mended first.

**Dropped.** Replacing the file from its twin. Nothing shows that it is damaged, and the operator may just have put it there.

**Cost.** A check's answer has one more field. After a `chown`, the warning lasts until the scan is next checked, which may be the next pass.
A scan with a blob that has no readable copy still counts as unreachable in whole, and all of it is checked again and again until that ends. One whose manifest has no readable copy is not mended meanwhile, since that lists the rest.

**Tests.** The last two in `tests/store/test_archive_accounts.py`, and the last in `tests/coordinator/test_archive_accounts.py`.
