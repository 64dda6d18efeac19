# A drain did not end beside a lost manifest, on a loaded machine

Found by a model that ran the system tests under load, with `test_a_drain_ends_although_a_manifest_is_lost_and_takes_every_blob_along`.

**How it showed.** `scans_to_move` was not 0 after 60 s, although both other stores had every blob.

**Cause.** A scan that has left a store counts until a look finds no audit of it pending, since that audit writes its manifest anew. One whose manifest is lost is audited about three times a second,
probably because each failed read makes the stores ask for a repair. With slow audits, no look need ever fall into a gap.

**Fix.** A scan whose manifest is missing gets no new one, so the drain does not wait for its audits. It still counts until all its blobs are on two other machines.

**Cost.** None. The audits are as frequent as before.

**Test.** `test_a_drain_waits_for_a_moved_scans_audit_only_if_it_has_a_manifest` in `tests/coordinator/test_drains.py`.
