# A store that missed a scan's archiving kept the bytes that nothing describes

Found by [the simulator](../../simulator-finds.md).

**Cause.** Copies that turn up late are dropped by name, once the archive has vouched for them. Bytes with no name stayed until the scan was deleted.

**Fix.** When a store has such a folder and no store has a copy, the leader has the whole scan read in the archive, and then erases the folder.
It does not repeat that for a store that has failed to erase, until the store has been away or another coordinator leads.

**Test.** `test_bytes_that_nothing_describes_leave_a_store_that_missed_their_scan_s_archiving`.
