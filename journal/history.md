# A long history

## The problem

In 0.4.0 an ended Kestrel scan left 160 kB in the ledger: 133 kB of records and 27 kB of angles. Ten years are 550,000
scans, or 88 GB against a quota of 8. Every leader also read every header and every stalled scan. With 1,000 abandoned
scans it took up to 721 MB, and a takeover 3.8 to 5.6 s. Admission, lists and metrics each walked over all headers.

## Where the records go

| Option | For | Against |
|---|---|---|
| Compress them harder | No new path | The digests alone are 81 kB of noise |
| Fold straight into a blob | One step | Dropping a copy needs the new holders to be durable first. Full stores could then neither tidy nor archive, which is what frees them |
| **Fold in the ledger as before, and move the values out afterwards (kept)** | Audits, archiving and format 2 keep their logic. The migration is the ordinary path. A failure only leaves the values where they were | 160 kB pass through the ledger once more after each repair |

These were weighed on paper. The result is 626 bytes a scan in keys and values, and 940 in etcd's file.

The blob is simply the scan's ledger values, so one function loads a scan from either place. Folding again brings them
back. That is how a manifest is repaired, and how a re-run pins its source: a takeover never waits for a store or the archive.

A manifest on the stores has a random salt. Without it, two leaders would write the same name for the same values, and
an audit that had listed the first as an orphan could drop the second. Nothing is dropped from the archive, so there the
name is stable and a re-run leaves no litter. It is written only beside a `scan.json`, or a bare mount point would take it.

**The price:** when both holders of a manifest are gone, the whole scan is unreadable, where 0.4.0 lost only the blobs
that those two shared. The expected share of lost data is the same, but it falls on fewer scans. Its other copies are left alone.
*Later:* they [can be read](erasing.md#a-manifest-that-is-gone).

## What a leader reads

| Option | At 550,000 scans |
|---|---|
| All headers, as before | A sweep that paged through them took 119 s |
| One index in order of age | Not built. etcd 3.4 walks over a whole range whatever the limit, so each page would cost all 550,000 keys |
| **Indexes in pages of 900, with each group's counts (kept)** | A takeover in 2.2 s, as with 20,000. Any page of the list in 0.05 s, since `skip` passes over pages by their counts |

The cache needs no invalidation. Each queued write holds a reference to its scan, and the catalog knows scans only
weakly. So a scan that is not in memory has no write waiting, and the ledger is right about it.

A stalled scan is left in the ledger too. A store's report of a frame loads it, and a slow round counts the records of
each, for reports that were lost. Its records can be 300 kB, so a group may have 1,000.

## Wrong guesses

- I took one list to be enough. A sweep then read ten years of archived headers, and `slicefarm ready` would have waited
  119 s for it. With a list of the scans on the stores, and audits only of those that changed, it is 11 s.
- A search by name read every page each time, for 16 s. The leader now keeps the pages as plain text, and only the first search is slow.
- I blamed the coordinators' growth over a day on the cache of scans. With the cache at 48 scans, the leader still gained
  3 MB a minute, and the standby, which holds no scan, 2 at first. Garbage was collected only every 100,000 objects, and a closed TLS
  connection is a few objects with 256 kB buffers. Collecting by the clock left the standby level, and the leader at 1.2 MB a minute.
- The day's ledger disks grew too, by 64 MB every four minutes. That was etcd's ring of five log files filling, not the data.
- The rest of the leader's growth was no leak: its heap in use stayed at 31 to 35 MB. glibc kept what bursts had freed, and
  `malloc_trim` ended it. Stores keep freed memory on purpose, so bursts on an overloaded machine still raise theirs, from 122 to 147 MB.
- etcd compacted every minute, and took three to reach its full size of about 115 MB. At 15 s it took 90 at the same load. The price is a
  shorter stretch in which the check of a disk sees every change.

## Why a long day kept growing

Each node of a `checker day` logged its heap and its objects every minute or so. The machine was overloaded twofold or more, and each variant ran once.
There is no leak. Over 27 minutes a store of 0.5.0 kept about 50 MB of heap in use, while its resident memory rose. So did the standby, at 29 MB.

uvloop gives each TLS connection a buffer of 256 kB, of which little is touched. A buffer that is cut from pages which were used before is resident for its whole
life, and trimming cannot return it. With 60 connections that came and went beside other allocations, a bare loop grew by just those 15 MB and then stayed level.

| Variant | Anonymous memory, MB |
|---|---|
| 0.5.0: stores never trim, and coordinators at each collection, a minute or more apart | A store: 89 at minute 2, and 114 at minute 27. The standby: 59, and 70 after about 14 |
| Buffers of their own mappings, by a fixed `M_MMAP_THRESHOLD` | The bare loop reached the same size, only later, since glibc uses free heap first |
| Trimming every second, while the process uses under half a core | A store: 76 to 85 for 41 minutes. The standby: 65 to 74 until the overload brought more connections, and then 90. The leader: 63 to 94 |
| **Trimming every second, within 10 MB a second of page faults (kept)** | Not measured to the end |

The third would also trim a store under a Kestrel scan, whose large buffers are kept on purpose. The fourth bounds that cost whatever the load.
The ledger's own process was level, so its growth is etcd's.

The 42 periods then ran on six cores of a machine whose load went between 25 and 65, and failed. It broke only `level_tails` and `level_usage`. The memory of stores and workers stayed within its limits, but the open files of the leader and of one store did not.
The median tail went between 0.37 and 2.65 s before the restart, against a limit of 2.0. The ledgers reached 208 to 213 MB, against about 200, in periods with slow tails, and fell again in between.
The leader went from 106 to 114 MB in 31 periods, and then to 128 in ten more, against 126.5. Its heap then spanned 90 MB, of which 37 were resident.
Those ten periods were slow too, but whether that is the cause is not known.

Before that run, the checker could not read a long day back. It read 430 scans at once, and spent its time on its own TLS handshakes. It now reads 64.

## A takeover with millions of angles

With 199 waiting scans of 30,000 angles, a published slice could not be read for 15 s after the leader was killed, and the lead changed hands up to three times.
I blamed the loading, which took 20 ms a scan, mostly for two dictionaries of its frames. A byte for each frame made that 2.3 ms, and the outage was still 10.7 to 15 s.
The rest was 54 MB of settings, read all at once through etcd, with the beats timing out behind them. Settings never change, so a standby now reads them ahead.
The outage was then 3.3 and 3.4 s, on a machine that was overloaded threefold. A coordinator that has just started still has to read them, eight at a time.
