# A restore undid `finalize`

**Found by** a model testing upgrades from outside. After a backup from before `finalize` was restored, the cluster had version 6 again, and new scans got the old engine with no word.

**Cause.** Only the ledger was asked for the version.

**Fix.** If the ledger has ever accepted a loss, each node also believes its folder's stamp. The handshake spreads that, and the leader writes it back and takes that engine.
Believing the stamp always lost: one disk from a finalised trial would then finalise any cluster in the middle of its upgrade.

A model testing that fix found the reverse: a restore with no backup finalised an upgrade that was half done. An empty ledger now gets the version in the coordinator's folder.
If that folder is new too, it still gets the newest.

**Cost.** One more call to the ledger in each term.

**Test.** `tests/upgrade/test_restored_version.py`.
