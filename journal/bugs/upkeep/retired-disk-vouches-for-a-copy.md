# A retired disk let a copy of the cluster erase the original's archive

**Found by** a model that read the code of [the seals](archive-claimed-on-trust.md). Another then showed it on a real cluster.

**How it showed.** A store got a new disk. A copy of the stopped cluster was later run at the same paths, with that store's files on the old disk. A deletion in the copy erased the original's archived scan.

**Cause.** The identity file kept every seal that it was ever told, and one in common is enough.

**Fix.** Seals are noted by node. A node's new ones replace its old ones, and those of a node that has left the configuration go. A silent node keeps its own.

**Cost.** While stores run on configurations that list different stores, each takes the other's seals out, so the file is rewritten more often.
A cluster that goes back to its old disks, all at once, needs `sole-owner`.

**Test.** `test_a_store_s_disk_vouches_only_until_it_is_retired` in `tests/ledger/test_archive_owner.py`.
