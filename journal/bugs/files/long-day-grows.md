# Memory, open files and tails grow over a long day

Found by `python -m checker day --periods 42`. [Earlier attempts](../../history.md#why-a-long-day-kept-growing) left the cause open. **It is still open:** several causes are fixed, but no long day has passed.

A model ran that day on three cores, sampled each process, and counted the objects of four.

| What grew | Cause | Fix |
|---|---|---|
| Each ledger member's sockets, and its etcd's: from 25 to 31 at first, to 36 or 37 in 20 minutes | aiohttp uses idle connections in turn. Under steady traffic none is ever idle for long enough to be closed, so the pool keeps its highest peak | The newest is used first |
| A coordinator's objects for closed connections: 430 to 490 more in 8 minutes | They were forgotten only after 7,500 connections | They are forgotten whenever the list has doubled |
| The leader's own memory: 68 to 77 MB in 8 minutes, and then level for 15 | Its heap in use rose by 11 MB as its TLS connections went from 53 to 84. The closed ones explain little of that | None |
| Sockets of stores and coordinators | They rose and fell with the tails, since readers come at a fixed rate and wait longer | None |

The run says nothing about tails. The day alone took 2.5 to 3 of the three cores, and tests ran beside it. After 15 minutes frames no longer got through, and scans stalled.
It had not recovered when it was stopped, four minutes after the heaviest of those tests had ended. That was before [starved stores](../upkeep/starved-stores-collapse.md) were last worked on.

With both fixes, the plain `day` ran once on three cores, which other work came to share. Memory and open files stayed level. It broke `level_tails`, with one worst tail of 3.54 s against 3.44.
It also broke `everything_finishes`: the checker's 120 s for reading back ran out while it computed its references, with no read refused.

A store's rise from 162 to 229 open files was looked at apart. A store opens a pack only for each use, and its pool closes a connection that has been idle for 30 s.
Over 75 small scans with TLS, a third archived and a third deleted, one store went from 28 open files to 33 while busy, and back to 28 when idle. So scans leave none behind.
That short run had no crowd of readers, whose connections remain the likely cause.

**Cost.** After a quiet spell, a burst opens its connections to etcd anew, over a unix socket. The pool overrides a private method of aiohttp.

**Tests.** `test_the_connections_of_a_burst_are_closed_although_calls_keep_coming` and `test_closed_connections_are_forgotten_long_before_the_crowd_is_full`.
`test_memory_open_files_and_tails_stay_level_through_a_long_day` is still expected to fail.

## A whole long day

`day --periods 42` then ran to its end on ed37505, on six cores of a busy machine, with 1,260 scans. It broke two rules.

| Rule | By |
|---|---|
| `level_tails` | The worst tail of period 29, with 2.51 s against 1.60 in the baseline. The last five periods before the restart had 1.3 to 1.7 s, so there is no trend |
| `level_usage` | Two ledger members, from about 160 to 210 MB, and one store's open files, from 162 to 229 |

The leader went from 104 to 120 MB, which is inside its limit, and each worker by about 0.1 MB a minute.

The plain `day` ran once more, on six cores at a load of 110 to 170. It kept both rules. Its 120 s for reading back ran out again, which broke `everything_finishes` and `frames_read_back`.
Those five frames were being read at that moment, and no read was refused.

## What the leader keeps

I looked for something that it keeps for each ended scan, and found nothing. The day ran with tiny scans, 75 a minute and 15 re-runs, on three cores at a load of 120 to 170. These are each minute's lowest figures.

| Minute | Python's blocks | Heap in use, MB | Heap's span, MB | Anonymous memory, MB | Open files |
|---|---|---|---|---|---|
| 2 | 392,617 | 31.0 | 32.1 | 63.2 | 52 |
| 5 | 392,413 | 34.0 | 43.4 | 66.4 | 57 |
| 9 | 395,171 | 34.0 | 56.0 | 69.6 | 53 |
| 12 | 396,902 | 33.0 | 62.2 | 70.5 | 53 |

So what is in use stays level, while the heap round it grows. That is fragmentation. Without TLS, on SQLite, the span grew by 5 MB in five minutes, against 14 here,
which points to [the buffers of TLS connections](../../history.md#why-a-long-day-kept-growing) again. There `tracemalloc` showed only the bounded caches filling.
**It is not bounded.** I tried no cure beyond the trimming that is there. Another allocator, or smaller buffers in uvloop, would be next.

A worker's heap in use was level too, but it gained about 9 of Python's small blocks a scan. I did not find whose they are.

**Failed attempt.** At twice that rate, with `tracemalloc` and TLS, the cluster was overloaded and changed its leader, so the run showed only waiting connections.

## The ledger's members

They went from about 160 to 210 MB. A model sampled each etcd's Go heap through nine periods of the day. Its live part rose and fell between 31 and 40 MB, in step with etcd's snapshots, and the node's own process was level.
When the cores were starved, it rose to 44 MB. So it is no leak. etcd keeps its last 5,000 to 15,000 entries in memory, an entry holds more records when calls queue up, and Go lets the heap grow to twice what is live.

One caller then wrote 4 records a transaction, and afterwards 20, to three members. These are medians of a node with its etcd, in MB, from one run each on a busy machine.

| Entries between snapshots | `GOGC` | Transactions of 20 | With 4 | With 20 | `level_usage` allows | With 4 again |
|---|---|---|---|---|---|---|
| 10,000, as it was | 100 | 10,000 | 171 | 208 | 198 | 180 |
| 2,000 | 100 | 10,000 | 166 | 199 | 193 | 175 |
| 2,000 | 100 | 4,500 | 161 | 184 | 187 | |
| **2,000 (kept)** | **40** | 4,500 | 142 | 157 | 166 | |

The mapped database was 2 to 6 MB of that. 8,000 more keys, which is more than the long day leaves, added 6 to 8 MB. etcd 3.4 and 3.5 always keep 5,000 entries for members that lag, so the log cannot be made much shorter.

**Costs.** etcd takes 17% more CPU. A member that lags by 5,000 to 7,000 entries is sent a whole copy, where it took up to 15,000, and [checks that before it answers](../ledger/flipped-bits-pass-in-etcd.md).

**Test.** `test_the_log_in_memory_is_cut_within_3000_entries`. The long day has not been run with this.

## The long day on 0.9.0

It ran on b9f4d4ef, on four cores that tests also used, and was stopped while it read back. These are the second period and the one before the restart.

| | Result |
|---|---|
| Memory of coordinators, stores and workers | Within `level_usage`. The leader went from about 112 to 125 MB |
| Memory of the ledger's members | **Beyond it**: 155 to 186, 148 to 167 and 150 to 171 MB, steadily. Most of that is in etcd |
| Their disks | **Beyond it**, by one step of 65 MB in period 8, which is the size of a segment of etcd's log |
| Open files | **Beyond it** in some periods. The leader had 63 to 114, and the stores 121 to 207 |
| Tails | **Beyond `level_tails`** in many periods. With tests on the same cores, that says nothing |

## What a ledger member really keeps

| Part | Size | Bounded |
|---|---|---|
| A scan's header, its name in three indexes, and three events | 1.3 kB, and about four times that in etcd's pages and index | No, but for the events. A deleted name must get 410 for ever |
| Go's heap | In three minutes of the day its goal stayed at 38 to 42 MB, while its resident part crept from 30 to 36 | Yes. That looks like memory which was allocated at the start, and is touched only later |
| The audit of a member's own copy, in pages of up to 8 MB | With 4,000 headers in one group, etcd had 58 to 66 MB. With pages of 128 kB it has 55 to 56 | Now |
| The second segment of etcd's log | 64 MB of disk, some minutes in | Yes. The reserve now holds that room from the start |

I had guessed that the audit was most of it. With the day's 1,300 headers in 14 groups the smaller pages changed nothing, since a page already ended with each group.
Shorter headers would save about 1 MB over the long day, and were not built.

With those two changes the day then ran for 30 minutes on five cores, and was stopped unjudged. The members were sampled once a minute. In the second and third minutes they had 150 to 153 MB, and the one that all nodes call 156 to 158.
In the last three they had 162 to 165, and 180 to 183. The rule allows about 176 and 183. So **the full day would probably still fail, by that one member.**
Go's heap stayed level from the tenth minute on, and the database grew by 4 MB. But that member's Python process went from 94 to 107 MB, while the others' gained 1. Its cause was not looked for.

## That member's blocks, and a whole day without them

The member that the stores call remembered the last 4,096 blocks that it had written, to spare itself a read. Nearly all were full, and would never be added to again. It now forgets a block after 30 s.

The long day then ran to its verdict on 74086924 with that change, on six cores of a busy machine. Builds and other clusters used those cores at times. No slice or frame had wrong bytes. **It failed.**

| | Result |
|---|---|
| Memory | Within `level_usage` on every node. That member's Python process stayed at 93 to 96 MB. With its etcd it went from 160 to at most 185.8 MB, where 186.1 is allowed. The leader went from 123 to 140 |
| `level_usage` | Broken by the standby's open files in periods 16 and 17, with 89 and 87 against 86 |
| `level_tails`, `no_failed_scan` | Broken in periods 15 to 22, with tails of up to 22 s and 37 refusals. The tails were also too long in period 5, and with 20 s during the restart. There is no trend |
| `everything_finishes`, `frames_read_back` | Broken when the 1,008 s for reading back ran out, beside the references. Of 133,000 reads in that time, 112 timed out, and none got 503 |

The baseline is poor too. The median tail was 4 to 5 s from when the last frame was due, but 0.8 s from when it was saved. The checker's detectors have eight requests in flight,
and a frame's acknowledgement took 0.31 s at the median, so they fell behind. A status took 0.17 s. Whether that is the machine or the ledger's gathering of writes was not found out.

## The long day on free cores

It ran on c0fdf17b, on five cores that nothing else used, and on eight for reading back. The machine's other cores were busy. **It broke one rule, by 0.5 MB.**

| | Result |
|---|---|
| Tails | Medians of 0.7 to 1.6 s, and at worst 2.8 s, with no trend. The worst was 6.1 s during the restart. No scan was refused |
| Open files, disks and reading back | Within their limits |
| Memory, from period 2 to 41 | Each ledger member gained 14 to 17 MB, the leader 17, and the others 4 to 7 |
| `level_usage` | One member had 173.5 MB in the period of its restart, where 173.0 is allowed. It had 162.5 before. Why it had more afterwards was not found out |

So the long tails, refusals and open files of the last run came from its crowded cores. The growth is real.

## The heap that spread

Once glibc has unmapped one buffer of 256 kB, it cuts the next ones from the heap. Small objects that live on split the gaps that closed TLS connections leave, so new ones go further up.
Coordinators and ledger nodes now fix the threshold for mapping at 128 kB, before they make any connection. These are the leader's figures in a day of tiny scans at twice the rate, from one run each.

| Minute 2 to 10, MB | Span of the heap | Resident heap |
|---|---|---|
| Before | 42 to 69 | 30 to 35 |
| With the threshold | 27 to 31 | 26 to 26 |

**Cost.** Each read from a TLS connection may map and unmap a buffer. That was not timed. **Test.** `tests/system/test_memory.py`.

| What an etcd gains | Why |
|---|---|
| About 4 kB for each scan's keys | Nearly all of it is the mapped database. A deleted name must get 410 for ever, so this stays |
| 2 to 7 MB whenever another member rejoins | That explains the excess in the last run's restart. Smaller pages for the joiner's audit changed nothing, so it is probably what etcd keeps for each peer |

The long day then ran on d480f6db, on five cores. **It failed, and the growth is not gone.** Tests shared those cores for its first 22 periods, which had 47 of its 48 refusals.
Later medians of tails were 0.8 to 1.1 s in the periods that were looked at. All memory kept within `level_usage`, but from period 2 to 41 the leader still gained 16 MB, of which 10 by period 11, and each member 16 or 17.
One member had 117.5 open files in the period of the restart, where 115 are allowed.

## The open files, and what the growth is

**The open files were no leak.** Calls to etcd pile up during an election, each on a connection of its own. One member then kept 19 for up to 45 s, and each is an open file at both ends.
It now keeps eight. **Test.** `test_the_connections_of_a_burst_are_closed_although_calls_keep_coming`.

**etcd keeps nothing by mistake.** After 2,461 scans, its keys were their headers, ids, places in lists and events, and about a hundred others.

**No leak was found in the leader.** In a day of tiny scans at four times the rate, its heap in use was 33 MB, and 31 some five minutes later. Until that day filled its cores, none of the containers that were counted grew.
Its resident memory does grow, as the standby's does, and why is not proven.

The long day then ran on five cores of its own, which its bursts fill. The machine's others were busy. **It broke `level_tails`, and no other rule.**

| | Result |
|---|---|
| Worst tails | 3.75 s in period 29 and 3.58 in period 37, where 3.41 are allowed. 11.44 during the restart, against 11.41 |
| Median tails before the restart | 0.9 to 1.5 s |
| A member's open files during the restart | At most 96, where 114 are allowed |
| Memory, from period 2 to 41 | Within `level_usage`. Each member gained 15 or 16 MB, the leader 17, and the standby 10 |
