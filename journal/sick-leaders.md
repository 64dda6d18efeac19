# etcd's lead, a resting coordinator, and a machine that stays off

## etcd's lead

etcd holds an election only when heartbeats stop. They are small and need no disk, so a leader with a slow disk or a broken MTU keeps its place.
These are the longest waits for an acknowledgement, in seconds, on the cluster of [sick-nodes](sick-nodes.md). Each figure is one run.

| etcd's leader | Before | With prods | And old commits given up, and large pings |
|---|---|---|---|
| Has a disk that does 10 writes a second | 4.5 | 2.9 | 2.2, 2.6 |
| Loses large packets both ways | The ledger stops | 3.7 | 2.2, 1.7, 1.5 |
| Hears nothing | 2.9 | | 1.7, 1.4 |

- **Prods.** The leader may have no caller of its own, so a member whose commit is late tells it. Trials on a timer would cost every idle ledger.
- **A pause, and not a transfer.** etcd hands the lead only to a member that has its whole log, which cannot get there. SIGSTOP is always safe, and keeps the member's vote, which a restart would not.
- **Old commits.** One that was passed to the former leader is never answered, so its caller sat out a timeout of 1.5 s after the election.
- **Large pings.** Callers chose their member by a ping that passed the broken path.

With a fifth of the leader's packets lost, frames still waited for 10.8 s, since its trials seldom timed out for both followers at once.
So a prod now carries the followers' round trip to each other, and a leader whose own are far longer hands over. That wait fell to 2.1 and 4.9 s.
The tails were still 6 and 8 s. The leading coordinator was on that machine too, and no rule moved it while most of its answers arrived.

## One trial for members and coordinators

Those rules were not enough. With the leader's link 30 or 100 times slower, frames waited for up to 8.2 s, and with a fifth of its packets lost for 9.7 s. There were four causes.

- Prods and echoes timed out on the jammed link, and each timeout cost its connection.
- Callers stayed with the sick member, whose answers still came. The others even followed them there, to share its blocks.
- The coordinator on that machine kept the lead, or took it while the ledger stalled.
- The sender's [idea of the usual time](one-judge-of-paths.md#after-a-stall) came from the stall.

`ledger/trials.py` now asks one question for both roles: does a rival reach a majority of the members far sooner than this node? It replaced the prods' timings, the two tests of large packets and the pause.

| Option | Verdict |
|---|---|
| Compare the times of real writes | Not built. A busy leader's take as long as a sick one's, and a standby only reads |
| The kernel's counts of resent packets | Not built. They do not say whose port is bad, and the simulator has none |
| Lose a race, see the rival win one, and lose again | Built first. Members that stall twice give the same order, as on crowded cores |
| The rival must win whole races within 0.1 s | Built next. A sound link that carries a backlog has queues too, so it may lose them |
| **The rival echoes all through the second race, with no gap, and is five times as quick** | Chosen. Only the node's own path can cause that. Its races are timed in turns of its event loop, so being busy loses none |

| How etcd's lead moves | Longest acknowledgement on a link 100 times slower |
|---|---|
| etcd's transfer for 0.3 s, and then a pause | 4.4 s, on busy cores. The transfer needs the whole log, and the kernel goes on sending a paused leader's heartbeats |
| **The rival sends Raft's `MsgTimeoutNow` to its own etcd, and then to the third's** | 1.6 and 1.9 s |

That message is part of etcd's protocol between members, and not of its API. `tests/ledger/test_lead.py` tries it on the etcd that is installed.

The lead also moved *onto* a sick machine in two ways. A leader with a slow disk chose it, and its own store's calls made its standby appeal. An outrun member is now passed over, and a standby counts callers only while it is in touch with the ledger.

## A coordinator that has given way

It did not appeal while it rested, so a leader that nobody could use stayed for up to five minutes. It now always appeals, and says that it is resting. It must then gain over half of the stores or workers.
Two halves that each reach one coordinator never give that, so the lead still cannot flap between them.

## After a power cut, three members cannot do without one

We promise that one dead machine stops nothing, and that one old disk loses nothing. Let each machine keep its nodes' files on one file system, and take two runs that are the same up to a moment t.

- In run A, all three lose power at t. Machines a and b come back.
- In run B, b loses power at t, and a's disk is snapshotted. The first promise has a and c go on, and they acknowledge a write. Then both lose power. Machine b comes back, and a on its snapshot.

Afterwards a and b have the same bytes in both runs, and get the same messages, so any rule acts alike in both. If it serves A, it serves B without the write, although only one disk is old.
The operator knows whether a disk was reverted, and `serve-without` is how they say so. Health and the ledger's refusal now name that command.

The proof leaves a way out only where the stores' disks cannot go back together with the ledger's. Every write would then have to wait for marks on two machines. That was not built, since nothing can check that premise.

**Tests.** `tests/ledger/test_lead.py`, `tests/system/test_sick_leaders.py` and `tests/system/test_sick_nodes.py`.
