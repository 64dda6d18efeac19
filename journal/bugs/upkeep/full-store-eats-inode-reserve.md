# A full store used up the ledger's inodes

Found by a model testing the operator's tools from outside. Script: `full_store_eats_inode_reserve`.

**How it showed.** A store that was inside its reserve of inodes kept an empty folder for each scan that it refused. Free inodes went from 25 to 1 in 24 scans.

**Cause.** A pack made its folder and files before the write asked for room.

**Fix.** A store that was full at its last look checks again before it touches a pack, for writes and for drafts.

**Cost.** One `statvfs` for each write, and only while the store is full.

**Test.** `test_a_store_that_is_out_of_inodes_takes_none_for_a_scan_that_it_refuses`.
