# A scan that was archived and deleted stayed on an old disk

Found by seed 1 of the checker, in one run of three.

**How it showed.** After the deletion, one store got an empty disk, and later another an old one. That kept the scan in doubt.

**Cause.** [A new disk inherited no deletion of an archived scan](../recovery/rebuild-forgets-deletions.md), because its word would also have counted for erasing in the archive.

**Fix.** It inherits those too. The leader asks for inherited word only to let one machine erase, and never for the archive.
Only stores that attended in person now get the dated tombstone for which a rebuild deletes data. Those that inherited it, or erased on others' word, had got it too.
A failed round of handing on tombstones is tried again after half a second at first, and not after 15.

**What is left.** The second disk may go bad before the first has inherited the deletion. That is then the case of [two old disks](deleted-scan-stays-on-two-old-disks.md).

**Tests.** `test_an_old_disk_lets_go_of_a_deleted_scan_although_another_store_has_a_new_disk`, and for the other side
`test_a_real_store_that_inherits_a_trial_s_deletion_does_not_let_it_erase_the_real_archive`.
