# Many tiny slices and frames

A scan of 37 x 3,001 x 33 had a tail of 5 s, in RAM as on disk. Each 4 KB slice cost two requests, four syncs and a ranking
of every row that was left. The commit rule had to stay: two copies safe from a power loss before any record.
Parcels have stayed. The file for each blob has since given way to [packs](packs.md).

## Syncing 64 small blobs

Microseconds a blob on ext4, three runs at a load of 34:

| Option | Cost | Kept? |
|---|---|---|
| Each alone: write, sync, rename, sync the folder | 571 to 679 | For large blobs |
| Write all, sync each, rename all, sync the folder once | 266 to 309 | No |
| The same, starting each file's writeback before the first sync | 114 to 181 | **Yes** |
| One file with a hard link for each blob | 31 to 36 | No: a second format on disk, and no space freed until the last link goes |

A *parcel* is such a group in one request: its blobs end to end, since each one's index says where it ends. A single blob
is a parcel of one, so there is one path, and files are as they were. A store answers only when every file and the folder
are synced, and one failure refuses the whole parcel.

## Who fills a parcel

A worker adds a slice's nearest neighbours, up to 512 KB or 64 slices. One that a reader waits for takes only other
awaited ones. Frames come one a request, so a store groups those of up to 64 KB that arrive while its last group is being
written, for at most 20 ms. Each frame still gets its own record.

| 1,801 frames of 2 KB, on disk, at a load of 55 | Alone | In parcels |
|---|---|---|
| 64 under way | 2.1 to 2.5 s, and 4.7 to 5.7 core-seconds in stores | 1.2 to 1.5 s, and 2.1 to 2.4 |
| 8 under way | 3.1 to 4.5 s | 3.1 to 5.0 s |

## What did not help much

Reading the 3,001 slices back was thought to be held up by three trips to a thread in the store. One trip saved a fifth of
the stores' CPU and only 7% of the time: the reader's own two requests a slice are the limit. That needs a request for
many slices, which [came later](packed-reading.md).

## Before and after

`python -m benchmarks.interfaces --repeats 1 --shapes tall "one row"` ran in turn with commit 59bf8d9, on a quiet machine's
disk. These are seconds, from the lowest to the highest of three runs.

| | 59bf8d9 | With parcels |
|---|---|---|
| Tall: the client's tail | 5.0 to 5.5 | 1.6 to 2.1 |
| Tall: `submit` | 7.3 to 7.7 | 3.0 to 3.7 |
| Tall: reading every slice | 3.7 to 4.5 | 4.4 to 4.8, now with the comparison |
| One row: `submit` | 4.2 to 4.4 | 2.5 to 3.2 |
| One row: sending from eight threads | 4.3 to 4.9 | 4.1 to 5.2 |

Eight threads leave few frames waiting, whereas `submit` keeps 64 under way.
