# A store whose cost follows bytes

## Problem

A shift sends up to 5,000 frames a second to three stores, and 0.4.0 fell behind for good: its stores used 450
core-seconds, and acknowledgements took 140 s at p99. Every frame had two files of its own, each synced and renamed, and
its own ledger transaction. A frame over 64 KB also had its own request to a peer.

All figures are from a 32-core machine that other work kept at a load of 45 to 120. Times are therefore poor and vary, and
CPU time is high too. `python -m benchmarks.ingest` makes the runs.

## The layout

`python -m experiments.store_layouts`, parcels of 32 blobs of 6 kB on ext4, microseconds a blob in three runs:

| Option | Time | CPU | Kept? |
|---|---|---|---|
| A file for each blob | 834 to 2,417 | 134 to 180 | No |
| One file, and a symbolic link for each blob that says where it lies | 217 to 239 | 55 to 109 | No. The folder would be the index, which is simple, but each blob still costs an inode and a system call |
| One file, and an index with a line for each blob | 70 to 237 | 18 to 34 | **Yes** |

Headers between the blobs would save the second sync, and were not built. Listing a scan would then read all its data, and
after a power loss a header could stand for bytes that never reached the disk. An audit might drop a good copy on the
word of such a listing. With an index, a line is written only after its bytes are synced. [Later packs](self-describing-packs.md) have both.

A drop must work on a full disk, so there are no tombstones and no compaction. The line is blanked in place and synced, and
only then is a hole punched. In the other order, a power loss would bring back a line that names zeros. A hole waits for
the blob's readers. Like etcd and SQLite, the index relies on a disk not harming a sector's old bytes when it rewrites them.

Files of format 1 are read where they are, so there is no migration. The same rule lets an operator put a file back. At first
the pack went before such a file, which would have hidden it behind the damaged copy that it was meant to replace.

## Parcels

A store gathers frames under 512 KB for 2 ms for each frame of its last round, and at most 40 ms. A sender that waits for
each answer hardly notices, and a busy store makes 25 rounds a second. Among several scans, one with fewer than eight frames waits
for up to 0.1 s. For ten scans of 150 frames a second, that took a frame's cost from 1,030 to 1,150 µs down to 720 to 770.

A parcel's records go in one transaction. If any
slot is taken, the store reads them all and tries again without those.

## A frame's way in

| Step | 0.4.0 | Now |
|---|---|---|
| Receiving: copies | Kernel to loop, to `bytes`, to the parser's piece, and one join of all pieces | The same four, but the last goes into one buffer while the piece is in the cache |
| Receiving: allocations | All pieces are held until the join | One buffer from the kept heap, and one piece at a time |
| Receiving: timers | Two for each body, and one for each piece | None for a body that came with its headers |
| Settings | Read and decoded by each of a scan's first frames | Once for all of them |
| Digest | One hash, on the event loop | One hash, in the packer's thread |
| Packing 8 MB | 256 calls of Blosc, 512 hashes and a join | One native call, straight into the blob |
| Thread hops | One to pack, over 64 KB; one on each disk | One to pack, over 256 KB; one on each disk for a whole parcel |
| Second copy | One request for a frame over 64 KB, beside the first write | One request a parcel, beside the first write, with the same packed bytes |
| The peer's check | A hash for each 8 rows, called from Python | One native call |
| System calls on each disk | For each blob: `access`, `open`, `write`, `fsync`, `close`, `rename`. For each parcel: three to sync the folder | None for a blob. For each parcel: two each of `stat`, `open`, `statvfs`, `pwritev`, `fdatasync`, `fstat` and `close` |
| Ledger | A transaction with two reads for each frame | One without reads for each parcel |
| Reports to the leader | Up to 200 a second, each with two `statvfs` on the event loop | Up to 50, with none |
| Scrubbing | A thread hop for each blob | One for each 2 MB, or 20 small blobs |

A slice takes the same way, without the digest, the packing and the ledger.

## Results

The stores' CPU time includes serving the workers. The new packing is part of the gain.

| Run | 0.4.0 | Now |
|---|---|---|
| 5,000 frames of 10 kB a second, 20 workers | 2,256 a second, p99 5.0 s, 879 µs a frame (in memory) | All 5,000, p99 0.37 and 0.57 s, 560 and 436 µs (on a disk). With 4 workers, p99 was 0.18 to 0.68 s |
| Five scans that offer 16,100 such frames a second, 4 workers, in memory | Not run | 9,659 a second, 276 µs a frame |
| `benchmarks.shift --scarce stores --seconds 25`, seed 0 | Not run | Stores use 48 to 54 core-seconds. Acknowledgements still take 3.6 to 4.0 s at p99, and the worst tail is 4.9 to 9.9 s |
| 25 frames of 8 MB a second, in memory | 50 ms a frame, p99 0.62 s | 30 to 38 ms, p99 0.07 to 0.22 s |

## Wrong guesses, and what was not built

The HTTP server was expected to be the main cost. An earlier form of `experiments.store_fronts` showed otherwise, until [packs had made the rest cheaper](store-front.md):

| Server | 10 kB | 8 MB |
|---|---|---|
| aiohttp, joining the pieces | 52 to 64 µs | 4.5 to 4.6 ms |
| aiohttp, into one buffer | 57 to 62 µs | 4.0 to 4.4 ms |
| A bare socket that receives into a reused buffer | 20 to 21 µs | 2.2 ms |

A server of our own would save about a tenth of a frame's cost, and would need its own HTTP parser and token check. It
was left as an experiment. One buffer made no difference to a store's CPU time in three pairs of runs, but it lowered the median
acknowledgement of 8 MB frames from 30 to 40 ms to 24 to 30, so it stayed. The second copy cannot leave while the frame is
still arriving, because its checksums are seeded with the digest of the whole frame.

A parcel costs about 2.5 ms, spread evenly over the request, the two appends and the transaction. At 400 frames a second
over four scans nearly every frame is its own parcel, and each store then used over a third of a core. A standing connection
between peers might save a fifth of that. It was not built, since the cost falls by itself as the rate rises.
