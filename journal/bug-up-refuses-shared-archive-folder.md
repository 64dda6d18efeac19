# `up` refused a first archive in a folder that another cluster uses

**Found by** a model testing the ledger's fixes from outside (`up_refuses_shared_archive_folder`). 0.7.0 did not have it.

**How it showed.** A folder that had run without an archive was reopened with an unrelated cluster's `--archive-dir`, and was taken for a copy.

**Cause.** The guard against a copy with another secret applied to every reopened folder, also to one that had never had an archive.

**Fix.** A folder's first archive passes, unless the folder is seen to be a copy.

**Limit.** A copy that was made before its original had an archive, has been started in its new place, and has another secret, passes for unrelated, as in 0.7.0.

**Test.** `tests/local/test_archive.py`.
