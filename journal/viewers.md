# Serving any part of a volume

## The problem

A slice is stored whole, and decodes only whole. So a vertical cut of a Kestrel volume meant fetching all 2,048 slices, which takes 80 s at 1 Gbit/s, and no viewer could open a volume before its export.

Decoding takes 12 to 20 ms a slice, so the first look at a whole volume costs 25 to 40 core-seconds wherever it is done. After that the floor is the viewer's link: 0.04 s for a window of 1,024 squared, and 0.57 s for a block of 256 cubed.

## What to keep

`python -m experiments.bricks` times three designs on one layer of 48 slices of 2048 x 2048, in ms of one core. This is one run on a busy machine.

| | On demand | Bricks | **Planes** |
|---|---|---|---|
| Bytes kept for a voxel | 0 | 2.8 | 2.0 |
| The first chunk | 930 | 4,600 | 1,300 |
| Another | 920 | 0.1 | 1.1 |
| A window in one slice | 18 | 88 | 1.8 |
| This layer's share of a vertical window | 860, 870 | 4.2, 4.4 | 0.4, 3.5 |

On demand, each vertical window costs 19 core-seconds, so 16 viewers would need 150 cores to get theirs in 2 s. By Zarr, that is paid again for each of a window's 22 columns of chunks, unless a layer is kept.

Bricks are ready Zarr chunks, so they serve those for nothing. But they take over three times as long to make, which the first look pays. They also need all 48 slices on one store, so most of the volume would cross the network first.

Bricks are a layout for disks. In memory any window of a plain array is cheap, so a *plane* is just a slice's whole steps, in 16 bits. Packing checks that they give the very same floats back, and keeps 32 bits otherwise.
Planes stay at the store that holds the slice, and only the windows travel. Beside each is a *sketch* of its 8 x 8 sums, for the coarse levels.

A cache on disk was not built. It would take scans' room and compete with their syncs.

**Losing it.** Planes are in anonymous memory marked `MADV_FREE`, so the kernel drops their pages instead of swapping or killing anything. A dropped page reads as zeros. No value in a plane is zero, so each read notices, and the slice is decoded again.

## Where the work runs

Threads in the store were ruled out without a trial. At a low priority, a starved thread that holds the interpreter's lock would stop the store's loop. At the usual one, 30 core-seconds of decoding would compete with a scan.
So a niced process does all but the TLS, and the store relays. It is forked by a sleeping parent, since starting a new interpreter would add about a second to the first look.

A link must outlast any one store, so it names a coordinator, and each chunk is redirected. A standby does that alone, from a guide that is at most a second old.
Stores ask the leader about a volume under three times a second, and a complete one needs no ledger write for that.
Asking the ledger whether the scan is deleted for each chunk, as for slices, would have cost it thousands of calls a second. So a deletion waits out the stores' lease instead.

## The chunks' size

This was derived, not tried. A cut uses one plane of each chunk that it fetches.

| Side | Chunks for a window of 1,024 | MB before packing | At 1 Gbit/s | Requests a second, for 16 full links |
|---|---|---|---|---|
| 32 | 1,090 | 143 | 1.2 s | 14,300 |
| **48** | 500 | 220 | 1.9 s | 4,300 |
| 64 | 290 | 303 | 2.6 s | 1,800 |

Levels leave out an odd last voxel. Then the mean of 2 x 2 x 2 of the level before is also the mean of the whole block, so a chunk is just a binned region, and one piece of code serves both.

## Wrong guesses

- Each slice first went to whichever of its holders came next in a ring of all stores, from a start that moved with the layer. That is even only while slices are scattered. With a scan on one pair of four stores, the first gets up to three quarters of the rows.
  The holders now take turns.
- The viewing process shared its channel with its parent, and its event loop made that non-blocking for both. So after one crash the parent ended too. A test that kills the process found it.
- Neuroglancer first asks for the bare address, and gave up at a 401 where it expected a 404.
