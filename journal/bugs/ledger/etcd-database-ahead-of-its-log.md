# A newer etcd could not open a database that was ahead of its log

**Found by** a model testing from outside with etcd 3.5.30 (`etcd_database_ahead_of_its_log`).

**How it showed.** After a crash of all members and the loss of one disk, a second, sound disk could not be read. The ledger stopped.

**Cause.** etcd may apply an entry before its own log has it. From 3.5.22 on, `--force-new-cluster` takes the database's place for committed, and panics if the log ends before that.

**Fix.** Before a salvage, such a database's place is moved back to the log's end. Nothing is applied to it either way, so the copy is the same. The end ignores torn records,
and is never below the last commit, so no write is applied twice. A place before the last change now counts as damage only if the log has a later write, since a salvage can be cut short.

| Other option | Why not |
|---|---|
| Pad the log with empty entries | It needs a writer of etcd's checksummed log, and a flipped bit could ask for billions |
| Read the database without etcd | It would be a second way to read a disk, used only after rare crashes |
| Refuse 3.5.22 and later | Debian's next release has 3.5.30 |

**Versions.** This came in a patch release, as did the broken socket of 3.4.28, and shows only after a crash. So a node now refuses any etcd newer than 3.5.30, the last that was tried.
Neither Debian nor conda-forge had 3.6, so it has never been run. The flags and the rule that 0.8.0 had for it were written from etcd's source alone, and are deleted. Whoever tries it should know them:
`--experimental-peer-skip-client-san-verification` loses its prefix, a salvage needs `--max-learners=5`, and 3.6 cannot share a cluster with 3.5 before 3.5.24.
0.8.0 set that first flag too. It skips only the check of the address that a peer dials from, and a peer still needs a certificate from the ledger's own authority.

**A second bad disk of our own making.** The soak's seed 1 with `--trials` ended with two blank disks, of which it had harmed one. The other member had been killed as it rejoined. A member cleared its files
and only then noted that the others hold everything, so a kill in between left it blank. It now makes the note first.

**Tests.** `tests/ledger/test_replay.py`, which checks the files that etcd is given and so holds with any etcd, and the last test of `test_etcd_misfits.py`.
