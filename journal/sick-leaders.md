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
The tails were still 6 and 8 s. The leading coordinator was on that machine too, and no rule moves it while most of its answers arrive.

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

**Tests.** `tests/ledger/test_lead.py` and `tests/system/test_sick_nodes.py`.
