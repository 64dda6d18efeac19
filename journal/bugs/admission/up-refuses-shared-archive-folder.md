# `up` refused a first archive in a folder that another cluster uses

**Found by** a model testing the ledger's fixes from outside (`up_refuses_shared_archive_folder`). 0.7.0 did not have it.

**How it showed.** A folder that had run without an archive was reopened with an unrelated cluster's `--archive-dir`, and was taken for a copy.

**Cause.** The guard against a copy with another secret applied to every reopened folder, also to one that had never had an archive.

**A fix was tried, and undone.** It let a folder's first archive pass, unless the folder was seen to be a copy. But a copy that was made before its original had an archive,
has been started in its new place, and has another secret, looks just the same, and its deletions would erase the original's scans.

**Cost.** The refusal stays. It names the empty file to create, and the manual and the changelog say so.

**Test.** `tests/local/test_archive.py`.
