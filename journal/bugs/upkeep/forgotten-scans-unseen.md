# Scans that a restored ledger had forgotten took up room unseen

**Found by** a model testing the operator's tools from outside (`operator/forgotten_scans_stay_for_ever`).

**How it showed.** After `accept-loss` and the deletion of every scan, the stores and the archive still held files, and health said that all was well.

**Cause.** A folder that the ledger does not know is never erased, and only the leader's log named it, once.

**Fix.** Health warns with `unknown_scans` for as long as such folders are there. They are still not erased: their frames were acknowledged, and a newer ledger disk may turn up.
The script asked for an empty disk "or at least" a word from the cluster, but judged only the files, so a test replaces it.

**Cost.** `slicefarm health` exits 1 until the operator has moved or removed them.

**Test.** The last one in `tests/system/test_kept_data.py`.
