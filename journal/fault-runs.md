# Results of fault runs

[The promises](../docs/promises.md) name the commands and the rules. The first two sections are from before release 0.4.0.

## On one machine

The source of commit 43a4f05, on a 32-core AMD EPYC virtual machine with the disks in RAM. A seed does not fix the
interleaving, so a rare bug can pass every run: [one that lost a frame](ledger.md#a-flipped-bit-that-hides-a-record) passed several campaigns.

`python -m checker campaign --runs 200 --jobs 9`, at a load of about 70:

| Runs | Broken promises | Scans | Requests | Of unknown outcome | Faults | Timed outages | Longest takeover | Slowest read with one machine down |
|---|---|---|---|---|---|---|---|---|
| 200 | 0 | 4,617 | 2,164,190 | 755,729 | 2,041 | 101 | 2.17 s | 3.53 s |

**The time limits need processors to spare.** With under two cores for a whole cluster and its checker, they can break.
`.ci/run` passed on two cores of an otherwise idle machine, in 46 minutes and at most 11.8 GB of memory.

| Centres searched | Re-runs | Of those, sweeps | Incomplete | Archived | Stores emptied | `in_use` | `share` | 403 | 401 |
|---|---|---|---|---|---|---|---|---|---|
| 622 | 1,585 | 409 | 405 | 1,089 | 145 | 220 | 949 | 40,403 | 74,741 |

Every kind of fault hit every role that it applies to at least 27 times. A timed outage takes out one machine, which is
not always the leader's.

`python -m checker shares` kept every promise, and so did `python -m checker overload`:

| Accepted | Refused | Slowest refusal | Least unfinished work at a refusal | Delay to earlier scans | Worst tail |
|---|---|---|---|---|---|
| 45 | 14 | 0.04 s | 55.9 s | 0.28 s | 37.3 s |

`python -m checker day` kept every promise in one run of 84,707 requests, with another small cluster beside its first half. A role's figure is that of its largest node.

| Period | 1 | 2 | 3 | 4 | 5, with the restart |
|---|---|---|---|---|---|
| Median tail, s | 0.72 | 0.90 | 0.92 | 0.94 | 1.52 |
| Worst tail, s | 1.47 | 2.74 | 1.77 | 1.73 | 3.16 |
| Memory of a ledger, MB | 149 | 168 | 174 | 180 | 178 |
| Of a coordinator | 97 | 102 | 107 | 111 | 102 |
| Of a store | 123 | 146 | 148 | 149 | 130 |
| Of a worker | 118 | 124 | 125 | 126 | 128 |
| Open files of any node | 98 | 123 | 103 | 101 | 110 |
| Disk of a store, MB | 15 | 16 | 16 | 16 | 19 |
| Of a ledger | 131 | 136 | 138 | 139 | 139 |

Five minutes do not show where memory ends, and **a longer run does not keep these limits**. In one of 42 periods, at commit
7228ec0, tails stayed level: the median was 0.33 to 0.81 s and the worst 1.91 s, before the restart. The leader grew to 212 MB until
its cache of 1,000 ended scans was full, stores to 167 MB, ledgers to 250 MB, and a ledger's disk to 406 MB of etcd's logs.
Coordinators still gained 0.5 to 1 MB a minute at the end. In the standby that is free memory which the allocator keeps, and
where it stops is not known. Reading 1,260 scans back did not finish, on a machine that was overloaded by then.

## On separate machines

Commit 43a4f05 ran on eight virtual machines, set up by [the guide](../docs/deployment.md) with TLS. Four were the tier: each had
a store, three a ledger and two a coordinator. Three had a worker, and under `nodes` a store beside it. The eighth ran the
clients and served the archive over WebDAV, which the tier mounted with `rclone` and no write cache. No fault hit it.

Beside `python -m checker watch`, a group sent scans of 600 x 48 x 512 with `submit`, re-ran them, and compared each
`export` with `reconstruct`. Afterwards the files of every store and of the archive were listed, and judged by
`two_copies`, `no_orphans` and `archive_matches`. Each row is one run, and the machines' speeds vary between runs.

| Run | `--seconds`, `--seed` | Scans | Re-runs | Archived | Large scans and re-runs | Requests | Of unknown outcome | Broken rules | Longest silence with one fault | Slowest read with one machine down |
|---|---|---|---|---|---|---|---|---|---|---|
| Faults, `tier` | 205, 1 | 135 | 32 | 17 | 8 | 68,742 | 7,800 | 0 | 1.60 s | 2.80 s |
| Faults, `nodes` | 205, 2 | 145 | 24 | 15 | 8 | 71,158 | 7,498 | 0 | 1.59 s | 3.48 s |
| Upkeep, `tier` | 100, 3 | 87 | 22 | 15 | 26 | 39,175 | 1,336 | 0 | 1.73 s | 2.01 s |
| Upgrade | 210, 4 | 181 | 46 | 29 | 22 | 76,696 | 4,278 | 0 | 2.13 s | 3.39 s |

| Run | What was done |
|---|---|
| Faults, both | The leader was killed and paused. The leading machine was cut off in each direction alone, and it was paused and lost power. The workers were cut off from the tier, one lost power and one was paused. A store and a ledger were emptied, and a ledger got an old disk. The coordinators' clocks moved three hours, in opposite directions. A disk was held to 20 operations a second. The whole tier lost power, and answered again after 10.1 and 7.0 s, of which it was off for about 6 and 3.5 |
| `tier` only | The leading machine was cut off both ways. The machine with only a store lost power |
| `nodes` only | The standby's machine was cut off both ways. A store beside a worker was emptied, and all the workers' machines lost power at once |
| Upkeep | A rolling restart; a store was added, and another drained and removed. `watch` stops starting scans before the end, so only the large scans were sent throughout |
| Upgrade | A cluster of version 0.3.0 was upgraded machine by machine, ledgers first, while its clients stayed at 0.3.0. The leading machine was then cut off both ways. Then the tier lost power, and six bits were flipped in one ledger's database, which it noticed. The tier answered again after 7.6 s, of which it was off for about 3.5. A stored and an archived scan read back the same after the upgrade, and again after the faults |

The packages were installed from files, on Debian 12. In the rolling restart, `ready` took up to 20 s after each node. A machine of
the tier was then replaced while idle, and had its copies back in 8 s.

Power loss dropped unsynced writes. No disk was filled, no store's bits were flipped, and no fault hit a half-upgraded cluster.
Of 409 tails, as the checker saw them, five passed 6 s, and the longest was 10.3 s. Each spanned a fault or a restart, and the
leader had logged each of those scans complete within 2.2 s.

`watch` does not judge deadlines, so a scan behind a re-run from this slow archive was timed apart, once and with no fault.
The re-run of a large scan took 41 s. Meanwhile another group sent two small scans with a `deadline_s` of 5.
Their tails were 0.24 and 0.19 s, against 0.13 s alone.

On this mount, which caches listings for 2 s, archiving often warned before it succeeded. A large scan took 82 to 84 s to
archive through the faults, since each new leader reads back what is there, and 28 s without them.

## Release 0.5.0, on one machine

The machine had 32 cores and a load of 60 to 100.

| Commit | Seeds | Result |
|---|---|---|
| bade084 | The first 84, then stopped because the source changed | Seed 36 found a drain that ended too early |
| 51001eb | 0 to 199: 5,977 scans and 2,165 faults | Seed 134 got a false `manifest_missing`. The longest takeover was 1.98 s |
| d5689fc, with both fixes | 36, and 130 to 199: 2,030 scans and 752 faults in the latter | Every promise was kept. The longest takeover was 1.65 s |

Both failures are in [the bugs](bugs.md). No run lost a frame or gave a wrong slice. A separate client and judge kept every
promise over 584 scans, with phase retrieval, half acquisitions and frames of zeros among them. `shares` passed, and so did
`overload` for compute, memory, the link and the disk. It failed for the stores' CPU.
