# No single wrong ledger disk erases a scan

## The problem

An operator copies a stopped cluster for a trial, and deletes a scan there. If one of the trial's ledger disks then stays in, 0.8.0 could
serve it, and the real stores erased the scan with no alarm. A model testing from outside showed it for SQLite
(`trial_sqlite_ledger_erases_scans`) and for one etcd disk of three (`trial_etcd_disk_wins_after_cut_short_join`).

This was the third round of such bugs ([first](bugs/ledger/one-stale-ledger-disk-wins.md), [second](bugs/recovery/trial-ledger-disk-wins.md)). They share a cause.
A trial's ledger *contains* the real one, so no test of containment can refuse it. Each earlier fix looked for a sign of a trial, such as another
path, and served the ledger if it found none. The fix turns that round: whatever the ledger did without a node needs evidence that it
happened in that node's cluster.

## The rules

A *generation* is one run of the SQLite node, or one etcd cluster, and has a random token. A *node* is a store or a coordinator, and its *mark* is what it remembers of the ledger.

1. A generation *admits* a node before it applies any of its calls. The node syncs the token to its mark, and only then is served.
2. The ledger keeps *notes*. A note is a call under a name that no node can have, so both back ends store it with no new format, and its stamp shows which generation made it.
   A generation notes that it has *changed* a scan before it first writes a header, and that it has served a store. Before it serves a node with a mark, it notes as *remembered* the generation of that mark, and the changed ones since.
3. A generation is *borne out* if it is the running one, or was noted as remembered by one that is borne out. A node is admitted only if every changed generation after its mark is borne out,
   and, if there is any, another node has been served since it began to ask.
4. Where such a generation has served a store, a store needs all that from *stores*: their notes, and their presence.
5. If the ledger has served the node's own name in a generation that its mark lacks, one of their two disks is wrong. That node is admitted only when stores
   on two other machines have been served since it began to ask. One is enough if there are only two machines.
6. A store makes a ledger call before it drops or erases anything on a leader's word.

## Why that is enough

Let the ledger's disk be the only wrong one, and let S be a store. By rule 6, S erases nothing unless this ledger serves it. There are four kinds of wrong disk.

- **Empty, or another cluster's.** It does not know the token of S's mark, and refuses S.
- **Old, or a fork from before S's last call.** It lacks that call, and refuses S or raises the alarm.
- **Old, but from after S's last saved call.** It holds only true history, so each deletion in it is a true one. A scan that it lacks is kept, since only a recorded deletion erases one.
- **A fork from after S's last saved call.** If the trial changed no scan, it brings no deletion. Otherwise let T be one of its generations that did, and take the first real node that this disk would admit.
  No real node has been served by it, and the trial's nodes have stopped. So nobody is served while that node asks, and rule 3 refuses it. There is no first one.

Nothing here depends on paths, names, ctimes or timers. A node that is refused saves nothing, so the cluster starts as usual once the right disk is back.

One physical disk often holds more than the ledger, and the nodes on it are served. The notes are for that case.

| Also on the trial's disk | What keeps the real stores out |
|---|---|
| Nodes' empty folders | They remember nothing. The trial's last generation is then not borne out, nor is any that it vouched for (rule 3) |
| The trial's coordinators, which ran with copied, empty or renamed stores | No store remembers T (rule 4) |
| Those, and one of three copied stores | The ledger has served the real stores' names, and only one machine speaks for it (rule 5) |

**The right ledger still serves.** The nodes of the last changed generation have its token, by rule 1, even after a power cut. They are admitted at once, and their notes let in all who were away.
One node on an old disk gets in by rule 5, within the 2 s in which each store calls. A generation that changed no scan needs nobody to remember it.

**What no rule can tell.** Each of these leaves the same bytes on every disk as a case that must be served. *Later:* all but the first are served, but [erase nothing](bugs/recovery/trial-deletions-erase-real-scans.md).

| Case | Its twin |
|---|---|
| A clone of *running* machines, memory and all, goes on under the same token | The ledger outlived its nodes' last saved marks, as in any power cut |
| The trial's ledger, coordinator and one of only two stores stay in | The other store is on an old disk |
| The trial's ledger and coordinator stay in, and it deleted a scan with no store running | A true deletion while all stores were down |
| The trial's ledger, coordinator and one store stay in, and a real store's name had no part in the trial | That store was down meanwhile |
| Real stores are moved one at a time into a trial that keeps running | Stores come back from old disks |

## etcd's own vote

The rules above hold for etcd too, even if all its disks are a trial's. But with one wrong disk it must go on serving, so the members choose among their copies.
A copy records its token, and each ancestor's with the number of writes taken over. Writes under one token form one sequence, since no voter is ever restarted.
So a copy *contains* another if it has, or descends from, the other's token with at least as many writes. When the members have stopped and read their disks:

