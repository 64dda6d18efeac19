# Stores and leaders that are cut off

A dead node cost a scan about a second. Four faults of nodes that still ran stopped it until an operator killed them. All had one cause: a node was judged by its silence, and these still talked.

The figures are from a cluster of three machines and four workers in network namespaces, on four cores, at a 50th of the Kestrel scan's rates. A scan lasts 15 s, and the fault begins after 5 s. Without one, the tail is 0.6 to 0.9 s.

Before, each of the four faults left the scan unfinished after 65 s, in every run. Now every volume had the right bytes. These are three runs of each, in seconds.

| Fault | Tail | Longest acknowledgement | Health names the node |
|---|---|---|---|
| A store is cut off from the others | 0.8, 0.7, 34.7 | 2.0, 1.9, 2.0 | 3, 2, 3 |
| The workers cannot reach the leader | 0.9, 1.0, 1.7 | 0.2, 0.2, 0.2 | 9, 9, 9 |
| They cannot reach its machine | 0.9, 0.8, 0.8 | 0.2, 0.2, 0.3 | 6, 8, 6 |
| Large packets to its machine are lost | 2.9, 1.1, 2.2 | 6.6, 4.3, 2.9 | 9, 5, 9 |

**One tail in the first row was 34.7 s, and its cause is not known.** From reading, a suspect is `_write_two` in `store/joining/parts.py`: after its own refusal, a cut-off store still passes the parts to its peer, and waits for that.

The last row misses the limit of 3 s for a frame in two runs. etcd's leader was on that machine in the first and the third. The cause in the second is not known.

## A store that reaches no other

It held each frame for 30 s, and told its sender four times a second that it was at work.

| Option | Verdict |
|---|---|
| Refuse once a write has waited for so long | A cluster whose disks are all slow would refuse everything, and make more work |
| Go by the greetings that stores already exchange | They took 14 s to show it. Quicker ones would cost every idle pair, and small ones pass a path that drops large packets |
| **While writes wait and none ends, swap 16 kB with a few stores that the leader hears** | Chosen. It costs nothing when idle or when writes end, and needs no disk at either end |

The wait of 1.5 s is longer than the leader takes to tell of a paused store, so a store does not blame itself for the others' pauses.
It reports that it takes no writes, as for a failed disk. The leader now has all such stores tried last, which also keeps slices from a store whose disk hangs.

## A leader that nodes cannot use

It stepped down only if it heard no store, and its own machine's store was always heard. That rule ends with cluster version 8.

| Option | Verdict |
|---|---|
| The leader compares whom it hears with whom a standby hears | It hears a worker whose answers are lost, and cannot tell a dead worker from one that is cut off |
| The standby takes the lead by itself | That would break the read lease |
| The standby tells the leader in the roll call | That takes up to 3 s, and fails if the leader cannot reach the standby |
| **The standby counts the nodes that keep repeating one call to it, and puts that in the ledger** | Chosen. Nodes already ask the standbys when the leader is late, so they did not change |

An overloaded leader causes the same repeats. So it heeds them only if it has answered all that it got within 1.5 s, for 3 s on end. Nodes that the standby has not lately answered count against it.
That news can be 12 s old, so the lead may move once in vain. It cannot move back for the same fault, because a node greets the leader that it has left at once. Against faults that keep changing, a coordinator rests for longer each time that it gives way.

## What the first attempts missed

- **The pulse kept a leader with a broken path for 10 s.** Its own connection carried only small packets, while the leader's writes were stuck behind a large answer. The tail was 7.5 s. The pulse now writes and reads 2 kB, and greetings have as much.
- **With the leader's whole machine cut off from the workers, tails were 4.2 to 4.7 s in three runs of four.** The lead moved, but workers still sent slices to that machine's store. Each kind of request had to find it silent by itself, from a budget of hedges.
  Now an overdue request makes a node greet that store, and one silent greeting puts it last for all of that node's requests. Waiting for two greetings, after the request had been given up, was too late.

## What is left

- A leader gives way about 3 s after the fault. At a scan's very end that adds to the tail in full.
- Appeals wait for cluster version 8. Until then, a leader steps down only if it hears no store at all.

[Paths that trickle](one-judge-of-paths.md), that long tail and [etcd's lead](sick-leaders.md) came later.

**Tests.** `tests/system/test_sick_nodes.py`, `tests/store/test_partners.py`, `tests/coordinator/test_giving_way.py` and `tests/net/test_greeter.py`.
