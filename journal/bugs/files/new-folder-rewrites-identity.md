# A new cluster rewrote the identity file of a renamed one

**Found by** a model testing the operator's tools from outside (`new_folder_steals_moved_folders_archive`).

**How it showed.** A cluster's folder was renamed, and a new cluster was started in its old place with the same archive. `up` then refused the first as a copy. No data was lost.

**Cause.** To follow ledger members that move, stores rewrote every identity file that shared a path with their ledger.

**Fix.** That now takes a seal in common too.

**Cost.** A file with no seal in common, such as one of 0.7.0, follows the ledger only when the leader uses or searches the archive.

**Test.** `test_a_new_cluster_in_a_renamed_one_s_place_leaves_its_identity_file_alone` in `tests/ledger/test_archive_owner.py`. The test of moving members now begins with a claim that has seals, as a store's does.
