# A restore undid `finalize`

**Found by** a model testing upgrades from outside. After a backup from before `finalize` was restored, the cluster had version 6 again, and new scans got the old engine with no word.

**Cause.** Only the ledger was asked for the version.

**Fix.** If the ledger has ever accepted a loss, each node also believes its folder's stamp. The handshake spreads that, and the leader writes it back and takes that engine.
Believing the stamp always lost: one disk from a finalised trial would then finalise any cluster in the middle of its upgrade.

**Cost.** One more call to the ledger in each term.

**Test.** `tests/upgrade/test_restored_version.py`.
