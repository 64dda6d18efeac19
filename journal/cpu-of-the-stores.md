# What is left of the stores' CPU

## The problem

On one server, the stores took 240 to 270 core-seconds for the Kestrel scan, and the aim is 130. **No change here halves that.** The whole scan was not run again, and all figures are from four busy cores with AVX-512.

## The roofline

Packed frames are 17 GB, and pass through TLS at the stores four times: in, out to the second store, in there, and out as bands. Slices pass three times. Both are written twice.

`benchmarks.data_path --fps 15 --band 512`, with its data in memory, took 3.7 core-seconds a GB at the stores. `perf` splits that as follows, scaled to the scan's 25.2 GB.

| For the frames | Share | Core-seconds, derived |
|---|---|---|
| Sockets | 14% | 13 |
| Copies, probably most of them in and out of OpenSSL | 13% | 12 |
| The cipher and TLS | 10% | 9 |
| Writing to memory. A disk takes [half of that](direct-writes.md) | 17% | 16 |
| Checksums, unpacking and the digest | 8% | 7 |
| **The floor with standard TLS** | | **57** |
| Python and its event loop | 25% | 23 |
| Page faults, and the rest of the kernel | 13% | 13 |

So a GB costs 0.5 s each time it passes through TLS, and 0.46 s to write. Slices add a derived 15 core-seconds when they follow the noise, and 30 at 1e-4. The floor is then 72 or 87, and with today's other costs for frames 108 or 123.
The 240 were on a processor without AVX-512, whose cores were all taken and whose workers lagged. How much each of those adds is not known.

## Measured

These took turns. The scan is ordinary, with 1,000 angles of 128 x 2048 on three stores, so requests weigh far more in it than in the Kestrel scan.

| | 00e9ef5e | Now, at 1e-4 | Now, by the noise |
|---|---|---|---|
| Returned, MB | 915 | 915 | 455 |
| Stores' core-seconds | 12.5, 15.7, 14.6 | 16.4, 18.7, 18.2 | 14.7, 15.0, 13.9 |

**At equal bytes the stores take a quarter more than they did**, and the rounding only wins that back. Over half of that is the receipts' second copy, which adds a request and a sync to each commit.
A frame that comes alone costs the stores about 7 ms whatever its size. Python's profile of that is flat: no function of ours but the socket's call has over 3%.

## The receipts, timed apart

`benchmarks.data_path --rows 256 --fps 60 --fetchers 0 --stores 4` commits each frame alone. Its variants ran once, side by side, so that they shared an overloaded machine's noise.

| Left out | Stores' ms a frame | Median acknowledgement, ms |
|---|---|---|
| Nothing | 12.9 | 35 |
| The mark's sync | 13.1 | 35 |
| The second receipt | 11.2 | 31 |
| Both receipts and the mark | 10.1 | 26 |

So the second receipt is 1.8 ms a commit. For the Kestrel scan that is at most 5 core-seconds, and less on a busy store, where frames share commits. It stays, since a rebuild needs it.

## Where the rest goes

Two stores took frames of 8 MB at 45 a second, which is about each store's rate in the Kestrel scan, and served all their bands. They had AVX-512, and shared their cores with other work. That cost 3.8 core-seconds a GB, or 96 for the scan's frames.

| By `perf` | Share | Could be saved |
|---|---|---|
| Writing to memory, two thirds of it for fresh pages | 19% | Most, on a disk with direct writes. The benchmark has its data in memory |
| Sockets | 16% | None |
| The rest of the kernel: wake-ups and faults | 8% | Some, with fewer threads |
| Copies in and out of OpenSSL | 12% | A derived 3%. The first and last of them wait for memory, and `Binding` has no way to make a `BIO` that would spare the others |
| The cipher and TLS | 12% | None |
| Checksums, unpacking and the digest | 10% | About half of the checksums' 5%, if each piece were checked while it is still in the cache |
| Python and its loop | 20% | Some. A frame of 1 MB makes about 3,400 calls, and no function of ours has 2% of their time |

Slices add about 4 to 6 core-seconds a GB, or 24 to 36 for the scan. On 32 full cores without AVX-512, a quarter scan took the stores 50 to 52 core-seconds, with a reader of the volume.
**No change of this kind reaches 130.** All of the last column together is about a fifth, apart from the disk. What would is fewer passes: on one server, workers could read bands from the stores' memory, and a second copy could skip the socket. Both go round TLS and the roles, and neither was built.

## What lost, or was not built

| Option | Finding |
|---|---|
| Bands from the disk are sent as pieces, and not joined first | In `benchmarks.bands`, 119 µs a band became 118 for the Kestrel scan, and 4.9 became 5.9 for thin ones. Dropped |
| OpenSSL reads from the socket's buffer in place | It saves one copy within the cache, or a derived 2%. Not built |
| A receipt rides with the next copy to the same store | It would save a request for each commit, but an acknowledgement would wait for the next frame. Not built |
| A native loop for frames | It can gain at most Python's quarter. Not built |
