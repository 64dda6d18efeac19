# An etcd member is never restarted

*Later:* a member that stays away [loses its vote](ledger-voters.md), so a second may restart, and five members are allowed.

## The problem

etcd trusts its disk. A member that comes back empty or old votes at once, and with one lagging peer it drops
acknowledged writes. An old disk looks like any restart. Yet one command must be right for every disk, and the cluster
must come back by itself after a power loss.

## Options

| Option | Verdict |
|---|---|
| Restart on the old files when they look intact | An old copy looks intact |
| After a total outage, restart the two newest disks as they are | Ranking them means parsing etcd's log, and an outage during a rejoin leaves disks that disagree on the membership. Not built |
| Keep serving from `--force-new-cluster` on the newest disk | It cuts the log at the commit index while the database may be ahead of it, so joiners could diverge. Not built |
| Use `--force-new-cluster` only to read each disk, then load the newest copy into a new cluster | Chosen. It uses only etcd's public interface, checks every record on the way, and makes a first start the same case as a recovery. 1.9 to 3.7 s with 6,600 keys. With 100,000 keys, 15 s until all three serve, and 3.2 to 4.6 s for one member's rejoin |

Callers could have spoken to etcd directly. They go through the node's process instead, because a new cluster starts
with one voter and must not serve until it has two. That also gave both back ends one protocol, and needs no third port.

The price is that a member cannot restart while another voter is down, even on an intact disk. So a member that stays
away [loses its vote](ledger-voters.md).

## What measuring changed

All on one shared 32-core machine with etcd 3.4.23.

- **Each commit is followed by a second.** Salvage keeps only what a disk knows to be committed, and etcd syncs that
  knowledge with the next entry. Without the second commit, the last acknowledged write was lost in 6 of 6 runs of
  `test_the_very_last_write_survives_all_three_dying_and_one_disk_going`. The first form of that test passed either
  way, since killing took long enough for etcd to flush. It now freezes the members first.
- **Requests share etcd transactions.** With one each, 300 a second took 4.2 cores at a median of 10 ms, and 1,000 a
  second had a p99 of 2 s or failed. Bundled, they took 2.4 cores at 15 ms, and 1,000 a second had a p99 of 34 ms.
  2,000 a second from one caller still failed, so a caller now keeps at most 128 calls in flight.
- **Wrong guess: Go's scheduler was burning the CPU.** `GOMAXPROCS=2` gave 3.4 cores for 4.2, and collapsed at 600 a
  second. With bundles it saved a tenth, with `GOGC=400`. Neither is set.
- **Wrong guess: a membership change is always answered.** When two members joined at once, one request was never
  answered, which cost a 5 s timeout. A joiner now asks briefly and goes by the list of members.
- **A slow leader hands over.** With 0.2 s added to each sync of the leader, the longest call was 3.0 s in the first
  stretch, and under 0.08 s once it had given up the lead, about 2.6 s in.

## Retries and rollbacks

A request given up on can sit in a paused member's socket and land after its retry, over newer writes. So each retry
raises the caller's round, and the ledger refuses lower rounds. For the same reason attempts run one after another and
are not hedged.

Pings can overlap, though. Attempts used to go round all members, and grew to 1.5 s once an election should be over, so a
turn that came to the dead member then cost all of that. Now the next attempt goes to a member that answers a ping. With
each member paused in turn, the longest of nine calls was 1.16, 1.17 and 1.46 s before, and 0.99, 0.99 and 1.00 s after.
With 0.2 to 0.5 s added to each attempt, it was 1.8 s before and 1.25 s after. The first version had no limit on the
pinging, and hung with two silent members; a review found that. The second let pings use up the time in which a slow
ledger would have had its long attempt, which failed a test on two busy cores. A call now never ends on a short attempt.

One global revision cannot show a rollback, because new writes carry it past the old mark. Each caller has a witness
key that only it writes. Revisions restart with each new cluster, so the last stamp of every caller is handed on.

Five seeds of `tests.ledger.soak` ran 92 storms of kills, pauses and harmed disks. No write was lost, and all three
members served again within 3.6 s of each storm's end.

## A flipped bit that hides a record

Each value has a checksum, and the limits said that damage which hides a whole record goes unnoticed. That was taken to be
too rare to matter. Then one run of seed 2, which had passed many times, lost a frame that was acknowledged 2 s before a power loss.
The member that founded the next cluster had had bits flipped in between. Its disk was not kept, so the cause was shown by
flipping one random bit in a copy of a small ledger's file, and reading it back.

| | Flips | Unharmed | Refused | Lacks a record | Has a deleted one again | Older |
|---|---|---|---|---|---|---|
| etcd, before | 700 | 368 | 304 | **10** | **16** | 2 |
| etcd, after | 900 | 355 | 545 | 0 | 0 | 0 |
| SQLite, before | 1,500 | 754 | 605 | **141** | | |
| SQLite, after | 1,500 | 754 | 746 | 0 | | |

etcd rebuilds its index at a start, and passes over an entry without a key. A deletion is only a key, with no value to hold a
checksum. SQLite never finds a row whose key has changed, and `quick_check` does not look at that.

| Option for etcd | Verdict |
|---|---|
| Prefer the copy with more keys | Deleted records come back more often than others vanish, so it would often pick the damaged one |
| Compare the copies at a common revision | Shows that two differ, but not which is right. In seed 2 the third disk was 6 s behind |
| Write each key twice, and compare the twins | Doubles etcd's work, and older members would not write the twins |
| Keep a digest from the running audit | Misses the last seconds, where this frame was |
| **Read the database file ourselves, and check every entry and the file's shape** | Chosen. A damaged disk is then simply unreadable, which was already handled. It takes 0.5 s for 78,000 entries |

Only the last was built. It gives up using etcd's public interface alone, and a false alarm on all three disks would stop the
ledger. So a test kills a real etcd during compactions, and wants every such file to pass.

## A flipped bit in etcd's place in its log

Random flips almost never hit the eight bytes of `consistent_index`, so the 900 above missed it. A second reading of the check
found it: a wrong number makes etcd skip or repeat writes, and that copy can rank as the newest.

| Option | Verdict |
|---|---|
| Refuse a number below the last revision | Catches only a large fall. It is all that can be done for disks of 0.3.0, where 9 of 48 flips still give a wrong copy |
| Have each commit name an earlier one and its revision | Not built. A skip that only unconfirmed writes follow goes unseen |
| Salvage from both of bbolt's headers, and compare | Not built. A crash can overwrite the older one's pages |
| **Give each write a random `tick`, and look for the database's last one in the log** | Chosen. Reading a full segment of 64 MB takes 0.15 s |

Each of the 12 low bits was flipped on 19 disks that were killed under load. Of the 228, 104 were refused, 70 gave the true copy,
54 an older one, and none a wrong one. There was no false alarm on 369 sound disks, among them some with several segments, a change of leader,
a full quota, mixed versions, or a snapshot just received. Just after a snapshot the log lacks the last write, so a skip cannot be seen.
