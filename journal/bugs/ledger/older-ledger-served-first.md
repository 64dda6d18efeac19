# A ledger that had gone back was served to whoever called first

**Found by** the authors of 0.7.0, who listed it as a limit, and by models that reviewed the lineage and tested the operator's tools from outside (`node_that_missed_the_upgrade`).

| How it showed | Cause | Fix |
|---|---|---|
| A node with no lost call read the older state | The alarm came only with the call of a node that had lost one | A new generation serves no node until all have shown their marks. After 2 s it does without those that are down. SQLite waits up to 10 s for a second node |
| While the only node that had lost a call was down, a restored ledger served the others | It took its restore for a restart | It saves the ctime of a file that it keeps touching, which no copy keeps. If that is broken on SQLite's disk, or on one of two bad etcd disks, the lineage notes it, and no node is served until all are heard or the loss is accepted |
| A SQLite ledger from a trial was served when it was put back, with the trial's deletions | It contains every mark of the stopped original | Each run notes its place. A node is a stranger if the ledger has been elsewhere and back since its mark, and has served its name meanwhile |
| One machine with two addresses raised the alarm | Strangers were counted by host | They are counted by the stores' machines. A coordinator with no store on its host is not counted |
| A store that missed the upgrade was refused for good, and two raised the alarm | It saved a new stamp without its token | A request without a token gets no stamp |

During an alarm, clients were told only that no coordinator leads. They now get the ledger's reason too.

**What is left.** A snapshot of the whole file system keeps ctimes. If the only node that lost a call is down, the ledger then sees just what it sees after a power cut from which that node
does not return. Only waiting for every node after every restart would close that, and one dead store would then stop the cluster.
That is now [a stated limit](../../ledger-snapshots.md).

No rule can close it. Take two runs. In one, a store writes and dies, and the ledger's disk goes back to a snapshot from just before. In the other, the store and the ledger die at the moment of that snapshot.
Every disk and node that runs afterwards is the same in both, byte for byte. The second run must be served, since one dead store may stop nothing, and so the first is.
Only a copy of each write on another machine tells them apart, which is what three members are: a snapshot of one is one bad disk, and loses nothing.
A note of the last stamp in `/run` would catch a file system that is reverted under a running kernel. It was not built: it goes with a reboot or a reverted virtual machine, so it would pass the test and leave the bug.

**A wrong guess** was that nodes which went back with the ledger's machine could end its wait early. A SQLite cluster has only one host. With etcd, the wait ends before its 2 s only when
nobody is missing, or on a mark of the new generation, which no old disk has.

**Dropped.** Waiting for a second machine with no limit. A program that starts the stores only once a coordinator answers would hang, and a model testing the fix from outside showed that
a cluster with one of its two servers long dead never served after a member's restart (`second_restart_waits_for_ever`).
Knowing a trial by marks alone: a power cut in a generation's first second leaves the same marks, and would stop the cluster. Having the ledger call the nodes: it may not, by its role.
Syncing the mark before each answer: it would put a second sync into every frame's path. So would a second node that witnesses each write, and both can be down.
Knowing a copy by its inode: a file system gives the same one again, and `cp` over a file keeps it. One touched file instead of two: a crash between the touch and the commit would look like a restore.

**Costs.** A restart of SQLite, or a new etcd cluster, serves up to 2 s later, and always that late while a node is down.
After a restore, a move to another disk or a `chown -R`, it serves only once every store and coordinator has called. Each SQLite commit touches a file and writes one more record.
An etcd member syncs a small file at each audit, every 5 s or less often, so a copy that is put back in place within one such period can pass.
A store that is restored from a backup of 0.7.0, after its SQLite ledger has moved, is refused until its `ledger-mark` is deleted.
Looking only at the ledger's last run spared it that, and was undone: a model testing from outside restarted a trial's ledger once at home, and its deletions then erased real data (`trial_ledger_passes_after_restart`).

**Tests.** The last ones in `tests/ledger/test_{lineage,rollback}.py`.
