# A trial's deletions still erased real scans

**How it showed.** [The vetting of nodes](../../wrong-ledger-disks.md) left four cases in which a trial's ledger, with its coordinator, serves the real stores. They then erased what the trial had deleted.
Each case has a twin that must be served, such as a true deletion while all stores were down.

**Cause.** Being served and erasing rested on one proof. The twins show that a store must be *served* in those cases. They do not show that it must *erase*: keeping a deleted scan costs only room.

**Fix.** A deletion notes its *moment*: the token of the ledger's generation, and the leader's last stamp. Each store's disk notes the first stamp at which each generation served it.
The archive notes the same, from the first store that uses it in a generation. Either erases only for a moment at or after such a stamp. Otherwise it keeps the data, health names the scan,
and `confirm-deletions` gives the deletion a new moment.

**Why that is enough.** A ledger that starts on copied disks draws a new token. A real disk gets that token only by being served there, and then with a stamp that is later than all that the trial did before.
So no real disk has attended a deletion that was made while it was out, whichever of the trial's nodes stay in, and whether or not they kept running.

The other ways to remove a copy need no such rule. A drop needs two sound copies on running stores, and freeing an archived scan needs two in the archive, both just read.
A blob that no record names was never acknowledged, since a ledger that lacks a store's last call does not serve it.

**Two shortcuts,** so that an ordinary outage needs no operator:

- One machine erases on the word of *all* other stores of the tier, if those are on two machines or more. Were they all a trial's, the real disks that they stand in for have a second copy of everything. A store that erased on their word does not pass it on.
- The archive erases on the word of all stores. Were they all a trial's, the seals in its identity file would refuse them.

**What remains, and why no rule can tell it.**

| Case | Its twin |
|---|---|
| A scan is deleted after real stores have joined a trial's ledger | That is a deletion in the cluster that those stores are part of |
| A clone of running machines, memory and all, deletes under the real token, and real stores join it with no later call to the real ledger in their marks | The stores were down during a true deletion. Every disk has the same bytes in both |

**Options that lost.** Refusing to serve such stores would stop a cluster after an ordinary power cut. The word of any one store, or of most, is what a trial's leftovers can give.
Noting only the token would miss a trial that keeps running while the real stores start. The leader's term in place of the generation would put a deletion in doubt after every takeover that a store missed.

**Tests.** `tests/system/test_trials.py` has real processes, and `tests/coordinator/test_deletions.py` every set of stores that may have attended.
