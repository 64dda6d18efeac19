# Results of fault runs

[The promises](../docs/promises.md) name the rules, and [the checker's page](../checker/README.md) the commands. The first two sections are from before release 0.4.0.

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

## Release 0.6.0

Each run had a virtual machine to itself, with four cores, or eight for `crowd` and `day`. No round lost an acknowledged frame,
gave a wrong byte, or denied a slice that had been seen.

| Commit | Seeds | Result |
|---|---|---|
| 66002bb | 200 | 34 failed only because the checker did not know the code `manifest_missing`. Seeds 23, 24 and 186 failed in a drain. Seed 30 failed because a pool of BLAS threads spun in the lab. `day --periods 10` had not ended after 14 minutes |
| 6c7a8e7 | 151 | Seed 28 broke `quick_takeover` |
| 2787956 | 0 to 199: 6,271 scans, 2,405 faults and 3,182,532 requests | Seeds 61, 62 and 171 failed, as below. Eleven more runs with only the faults of disks, of the last copy or of pairs kept every promise |

| Seed | Rule | What is known |
|---|---|---|
| 61 | `archive_matches` | An archived scan was deleted just before every node lost power. The archive was unmounted when the next leader looked there for deleted scans. That failure was only logged, and the next look could be six hours away. Since a1e0d43 each reconciliation looks again |
| 62 | `two_copies` | Two of 40 flipped copies were still there after 60 s. That was [the checker's mistake](#seeds-28-62-and-171) |
| 171 | `quick_takeover` | No status came for 3.25 s after the leader was cut off, though by its log the standby led after about 1.1 s. [See below](#seeds-28-62-and-171). The other 100 timed outages took at most 1.89 s, and the slowest read was this seed's, at 3.93 s |

`shares`, `crowd` and a `day` of five periods kept every promise at 2787956. In that day the median tail was 0.48 to 0.55 s, and 0.79 s during the restart.

| `overload --scarce` | Accepted | Refused | Slowest refusal | Delay to earlier scans | Worst tail | Verdict |
|---|---|---|---|---|---|---|
| `compute` | 45 | 14 | 0.11 s | 0.39 s | 38.2 s | Kept |
| `memory` | 158 | 1 | 0.08 s | 0.41 s | 42.2 s | Kept |
| `link` | 146 | 28 | 0.12 s | 0.40 s | 51.5 s | Kept |
| `disk` | 133 | 64 | 0.22 s | 1.73 s | 16.8 s | Kept |
| `stores` | 19 | 13 | 0.02 s | 54.2 s | 107.7 s | Broken |

### What changed in the checks between these rounds

- The checker now accepts `manifest_missing` at any time. So it would no longer find the false one of 0.5.0's seed 134. 0.7.0 judges it again.
- After seed 28, a timed outage waits until every ledger member votes, since the 3 s are promised only with no other fault. That wait has a limit of 10 s, and a takeover during it is not timed. 0.7.0 took that wait out.
- A pack that holds only drafts is ignored when a drain is judged. One with only undescribed bytes may stay while its scan is on the stores.
- The test of a silent worker's rows used to require 32 or 33 rows for each other worker. The dealing changed, and it now allows 32 to 36.

### A separate client on twelve machines

The checker's scans are tiny, its layers are forced, and its machines share a kernel. So 2787956 also met a client and a judge that
share no code with it, and are not in this repository. Three machines had a ledger and a coordinator, four a store, four a worker, and one the client.
They used TLS. Each worker's network was capped at 150 Mbit/s, and `link_mb_s` was 75. It ran once, for 300 s, and the machines' speeds vary.

| Scans | Angles x rows x columns | Frames a request | What for |
|---|---|---|---|
| 99 | 240 x 12 x 128 | 6 | Small frames in batches |
| 11 | 60 x 1,536 x 256 | 1 or 3 | Frames of 786 kB, which is enough for direct writes |
| 39 | 300 x 96 x 1,024 | 1 or 3 | The product's own cuts. Layers were listed for 37 scans |

There were 16 faults. Power was cut to one store, to each control machine in turn, to all stores, to all stores and control machines, and to one worker.
A store and each control machine were cut off, and one store could not send to the control machines. A worker, a store and two control machines were paused.
The leader's machine was hit five times, and the longest silence was then 2.1 s.

Of 97,923 requests, 6,813 had an unknown outcome. All 37,014 acknowledged frames read back the same at the end. All 21,828 slices were published once,
never early, and had the bytes of `reconstruct`. No read denied one that had been seen. `Client.volume` followed 35 scans through the faults, and every volume was right.
The 134 scans with the default deadline had tails of at most 19.4 s.

**Deadlines were missed in both bursts.** Each offered 14 of the widest scans within 1.4 s, with a `deadline_s` of 15. Those that were not accepted got 429 for the link.

| Burst | Accepted | Tails over 15 s |
|---|---|---|
| With no fault | 7 | 15.3 and 15.9 s |
| A worker lost power 6 s in | 8 | 15.3, 18.5 and 20.8 s |

The cause was not looked for. The cap was on each worker and counted packet headers, so the link carried somewhat less than it was said to, and lost a quarter with the worker.
Admission's slack for one lost machine did not cover that.

The first miss kept `missed_deadline` raised, so this run does not show that the health's `level` leaves `ok` in a fault, or returns to it.
Its other codes do tell something. No answer lacked a code for a fault later than 3 s after that fault was ordered, and ordering one took up to 4 s.

## Seeds 28, 62 and 171

All three passed when they were run again, so each was made more likely until it showed. The machine had a load of 35 to 60 on 32 cores.

**Seed 28: a rejoin that took 6 s.** A member was killed and restarted 16 times under a light load, with etcd's log cut so that it was sent a
database file. Six rejoins took 6.3 s and the others under 1.3 s. A new etcd serves only once it has applied its own announcement, and waits 6 s for
that. Probably the announcement was already inside the file that it was sent. The checker's next outage came in those 6 s, with only two voters.

| Option | Verdict |
|---|---|
| Let the checker wait for the vote, as 0.6.0 did | It hid the fault |
| Give the member its vote before its etcd answers | Its copy could not be checked first. Not built |
| **Restart the joiner's etcd once, if it is still silent half a second after the file came** | Chosen. It has no vote yet. The longest of 24 rejoins took 2.2 s |

**Seed 62: the checker flipped bits in what was no copy.** The first guess was refused frames. With every copy of a store flipped, one run of six
failed, and the checker now named what was left: three packs with nothing but drafts or undescribed bytes. It lists such a pack under the name `pack`, and had
waited for its repair. The original record has no names, so this is the likely cause and not a proven one.

**Seed 171: the checker timed its own handshakes.** On four cores with other work beside it, five runs in a row took 2.9 to 4.0 s. In nine more, the time from
the takeover to the first status was 0.2 to 1.0 s, and always within 0.3 s of the longest gap between the checker's own probes. While no coordinator answers, each
of about 190 requests a second needs a new TLS connection, which costs the checker 3 to 4 ms on this machine. The cluster added to that in two ways.
The old leader held requests until their callers hung up, and the new one looked up each waiting request's scan in turn. The original logs are gone, so here too the cause is only likely.

| With six busy loops on the four cores, in turn | Longest silence, s |
|---|---|
| As it was | 2.43, 1.66, 1.77 |
| The old leader refuses after 1.2 s, and look-ups go together | 2.09, 1.88, 1.62 |
| The same, with the probes on a thread of their own | 1.56, 1.57, 1.47 |

The two changes to the cluster show no clear gain in this figure. The requests that timed out fell from 48 to 65 in a run to 38 to 42. A slow ledger write,
an election in etcd and the end of a takeover's loading are now logged.

A starved run of seed 1 left repairs pending for 60 s behind a hundred idle scans. Each audit waited for three ledger writes in a row. It now waits for one before
it drops or copies anything, and for one after its scan has ended. The gain was not measured.

## Release 0.7.0

On b8a5f14, 198 of 200 seeds passed. Seeds 36 and 59, and `day`, broke `right_bytes`, which was a real bug of a few hours' age. A worker fetches the rows
that a sweep's widest Paganin value needs, but a task that held only narrower values took that band for its own, and so used the wrong rows. The unit tests
had always put all values in one task. The band now comes from the settings on both sides, and frames of another height are refused.

On 49c6fdc, 198 passed again. Seed 78 broke `archive_matches` and seed 89 `reruns_admitted`. Their machines were removed before the histories had been
copied, and two more runs of each passed, so both are open. A property test then found that phase retrieval raised an error in a task whose rows have unlike plans,
as on a tilted axis near the detector's edge. That is fixed in f716851, after these runs.

## Towards 0.9.0: a separate record of clients' requests

A model that wrote none of the changes ran a harness that shares no code with `checker/`. It records every request and answer while nodes fail, and then judges the record.
The cluster had three etcd members, two coordinators, four stores and four workers, each in its own network namespace, with TLS and an archive.
Nodes were killed, stopped, paused, cut off, drained, and given empty or old disks. Slices were compared with those of `reconstruct`.
From the second run on, the Python client sent two scans in five, and read the wider volumes while they ran. The judge caught all 26 faults that were planted in copies of that run's record.

| Commit | Run | Faults | Scans and re-runs asked for | Cases judged | Result |
|---|---|---|---|---|---|
| 2621e134 | Overlapping faults, a link of 12 MB/s | 29 | 279 | 156,886 | Two scans had no tail |
| f54c9513 | The same, with sectors | 27 | 185 | 123,529 | No breach |
| 2ad4f194 | More scans in sectors and layers, at 6 MB/s | 31 | 147 | 139,895 | One status listed no missing frames |
| ba142046 | One fault at a time | 7 | 336 | 180,105 | No breach |
| 6c6b8660 | As the first, but shorter | 25 | 114 | 78,246 | No breach |
| 07148049 | The same | 18 | 144 | 77,559 | No breach |

No run lost a frame, gave a wrong byte, or took back a slice. The two scans without a tail had stalled and left the leader's memory before their last frames came, with no takeover. That is fixed in d802012b.
The one status was asked for just after all four stores had been killed. It warned that its manifest was out of reach, as the manual says it will. The harness does not know that exception.

| Promises | How far they were judged |
|---|---|
| Frames, slices, scans, centres and re-runs, archiving and draining, tokens and lists, and what the disks hold afterwards | In every run |
| A takeover in 3 s, reads in 5 s, and health in 4 s | They held in the run of single faults, but in only 3, 16 and 7 cases |
| Deadlines, quick refusals and the rest of overload; shares; a whole day | Not judged. The cluster had four cores, which other work used too. Requests that timed out during overlapping faults cannot be put down to either cause |
| A ledger that goes backwards; power cuts; full or damaged disks; wrong clocks; racks | Not tried in these runs |

### Breaks that were tried one by one

| Attempt | Result |
|---|---|
| 0.8.0 was killed with running, stalled and cancelled scans. Three senders then raced for each slot, through the upgrade and kills of members and coordinators | Each slot kept one winner, in 2,745 requests |
| One node of each role ran the other release, both ways | Nothing was lost. But the commands of 0.8.0 could not read a recipe, for which 86b85e2e leaves out the new field. Its `health` could not read the resource `ledger` |
| A trial's ledger and coordinator stayed in, after running with scratch stores | The real stores erased a scan. Fixed in ff819ccd, with [limits](wrong-ledger-disks.md) |
| The first node of a cold start died, or lost its folder | All stores were locked out, which 0.8.0 did not do. Fixed in ff819ccd |
| Reads that bypassed etcd's log | A paused etcd before 3.5.28 can answer those from an old copy. That was found by reading, and not reproduced. They go through the log again since 19e60bea |
| 96 small files, against the slices of the same frames with their true angles | The first of three equally long TIFF parts passed for the whole scan, and two sound lists of angles were refused. Both are fixed. A list that ends in a repeated 0 still needs `--trust-angles` |

## From 0.7.0 to 0.9.0, run by run

Each line names its commit. "Before" names the commit that first recorded a run whose own was not noted. 49c6fdc and b8a5f14 are just before 0.7.0,
and ran on virtual machines of four cores. The later ones ran on a few cores of a busy machine, unless their line says otherwise. None of these runs lost an acknowledged frame or gave a wrong slice.

| Check | Commit | Result |
|---|---|---|
| `campaign`, seeds 0 to 199 | 49c6fdc | 198 seeds kept every promise. Seeds 78 and 89 broke `archive_matches` and `reruns_admitted`. [Bugs that do just that](bugs/upkeep/failures-with-no-cause.md) are fixed |
| `campaign` with the sequel, seeds 60 to 95 | 3d49b8c | 35 seeds kept every promise. In seed 69 `ready` waited for a false alarm, whose [cause is fixed](bugs/upkeep/deleted-draft-blames-the-disk.md) |
| `overload` for `compute`, `memory`, `link` and `disk`, once each on four cores of a busy machine | 0.9.0 | Every promise was kept, with delays of under 0.9 s against 2 |
| `overload --scarce sums` | Before 1561309 | Every promise was kept, with tails of up to 47 s |
| `overload --scarce stores`, on four cores of a busy machine | 0.9.0 | It **broke `earlier_scans_undelayed`**. Two pairs could not be compared, and the third differed by 7.7 s |
| `shares`, `crowd` | a980d6d | Every promise was kept |
| `day` | 49c6fdc | Every promise was kept on 32 shared cores. On four, it broke `level_tails`, and `everything_finishes` when the last scans were not read back in time. So it did on three, before 9eed067 |
| `day --periods 42` | ed37505 | It **broke `level_tails` and `level_usage`**. One period's worst tail was 2.51 s, against 1.60 at first. Two ledger members grew from about 160 to 210 MB, and a store's open files from 162 to 229 |
| `campaign`, seeds 0 to 17, six at once on 28 free cores | 045a516 | Every promise was kept |
| `campaign`, seeds 100 to 199, four at once on ten cores of a busy machine | e22635a | 96 kept every promise. Seeds 134 and 138 broke `tokens_work`, by [a bug that is fixed](bugs/clients/poll-gets-another-tokens-refusal.md). Seed 151 **broke `back_after_second_restart`**, with 10.8 s against 10, and seed 158 **`readable_with_one_down`**, with 6.4 s against 5. Those cores were saturated, which is the likely cause but is not proven |
| `campaign`, seeds 18 to 34, four at once on twelve cores that the tests also used | bd4f1c7 | 14 kept every promise. Seed 20 **broke `quick_takeover`**, with 3.08 s against 3, and seeds 21 and 28 **`readable_with_one_down`**, with 6.6 and 6.7 s. In each, requests took about 1 s even before the fault |
| `campaign`, seeds 20, 21, 28, 134, 151 and 158, together on 32 free cores | e9ea59a | Every promise was kept. That fits starvation as the cause of the missed times, and does not prove it |
| A separate client with TLS, for 22 minutes: 59,589 requests and 236 faults, 24 of them losses of power | e22635a | No promise was broken. Times were not judged, since the machine was busy |
| `campaign`, seeds 0 and 1, together on three cores of a busy machine | a953b9f | Both **ran out of time**, since the checker itself starved: its timeouts of 2 s took 4 s. Alone on those cores, and on 14ada01, each kept every promise |
| `campaign`, seeds 0, 1, 2, 6 and 7, each on three cores of a busy machine | 14ada01 | Three kept every promise. Seed 2 **broke `spare_node_can_go` and `frames_read_back`**: with a store stopped, most reads timed out for a minute, though both copies were sound. Readers [starved in the same way](bugs/admission/readers-starve-on-a-crowded-machine.md) in a directed run. Seed 6 ran out of time, and broke `everything_finishes` and `back_after_second_restart` |
| `campaign`, seeds 2 and 6, each on three cores of a less busy machine | 8fc153f | Seed 6 kept every promise. Seed 2 **broke `readable_with_one_down`** alone, with 6.0 s against 5, while saving a frame took 0.6 to 0.9 s |
| Random scans and re-runs against `reconstruct`, with kills, pauses and little memory | b65906b | 315 were compared, and had the same bytes. `reconstruct` [refused three wrongly](bugs/engine/lost-beam-passes-for-the-sample.md) |
| A separate client on one machine, with 15 kills, pauses and restarts | b8a5f14 | The promises on frames and slices held |
| A rush of large slices behind a link of 15 MB/s | 94a681d | None of 9 accepted scans missed its deadline of 20 s, and the first was delayed by 0.7 s |

Power loss and partitions on separate machines were [last tried on 0.6.0](#a-separate-client-on-twelve-machines).

## Seed 8 starves the checker

On three cores of a busy machine, seed 8 broke `everything_finishes` twice, and `readable_with_one_down` the first time. It has 15 nodes, and cuts their power.
The leader served again 15 s after the power was back, yet nearly every request timed out for another 35 to 50 s.

The checker itself was stuck. Its probes, which have a thread of their own, started 17 requests in 10 s instead of 200. Each timeout closes a connection, and so costs a new handshake,
and with asyncio's own loop the two threads hand the interpreter over at every socket call.

| The checker | Seed 8, one run each |
|---|---|
| As it was, with no compiled bytecode | Stuck. 387 s, and 925 core-seconds |
| With bytecode, and references forked from a process that has imported the command | Stuck. 404 s, and 1,026 core-seconds, beside other tests |
| **Also on uvloop (kept)** | Every scan finished, and the slowest read took 1.7 s where it had taken 5.4 and 4.3 |

No limit, rate or seed was changed. The third run then failed by a mistake in the forking: two threads read one exit status, and the second took it for 255. They now take turns.

## Just before 0.9.0

These ran one at a time, on three to five cores of a busy machine, between 7759aaea and fd890641.

| Run | Result | Seconds; core-seconds |
|---|---|---|
| `campaign`, seed 8 | Every promise was kept | 292; 750 |
| `campaign`, seeds 9 and 10 | Every promise was kept | 238; 710 for both |
| `series`, seed 8 | Every promise was kept | 90; 190 |
| `lost_rack,two_disks,join,leave`, seed 8 | Every promise was kept | 311; 760 |
| Those and `mixed_versions`, seed 8 | **The run failed** after its sixth step, and was not repeated. The checker ran the earlier release's `ready` on a finalised cluster, which rightly refused it. It now runs the later one | 801; 2,150 |
| `mixed_versions,join`, seed 30, with that fix. The seed was chosen for a short upgrade with a join after it | Every promise was kept | 571; 1,500 |

## A hundred seeds for 0.9.0

Seeds 0 to 27 ran on 0cba8444, four at once on twelve full cores. The others ran on ddb0d21f and the few commits after it, eight to ten at once on a full machine.
They were `campaign` 0 to 87, `lost_rack,two_disks,join,leave` 100 to 104, `mixed_versions` 110, and `series` 120 to 125.

**87 kept every promise at the first try, and 13 did not.** None showed lost data or a wrong byte, but those that ran out of time left some data unread.

| Seeds | Cause | Now |
|---|---|---|
| 3 | A ledger member that had been voted out could not read its own files. With one other disk emptied, the ledger stopped for good | Fixed, and the seed passed |
| 15, 20, 21, 42, 48, 49, 50 | The checker waited for parts of a scan with one flat and no centre. Such scans had just been moved to the exact pass, which has none | They get two flats, and all have since passed. So no wide scan with one flat and no centre meets faults |
| 48, once it got further | [A write met its scan's erasure](bugs/upkeep/write-meets-erase.md), and the store blamed its disk for a minute | Fixed, and the seed passed |
| 1, 101, 104 | Stores were emptied, and a few frames of a deleted scan were then kept in doubt, which breaks `no_orphans` | **Open.** A looser rule for erasing could take the last copy of a real scan |
| 2, 33 | After a loss of power most of the checker's calls timed out, so it did not finish in 60 s. Its own timers fired 0.6 to 0.8 s late | [It was the checker](bugs/checks/timeouts-after-a-loss-of-power.md) |

The first guess for seed 15 was that its scan had stalled before capped workers could make parts. Feeding the stalled scan was read twice and found sound, and the seed failed again.
The histories had the answer: every scan that hung had one flat.

`overload --scarce stores` ran out of time on 0cba8444, with most of the machine idle. So a busy machine is not its only trouble.

## Misplaced copies, and the open seeds

These ran one at a time, on three cores of a busy machine, on several commits between 0.9.0 and f25b26c3.

| Run | Outcome |
|---|---|
| `campaign`, seed 1 | It passed twice. Once it ran out of time while other tests shared its cores. Once, on other cores, it [kept a deleted scan](bugs/upkeep/deleted-archived-scan-stays-on-an-old-disk.md). Only the last pass had that fix |
| `campaign`, seed 15, with its wide scans of one flat again | Passed |
| `lost_rack,two_disks,join,leave`, seeds 101 and 104 | Each passed twice |
| `silent_rack,shared_machine,moved_store,cancelled_series`, seeds 1 to 3 | Passed |
| `series`, seed 1, and seed 2 with `flip,partition,one_way,pair,power` | Passed, with the disks audited and stalls judged |

Each of the four new kinds also ran once against 0.9.0. `silent_rack` made it lose four frames. The other three did not show the bugs that they were written for, so a pass of theirs proves less than those bugs' own tests.