1. If one copy contains all others, it starts the next generation, once every voter that it names has been heard and at most one of their disks is blank or unread.
   But a generation opens only when all voters of the one before have noted *its token* on their disks, and so has every later voter. If more than half of all members should have
   and have not, that copy is a trial's, and is outvoted. Disks that were put back count for that only once every member is heard. If fewer have not, the ledger
   waits, unless a second disk has that very token, or the copy's node has run ever since it served. `accept-loss` lifts these tests.
2. Otherwise a disk is outvoted if more than half of all members hold writes that it lacks, and one copy contains all of theirs. It is set aside, and counts as blank.
3. Of two voters, one that has run ever since it served outvotes a single other disk, unless that descends from it.
4. In any other case the ledger waits.

Call a disk *bad* if it is blank, unread, put back from an earlier time, or holds writes that the ledger went on without. A disk that is not bad holds only a beginning
of the true history. Every acknowledged write is on two voters' disks, so with at most one bad disk it is on a good one that is heard.

- Under the first rule, the chosen copy contains that disk, and so the write. A true generation is never outvoted, since all but the bad disk have noted it.
  A trial's is never chosen from a stopped node's disk: it names a second voter, who is heard and lacks its token, and no good disk has that token.
- Under the second, suppose that the outvoted disk is good and the only one left with some acknowledged write. The other disk that had the write is then the bad one.
  All good disks lie on one line, so those that lack the write hold nothing that the outvoted disk lacks. That leaves one disk against it, which is no majority.
  Two majorities share a disk, so a winner is never outvoted too.
- Under the third, both voters hold every write, and a disk that was not changed under its running node is not bad.

With two bad disks the wrong side can win. The right copy is then set aside, and the marks stop the cluster.

0.8.0 had three holes in the first rule. Only the first had been run into.

| Hole | Fix |
|---|---|
| The file `following` was empty, so an attempt to rejoin counted as a vote for any later generation | It lists the tokens. An empty or damaged one counts for neither side |
| A member noted that it followed any node which said that it served, as a trial's does until it sees that it has no quorum | Such a note is made only once the member has a seat, which takes a majority |
| Of five members, one that had lost its vote bore a trial out by being newer than the doubter | Only the newest generation's own token bears it out |

Releases up to 0.7.0 recorded no lineage, so their copies are compared only within one etcd cluster. One that such a release salvaged does not even name its cluster, and only counts can be compared.
If it is alone ahead of most members, it is outvoted when they all end at the same write, and otherwise the ledger waits.

## Options that lost

They were weighed on paper.

| Option | Why not |
|---|---|
| Note the ledger's path, as 0.8.0 did | A trial can run at the usual path. Deleted |
| Stop if the ledger has served the names of nodes on two machines in a generation that they lack | The first store is served, and erases, before the second calls. It also misses a trial with other names, or with a coordinator alone |
| Raise the lasting alarm | If the nodes' disks were the wrong ones, it would cost the right ledger its groups' tokens. A refusal needs no undoing |
| Sync the mark after the first answer | A power cut in between looks like a trial |
| Give each node the token as it first calls | A wrong ledger would then overwrite the admission of the right one |

**Wrong guesses.** The first form of these rules asked that every generation which had *served* anyone be remembered, by *any* node. A model testing from outside showed that this was both too strict and too weak.
A coordinator that started first and then lost its folder locked all stores out. And a trial's coordinator vouched for a ledger on its own disk that had run with scratch stores, so the real ones erased a scan.

I also keyed "since it began to ask" by the node's name. The simulation then let a real node inherit the wait of its copy, which had been asking a moment before. Requests now carry a number for the process.

## Costs

- A node's first call to a generation takes one more round trip, one sync, and up to a few ledger writes.
- If all stores go back to backups from before the ledger's last start, or once ran on empty folders, they are refused until their marks are deleted. That is the twin of a trial.
- A store on an old disk waits while too few other stores run.
- A store that was down while a generation changed scans waits for another store that remembers it. If none is left, the operator must delete its mark. No order of stops, starts and power cuts
  needs an operator while the nodes keep their disks, as the simulation shows.
- The mark is now overwritten in place, at a fixed size. A full disk could not take a new file, and two restarts would then have looked like a trial.

## Tests

`tests/ledger/test_attendance.py` runs 150 seeded lives for each kind of trial and of ordinary fault through the real vetter. `test_lineage.py` has etcd's votes, `test_rollback.py` real processes,
and `python -m tests.ledger.soak SEED SECONDS --trials` leaves a trial's etcd disk in under load.

## The rules, in short

| What the mark shows | What the ledger does |
|---|---|
| The ledger is older than the mark | It raises the alarm `ledger_rolled_back` |
| The mark is from another history, or from writes that the cluster has gone on without | It refuses that node, which counts as down. If a node on a second machine is refused at the same time, it raises the alarm |
| The ledger has restarted and changed scans without this node, as in a trial on copied disks | It serves the node only once running nodes bear that out. A store needs another store for that, if any took part. A node on an old disk needs running stores on two other machines, or on the other of two |

Machines are told apart by the stores' `machine` or `host`, and a coordinator counts as the store on its host, if there is one. If all nodes have one `host`, each counts as a machine.
