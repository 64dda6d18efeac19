# One judgement of the paths to the stores

**Problem.** A store whose link trickled cost a scan 12 to 65 s, where a dead one costs a second. Every caller had a hedge, but each paid for it from a budget of a few, which the first moment used up.
Each kind of request also had to find the sick store by itself, and forgot it after 3 s. The client had two more mechanisms of its own, the readers one, and the fetcher one.

**Decision.** `net/paths.py` keeps one record for each path of a node or client, and all its hedgers share it. The only evidence against a path is silence, or a race that it has lost.

| Evidence | Verdict |
|---|---|
| A path's rate, against the others' latest | Not built. Reads from memory, a disk and the archive differ a hundredfold, and so do slices of different priorities. A re-run's stores would look sick beside a live scan's |
| Trial transfers of noise | Not built. They pass a slow disk, and a client may not make them |
| The leader's verdict, sent to all | Only as an order of preference, for readers and workers, who may ask just once. Without it, 2 of 48 simulated tails were 5 and 6 s. A store that nobody uses cannot show that it has recovered |
| **The same work ended in a third of the time elsewhere, and this path has completed nothing like it since** | Chosen. It compares like with like, and overload slows both |

A strike frees the path's overdue transfers from the budget. A trial is real work that is hedged after four times the usual time, or 0.15 s. At twice, an overloaded store that was only half as quick was named for 1 of 18 seeds.
At first one trial cleared a path. One that lost a fifth of its packets then kept clearing itself, and health did not name it.
With three trials, that still happened for 2 of 18 seeds. So a relapse within 2 s goes on with the count, and so does a path whose store was down for a moment.
The due time is taken from the *other* peers, or a store that had a third of the samples would set its own.

It replaced `client/stragglers.py`, the client's choice by faults, the readers' distrust, the fetcher's slowness and each hedger's avoidance. Greetings stay, since they find a broken path while there is no work.

## Figures

These are from the cluster of [sick-nodes](sick-nodes.md), on four cores of a busy machine. **Each figure is one run**, in seconds. Later ones are from later forms of the rules.

| One store | Tail before | After | Longest acknowledgement before | After | Health names it after |
|---|---|---|---|---|---|
| Is sound | 0.8 | 0.9 | 0.2 | 0.4 | |
| Has a link 100 times slower | 12.2 | 1.3, 1.0, 0.9 | 9.0 | 0.9, 0.6, 0.4 | 4 (it was 14) |
| Has one 30 times slower | | 2.6, 0.8 | | 0.4, 0.5 | 4 |
| Loses a fifth of its packets | | 2.4, 0.7 | | 1.5, 0.4 | 12, 4 |
| Is cut off from the workers | | 0.9 | | 0.5 | 7 |
| Is cut off from the stores | | 1.1, 0.9, 0.9 | | 0.6, 0.3, 0.3 | 3 |
| Has a link 10 times slower | 2.5 | 1.2 | 2.4 | 1.4 | 5 (it never did) |
| Loses large packets both ways | | 0.8 | | 0.4 | 1 |
| Has a disk that hangs, or is 30 times slower | | 1.3, 2.2 | | 0.4, 0.7 | 3, 5 |

## The long tail beside a cut-off store

It was seen once at 34.7 s, and now three times at 4 to 11 s. The suspected wait for a peer was a wrong guess: ending it changed nothing.
A cut-off store went on taking early parts, so some rows had theirs only there. At the end it refused to join them, and a worker waits 3 s for a store that refuses, for each batch of rows.
Such a store now answers that it lacks the drafts. The rows begin again elsewhere at once.

## Workers that are told to stop

Half of the workers got SIGTERM just before a scan's end. They used to hand over all their rows, for a tail of 4.7 s. They now finish those that need under 4 s, and the tail was 0.8 and 0.7 s.
If they lose power then, it is still 6.1 s. Of that, 2.5 s are the wait for their leases.

## Repeats

In the simulator, with all disks at 0.2 s a sync or one of them at twice that, under 2% of the frames are sent twice, and no store is named.
With stalls of about a second on every store now and then, it was 2.5 to 7%. Those hedges won, and a hedge that won got three quarters of its price back.

| Change, each on top of the last that was kept | Frames sent twice, over seeds of 30 s |
|---|---|
| None | 2.8, 3.4% |
| No free hedges while most paths have had a strike. Dropped: a log showed that few hedges were free | 1.4 to 2.8% |
| No refund, and 1% in place of 1.25% | 1.6 to 3.5%. Hedges beyond the budget took its place |
| Those are a debt, and in debt a transfer must have waited 1.5 s | 1.8 to 3.0% |
| **A strike's hedges are a debt too** | 1.2% in five seeds of 60 s. A sixth failed the test's limit on waits, which is 3 s |

## After a stall

While the ledger stalls, every frame takes a second or two, and that became the usual time. Frames on a sick store were then due only after several seconds.
So a transfer is also due once a later one has ended eight times as quickly elsewhere, and its own path has completed nothing like it since.
Of two paths with strikes, the one that was struck last is the worse, since the fault may have moved.

Beyond the budget, all late transfers shared one hedge at a time. A store's partner in a lossy rack passed enough transfers to get no strike, and one frame then waited 4 s, in one simulated seed of twelve.
So a transfer that has waited 1.5 s, and eight times as long as a later one elsewhere, needs no turn. Sixteen seeds of sixteen then kept the 3 s. That was not run on real nodes.

At full size the slowest acknowledgements are [as before](where-the-time-goes.md#the-fourth-question).

**Tests.** `tests/net/test_paths.py` and `tests/system/test_sick_paths.py`.
