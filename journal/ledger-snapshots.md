# A snapshot of the ledger that only a dead node could expose

## The problem

A SQLite ledger's file system goes back to a snapshot, which keeps ctimes. The only node that has called since the snapshot is down. The ledger then serves the other nodes,
without that node's write. 0.8.0 listed this as an open bug. It is a limit: no rule that keeps the other promises can refuse it.

## The proof

Take two runs that are the same up to a moment t.

- In run A, the ledger and store b lose power at t, and b stays down.
- In run B, the ledger's disk is snapshotted at t. Then b makes one write, which is acknowledged, and both lose power before any other node hears from either. The disk goes back to the snapshot, and b stays down.

Afterwards every disk and every process that runs is the same in both, byte for byte, and so is every message. A rule can see nothing else, so it acts alike in both.
Run A must be served, since one dead store may stop nothing. So run B is served, without the write.

## The ways out

Each gives up one of the proof's premises.

| Way | Price |
|---|---|
| Wait for every node after every restart | One dead store stops the cluster. It is done only when the ctimes show a copy |
| Acknowledge a write only once another machine has it | That is what three members do. One member's snapshot is one bad disk, and loses nothing |
| Keep a counter that does not go back with the disk | One in `/run` goes with a reboot or a reverted virtual machine, so it would pass a test and leave the fault |

## What does hold

The older ledger has only true history, so it [erases no scan](wrong-ledger-disks.md). The loss is found at the writer's first call, however much was written and however often the ledger restarted in between.
From then on nobody is served. If the ledger was restarted after the snapshot, it does not know the writer's token, just as if the writer were on another cluster's disk.
It then refuses the writer by name, and stops for all once a second machine has such a mark. The two tests `test_a_snapshot_from_*` in `tests/ledger/test_rollback.py` show that.

## Witnesses

The proof assumes that run A must be served. But there b and the ledger fail *together*. A store that died earlier can be told apart, since the ledger
had time to note that. So the ledger [now waits](bugs/ledger/snapshot-serves-the-past.md) in run A, and keeps these rules.

1. A node is a *witness* from its first call until a note excuses it. The operator writes that note, or the ledger after five seconds in which it served only others.
2. When an excused node calls, the ledger notes that it is back. It serves it only once a witness has been given a later stamp.
3. After a restart, nobody is served until every witness has shown its mark.

Take any state S, and the first node that is served after it. If that is a witness of S, its mark is beyond S. Otherwise rule 2 would have had a witness served first.
So a ledger that goes back to S waits for a node whose mark raises the alarm.

Rule 2 has three exceptions, which keep it from waiting for ever: no witness is left, the only ones are on old disks, or the node is new and has not yet been excused.

## A snapshot of 0.9.0

0.9.0 wrote no excuses, so all that ever called are witnesses. The ledger waits for them, with one exception: a node has run through the restart, all that are absent
are on one machine, and another node called after them. That is an upgrade beside one dead machine, which must be served.

It is also this run: the snapshot is taken, all others are cut off, that machine returns, writes and dies, and the disk is reverted and upgraded. The disks and messages are the same in both.
