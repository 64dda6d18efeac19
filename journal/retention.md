# Archiving, draining and shares

*Later:* the archive got [a second copy](losses.md#a-second-copy-or-parity), and more scans may [pass others in the queue](admission.md#the-order).

A day is 9 TB before second copies, and 14 groups share the stores. These choices were made on paper.

## What the archive holds

| Option | For | Against |
|---|---|---|
| HDF5 for frames and slices | Any program reads it | One writer a file, so 60 GB pass through one machine. Serving the same bytes needs a second read path |
| **The stores' own blobs (kept)** | Every store writes its part at once. Reading is the stores' own code on another folder, so slices, frames and re-runs all work, checksums included | Other programs need `export` |

A record with no holders means "in the archive", and any store of the tier serves it. Workers with old holders still get
their bands, from the fallback.

The writer does not verify its own work. It would read its page cache, and an unmounted mount point would pass, on the
store's own root disk. A store on another machine reads each blob back.

Archiving runs inside a scan's audit turn, a round at a time. In a loop of its own it could have written into the archive
after a deletion had cleared it.

## Draining

A store that is being drained is told to writers as one that is down, which they already try last. Repair already moved slices off
the stores beside the workers, and now moves anything off a draining store. So no writer changed. Whether it is
empty is asked of its disk, and not worked out from records, whose holders are only hints.

## Shares

Scans accepted earlier go first, which is a promise. So fairness can only act at admission.

| Rule | Why not |
|---|---|
| Always hold a group to half of the cluster | One group's Kestrel scans, 35 s apart, would be refused on an idle cluster |
| Hold it to half only once another group was refused | A queue of files with deadlines of a day would by then be a day long |
| Let scans with long deadlines always give way | It breaks the order that users were promised |

The kept rule is the second, with a cap of a minute on any group's queue in a cluster that has other users. `submit` waits
out the refusal, and a minute of queue keeps the workers busy, so nothing is lost by it. The first scan of a group that finds
the cluster full is still refused once.

We exempted a group's only scan, which was a wrong guess. The outside check sent one scan worth 1,000 s of computing with a
deadline of a day, and every other group was refused until it ended. Refusing long scans would have made them impossible. Such
a scan is now put behind another group's, but only in place of a refusal or a long wait, and only while it still meets its deadline.

## Small frames in a folder

Each blob is a file in each of two trees, and each was written and synced before the next began. Bundles, as on S3, would cure that, but would change the stored format.

| For 1,000 files of 10 kB on a busy virtual disk, one run each | Seconds | Core-seconds |
|---|---|---|
| One by one | 6.2 to 6.6 | 1.5 |
| On 8 threads; on 32 | 3.1; 3.2 | 1.6; 2.0 |
| **Write 128 and start their writeback, and then sync and rename each (kept)** | 1.0 | 0.3 |
| The same, with the syncs on 16 threads | 0.9 | 0.4 |

One `syncfs` was not tried. It would wait for other programs' data on a shared file system. A request's groups double from one file, so that a slow file system still ends it in time.

A whole scan gained far less. `benchmarks.archive --archive-dir FOLDER --shape "--rows 8 --columns 128 --angles 5000 --fps 1000"` went from 35 s to 22, and the stores from 31 core-seconds to 17, in one run each on two busy cores.
Each copy is also read back from the medium, one at a time, which took 1.5 ms a file there. That would be next.
