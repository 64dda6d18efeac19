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

## On a cluster

`benchmarks.viewers` ran twice at full size, as [the figures of 0.9.0](earlier-figures.md#viewers-with-090) describe. The hosts differed, and the first was noisy. Four things changed in between: holders take turns, a coarse look takes no new memory,
stores had 16 threads in place of 8, and the viewers' own processes were niced. So none of these has a gain of its own.

| Seconds | Target | First run | Second | On demand, keeping one layer |
|---|---|---|---|---|
| Three cuts of 256 by Zarr, just final; cold | 3 | 13.5; 9.6, 11.1 | 8.1; 7.3, 7.6 | |
| Three of 512, cold | | 12.9, 13.2 | 11.5, 8.9 | |
| The first vertical cut | 5 | 9.4, 8.4 | 6.2, 5.8 | |
| A window by `region` | 1 | 0.06 to 0.14 | 0.05 to 0.11 | 0.2, 2.2, 2.7 |
| By Zarr | 2.5 | 1.4 to 1.9 | 1.1 to 1.7 | 2.2, 6.7, 7.1 |
| A block by `region`; by Zarr | 1; 2.5 | 0.7; 1.1 | 0.6; 1.0 | 1.5; 2.2 |
| A window for 16 viewers, p99 | 2; 5 | | 1.1; 17 | |
| What they add to a tail | 0.5 | 1.9, 0.6 | 0.0, 0.2 | |

## The first look

A first look costs one decoding of every slice, which is 80 to 90 core-seconds with AVX2. These ways round that were weighed, and not built:

| Option | Why not |
|---|---|
| A sketch stored with each slice | Exact sums take 130 kB a slice, and are known only after the last frame. That adds 0.27 s of the link to every scan's tail, whether or not anyone looks |
| Inverting only the low frequencies | A block's mean has some of every frequency, and the circle and the rounding apply to pixels. The levels would not be the means that they claim to be |

So the work around each decoding was cut. These are ms for one slice, on one core of a busy machine with AVX-512:

| | Before | After | How |
|---|---|---|---|
| Its plane, in a first look | 7.7, or up to 36 in new pages | 0 | The window is cut from the decoded image, and planes are made afterwards |
| Its sketch | 3.9 | 3.0 | From the image, eight lines at once |
| Waking the ten chunks that wait for it | Most of the time that the interpreter's lock was held | | They share the slices out, and each then cuts all its sketches in one native call |

The first coarse chunk also sets every store to sketching the whole volume, behind whatever a viewer waits for. Before, the cores idled while each cut travelled.

## A home for each layer

Workers choose a pair of stores for every eight rows. So nearly every chunk needed pieces from two other stores, each through four HTTP hops.

| Option | Verdict |
|---|---|
| Workers keep a layer on one pair | Not built. They pass over crowded stores to keep the tail short, which matters more |
| Ask the fewest stores that cover the layer | Not built. It would leave about one piece with four stores, and three or more with many |
| **Each layer has a home, which fetches the packed slices that it lacks and keeps their planes** | Chosen. Until it has them, or if it has no room, it asks for pieces as before |

On three busy cores, the stores and their viewing processes took 3.8 to 5.5 ms for a chunk before, and 2.5 after. Cutting a chunk's 48 planes in one native call came with it.

## Planes against bricks, on a cluster

`experiments/bricks/cache.py` puts a cache of bricks in the stores. Each column is one run, with four stores of eight threads on 32 cores without AVX-512. The last two had the same host and data.
The engine's decoder also became quicker after the first.

| Seconds | Target | No planes in a first look | With shared sketching and homes | Bricks |
|---|---|---|---|---|
| Three cuts of 256 by Zarr, just final; cold | 3 | 6.0; 6.0 | 4.5; 4.3 | 4.4 |
| The first vertical cut | 5 | 4.7 | 3.9 | 13.4 |
| A window by `region` | 1 | 0.06 to 0.08 | 0.08 to 0.12 | 0.10 to 0.19 |
| By Zarr | 2.5 | 1.8 to 2.8 | 1.8 to 2.2 | 1.2 to 1.8 |
| A block by `region`; by Zarr | 1; 2.5 | 0.6; 0.9 | 0.8; 1.3 | 0.7; 0.9 |
| A window for 16 viewers, p99 | 2; 5 | 0.7; 9.3 | 0.6; 8.7 | Not run |
| A block for them | 2; 5 | 2.0; 7.0 | 2.5; 6.0 | |
| What they add to a tail | 0.5 | 0.35 | 0.27 | |

Bricks serve a warm Zarr window a fifth sooner, but the first vertical cut takes over three times as long. So planes stay.

## With eight stores

Each had eight threads, on another such host. The second run reopened the first one's data.

| Seconds | Target | First run | Second |
|---|---|---|---|
| Three cuts of 256 by Zarr, just final; cold | 3 | 5.8; 7.2 | 4.0, 4.0 |
| The first vertical cut | 5 | 4.3 | 3.6, 3.9 |
| A window by `region` | 1 | 0.08 to 0.12 | 0.06 to 0.16 |
| By Zarr | 2.5 | 2.5, 3.4, 2.7 | 2.4, 3.6, 1.9, 1.6, 0.9, 1.7 |
| A window for 16 viewers, p99 | 2; 5 | 0.4; 5.5 | |
| A block for them | 2; 5 | 1.4; 4.0 | |
| What they add to a tail | 0.5 | 0.03 | |

## A cheaper first look, and a lighter store

A profile of a first coarse look had no hot spot. By count, a slice in sectors moved about 130 MB through memory, and 48 of those were its pixels: written once, and read for the digest and for the sketch.

| Change | Its own gain, on two cores of a busy machine |
|---|---|
| The decoder adds up blocks of 8 x 8 in place of writing pixels. Such a sketch rests on the blob's checksums, and not on the digest | 30, 31 and 39 ms a slice with AVX2 became 24, 34 and 29 |
| The viewing process's heap is in huge pages | 36, 33 and 29 ms became 32, 27 and 25, as tried with glibc's tunable |
| A store lets viewers' requests through one at a time. Four in each turn of its loop could make that late, which its gate takes for a lack of CPU | Not measured alone |
| Chunks come from the viewing process on *trays* of shared memory, and not by HTTP | Not measured alone |

With the last two, a lone viewer's chunk cost the store 2.5, 2.3 and 1.7 ms, against 2.4, 2.3 and 1.5 before. So a lone viewer gains nothing, and any gain is a crowd's.

All four were run once at full size, with four stores on another host, on a reopened volume. The run that should have set trays against HTTP ran out of time while its host was short of CPU.

| Seconds | Target | Before | After |
|---|---|---|---|
| Three cuts of 256 by Zarr, cold; their core-seconds | 3 | 4.3; 90 | 4.0; 66 |
| The first vertical cut | 5 | 3.9 | 3.8 |
| A window by Zarr | 2.5 | 1.8 to 2.2 | 1.4 to 1.8 |
| A Zarr window for 16 viewers: median; p99 | 5 at p99 | 6.6; 8.7 | 3.5; 8.5 |
| A block for them at p99, by `region`; by Zarr | 2; 5 | 2.5; 6.0 | 2.2; 5.3 |
| What they add to a tail | 0.5 | 0.27 | 0.00 |

The benchmark's order changed too. Its warm windows used to follow a lost cache and a look by `region`, so the homes were still fetching their slices. They now follow a coarse Zarr look.

## Left to do

- **The coarse cuts miss their target.** They took 1.4, 2.4 and 0.2 s. Their CPU would now fit, but each viewing process used only 4.4 of its 8 threads' cores, and its loop 0.2.
  The time has stayed near 4 s with a quarter less work, and with twice the stores. A decoding holds the interpreter's lock for only 0.6 ms, sleeps 5 to 20 times, and takes under 50 page faults.
  What is left is slow waking, or a limit of the whole machine, such as on reading 3.4 GB/s from files in memory. Decoding in 32 bare processes would tell which.
- **So does the p99 of 16 viewers.** No loop was over 0.6 of a core. With 38 windows, that p99 is nearly the longest, and two viewers open a cold volume. The benchmark now gives the longest for each volume, but has not been run so.
- Whether trays are worth their code has not been shown. If a crowd does as well without them, delete them.
- A Zarr window is slower while homes still fetch, the more so with many stores. Eight stores were not run again.
- Nothing is decoded before the first look. So a volume that nobody has opened is still cold a minute after it is final. Sketching slices as they are published was weighed, and dropped, since it would lengthen the tail where stores share the workers' cores.

## Wrong guesses

- Homes halved the CPU for a chunk, and were expected to double what 16 viewers get. They changed that by under a tenth.
- The first look was taken to be bound by memory traffic. A third less of that left its time nearly as it was.
- Sixteen threads a store were expected to fill the idle cores. The coarse cuts then took 6.5 to 6.7 s in place of 6.0.
- Each slice first went to whichever of its holders came next in a ring of all stores, from a start that moved with the layer. That is even only while slices are scattered. With a scan on one pair of four stores, the first gets up to three quarters of the rows.
  The holders now take turns.
- The viewing process shared its channel with its parent, and its event loop made that non-blocking for both. So after one crash the parent ended too. A test that kills the process found it.
- Neuroglancer first asks for the bare address, and gave up at a 401 where it expected a 404.
