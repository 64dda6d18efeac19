# A ledger that had gone back was served to whoever called first

**Found by** the authors of 0.7.0, who listed it as a limit, and by models that reviewed the lineage and tested the operator's tools from outside (`node_that_missed_the_upgrade`).

| How it showed | Cause | Fix |
|---|---|---|
| A node with no lost call read the older state | The alarm came only with the call of a node that had lost one | A new generation serves no node until all have shown their marks. After 2 s it does without those that are down. SQLite waits up to 10 s for a second node |
| A SQLite ledger from a trial was served when it was put back, with the trial's deletions | It contains every mark of the stopped original | Each run notes its place. A node is a stranger if the ledger has been elsewhere and back since its mark, and has served its name meanwhile |
| One machine with two addresses raised the alarm | Strangers were counted by host | They are counted by the stores' machines. A coordinator with no store on its host is not counted |
| A store that missed the upgrade was refused for good, and two raised the alarm | It saved a new stamp without its token | A request without a token gets no stamp |

During an alarm, clients were told only that no coordinator leads. They now get the ledger's reason too.

**What is left cannot be fixed.** If the only node that lost a call is down, the ledger sees just what it sees after a plain restart with that node down, and it has promised to serve then.

**Dropped.** Waiting for a second machine with no limit. A program that starts the stores only once a coordinator answers would hang, and a model testing the fix from outside showed that
a cluster with one of its two servers long dead never served after a member's restart (`second_restart_waits_for_ever`).
Knowing a trial by marks alone: a power cut in a generation's first second leaves the same marks, and would stop the cluster. Having the ledger call the nodes: it may not, by its role.
Syncing the mark before each answer: it would put a second sync into every frame's path.

**Costs.** A restart of SQLite, or a new etcd cluster, serves up to 2 s later, and always that late while a node is down.
A store that is restored from a backup of 0.7.0, after its SQLite ledger has moved, is refused until its `ledger-mark` is deleted.
Looking only at the ledger's last run spared it that, and was undone: a model testing from outside restarted a trial's ledger once at home, and its deletions then erased real data (`trial_ledger_passes_after_restart`).

**Tests.** The last ones in `tests/ledger/test_{lineage,rollback}.py`.
