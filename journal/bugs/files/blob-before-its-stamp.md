# A store could take a blob before its folder had that format's stamp

[The entry on the cluster version](../../cluster-version.md) admitted it. No loss from it was seen.

**How it showed.** Only by reading. A store learns the version from a request's header, and stamped its folder on the side. A crash in between left new blobs in a folder that the old release would open.

**Cause.** Nothing ordered the two writes.

**Fix.** `Disk.pack_to_write` stamps the folder first, and refuses the write if it cannot.

**Cost.** One small sync after each upgrade. The ledger's members were not changed.

**Tests.** `test_a_folder_has_the_stamp_of_the_cluster_version_before_it_takes_a_blob_or_a_draft`.
