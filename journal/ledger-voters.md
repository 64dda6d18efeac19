# The ledger records its own voters

## The problem

With one ledger machine dead, a clean restart of a second stopped everything until the first came back. A restarted
member cannot show that its disk is not an old copy, and the survivor might have lagged while the other two committed.
So a new cluster needed all three disks. If the dead member has no vote, the two others both hold every write, and the
third disk no longer matters. The hard part is for a stopped member to *know* that it had no vote.

## Options

Only the last was built. The others fell to the case beside them.

| Option | What breaks it |
|---|---|
| The survivor goes by etcd's list of members, and founds with any majority | `a` and `b` vote, and both stop. `b` founds with `c`. Later `a` founds with `c`, whose disk is blank by then. One bad disk loses writes |
| Keep the list in a file beside the copy | It cannot be ordered against the copies, since a change of members is no write. An old disk that lists two can tie with a new one that lists three |
| Keep the survivor's etcd running with `--force-new-cluster` | Writes would be on one disk, and it needs the same proof |
| **Keep the list in the ledger, as a record** | Chosen |

## Why it is safe

A seat enters the *roster* before it is promoted, and leaves it after it is removed. So each copy names everyone who can
have voted for the write after its last. Take the newest copy among the members that are heard, and wait for all on its
roster. A later write would be on two of their disks, at most one of which is bad, so the copy would not be the newest.

Four more rules came from trying to break that argument.

- **Only the roster is invited to open the next generation.** Otherwise `a` and `c` open it without `b`. Then `a` goes
  back to its old copy, and `a` and `b` agree on a ledger that has long moved on.
- **A blank or cleared disk on the roster is tolerated only beside a copy that is known not to be old,** which it is if
  its node has run ever since it served. This holds only for a roster of two. With five members, a node can have run all
  along and yet have been voted out behind a partition.
- **A removal is announced in the roster first, by compare-and-set.** A late removal of a member that has woken, together
  with another's removal of its own old seat, could otherwise leave one voter.
- **Nobody clears its disk for a new cluster whose copy is older.** Founders no longer hear every member, so one that was
  cut off can come back with an old invitation.

**Wrong guess: a removed member's disk is merely old.** The soak with five members stopped for good on its first seed. A
paused member had woken and applied its own removal, and `--force-new-cluster` panics on such files. With one harmed disk
that made two. Such a disk no longer counts against a roster that does not name it. Calling it cleared would have been
wrong, because it may have helped to commit its own removal, and so hold writes that a lagging voter lacks.

## The price

While `a` and `b` are the voters, `b` and `c` cannot go on without `a`. Before, they could, if `c` had only been cut off.
The two cannot both be had: `a` with `b`, and `b` with `c`, share only `b`, which may have forgotten. A machine that is
away for a minute is usually dead, so the first was chosen.

With five voters a write is on three disks, so a founding could do without one of them. That needs a lower bound on the
voters as well as an upper one, and was not built.

## Who may call a member absent

At first each member judged by its own calls. A cut between two followers then made one take the other's vote, though both
reached the leader. One death after that stopped the ledger until the dead machine returned, with two sound members running.

| Option | What breaks it |
|---|---|
| Only etcd's leader judges | A cut between the leader and a follower has the same end. And nobody judges while the leader's launcher is stuck |
| Go by etcd's own figures of each follower's progress | The same cut, and the names of those metrics change between releases |
| **A member's status says whom it hears. One that hears a majority removes those whom none of them hears** | Chosen |

A member that is cut from the leader alone keeps a vote that it cannot use for now. That costs no tolerance, since without
it the quorum needs the same members. It does mean that a restart of the third member waits for the link to be mended.

## Mixed versions

A founder is alone at first, so its cluster takes on its etcd's release, and refuses older members. Now the oldest etcd
founds, after fetching the newest copy. With 3.4.23 and 3.5.16 on none, one, two and all three members, a restart of
everything took 1.5 to 2.1 s, starting from a ledger that 0.4.0 wrote.

## Accepting a loss

Every failure to read a disk counted as damage. So two full disks looked lost, and the stale third advised `accept-loss`.
Now only a failed check of ours proves damage. etcd's refusal to start does not, because a full disk, a memory limit or
another version looks the same. Such a disk is waited for, and the operator who knows better empties it. A silent member
has to be named in the file, because a bare `touch` cannot say that its disk is gone.
