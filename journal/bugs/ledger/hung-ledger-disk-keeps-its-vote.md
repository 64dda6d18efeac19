# A ledger member whose disk hung kept its vote

**Found by** a model testing failing disks from outside (`hung_ledger_disk_keeps_its_vote`).

**How it showed.** Long after one member's drive had stopped answering, the restart of a second stopped the whole ledger until the drive was back.

**Cause.** A member counted as present whenever its launcher answered. A founding also waits for every member that answers.

**Fix.** A member that cannot commit tries its disk once a second. If a try takes over 5 s, the others treat it as silent, for which the rules are already proven.

**Dropped.** Taking the vote of any member that cannot commit. A cut link to etcd's leader does that too, and must cost no vote.

**Cost.** One sync a second while a member does not commit.

**Test.** The one about a hanging disk in `tests/ledger/test_etcd_voters.py`.
