# Packed all the way to the reader

In 0.4.0 a store unpacked each slice and sent the `.npy` file, one to a request. One Python reader had the Kestrel volume
after 86 s. With rounding, that volume is about 10 GB packed and 34 GB unpacked, and turns final in about 10 s. To have it 3 s
later, a reader must take in 0.75 GB/s of TLS and unpack 2.6 GB/s.

All figures are from a 32-core virtual machine with a load of 40 to 140 from other work, with TLS and four stores on it.
So CPU seconds can be compared, and wall times only roughly. "Large" is 256 noisy slices of 2048², an eighth of that volume.

## The request

| Option | Verdict |
|---|---|
| The leader answers with a list of links, one for each store | Fewest requests, but the guard binds only a `Location` to the caller's token, and the client would need a second way to fail over. Not built |
| One store gathers the others' slices | Bytes would cross the network twice. Not built |
| A redirect for the first slice, which brings along those that the same store holds (chosen) | Tokens, standbys, silence, the other copy and the archive all work as for one slice. The client asks again for the rest |

The answer is a parcel, as between stores, so no new framing was needed. Frames come the same way.

Stores do not use `sendfile`. TLS and uvloop both rule it out, and a store must read a copy to find its damage and have it mended.

| Seconds: wall, client's CPU, stores' CPU | 0.4.0 | Packed |
|---|---|---|
| Large, as an array (0.4.0: 12 threads calling `slice`) | 14.8, 13.5, 10.0 | 9.0, 8.2, 2.4 |
| Large, TIFF to memory | 8.9, 13.9, 8.8 | 9.1, 9.1, 2.7 |
| 3,001 slices of 33², as an array | 5.9, 2.8, 2.1 | 0.9, 0.5, 0.3 |
| The same, HDF5 | 3.2, 1.5, 1.7 | 0.9, 0.4, 0.2 |
| 20 large slices, one by one | 2.0, 1.0, 0.9 | 0.8, 0.5, 0.2 |
| 304 frames of 1 MB | 1.4, 0.9, 1.1 | 1.0, 0.7, 0.5 |

The client's CPU leaves out 0.4.0's child processes, and the packed runs had none yet.

## Receiving

The wrong guess was that with a third of the bytes, one event loop would do and export's tunnels could go. They were deleted,
and came back.

| Receiving only | CPU seconds a GB | Wall seconds a GB |
|---|---|---|
| aiohttp on asyncio | 1.41, 1.45 | 1.8, 2.0 |
| aiohttp on uvloop | 1.17, 1.27, 1.34 | 1.4, 1.6, 1.4 |
| A bare protocol that decrypts into one buffer | 1.15 | 1.5 |
| Two event loops in threads; three | 2.06; 2.86 | 1.4; 2.0 |
| Blocking sockets in 1 thread; 4; 16 | 0.84; 2.26; 3.80 | 3.1; 1.7; 3.1 |

The cipher itself takes 0.3 s a GB. The rest is copies and calls, and Python gives up its lock for every 16 kB, so more
threads only queue. One loop would need 13 to 15 s for the Kestrel volume, with no time to spare.

The tunnels now sit under aiohttp, as a connector, so there is still one way to ask and to fail over. Export's threads,
sockets and second tries are gone. Large, on 8 cores, into memory that was touched before, in turn:

| | Wall seconds | The loop's CPU | All the reader's CPU |
|---|---|---|---|
| One loop | 3.3, 3.7, 3.3, 4.6 | 1.6 to 1.9 | 6.6 to 7.1 |
| Four tunnels (chosen) | 2.1, 2.8, 2.5, 2.7 | 0.8 to 1.0 | 6.8 to 8.1 |

Times eight, that is 7 s of the loop and 60 of the 104 CPU-seconds that eight cores have in 13 s. The eight cores were not
the reader's own, so the wall times do not show that the target is met.

End to end, at an eighth of the size, `Client.volume` returned 0.23 s after a tail of 9.11 s. That was one run of `benchmarks.tail
--data-in /dev/shm --columns 2048 --angles 3000 --read-volume --rows 256 --workers 8 --worker-cores 2 --stores 4 --link-mb-s 125`,
without TLS. It asks an eighth of the full rate of the reader.

## Page faults

Fresh memory cost between 0.3 and 10 CPU-seconds more for the same 4.3 GB, depending on whether the virtual machine's host had
to supply it. At worst that is more than unpacking. So `volume` touches its pages while no slice is final, and stops when the
first one is. Export uses its few buffers again.

## Export

Whole slices replaced bands that came straight from the sockets, since the codec fills an array. That costs memory, up to 1 GB,
and nothing unchecked reaches the disk any more. At 2 Gbit/s the large scan took 5.5 to 6.7 s, where its unpacked bytes need 17 s.

On loopback to a fast disk, nothing was gained. TIFF took 5.0, 6.5 and 4.9 s, against 3.4 and 5.7 s for 0.4.0. HDF5 took 5.4 against
4.3 s, and Zarr 6.7 against 4.5 s. The unpacking has moved from four stores to the one reader, and the new codec is slower than LZ4.
A quarter to a half of the CPU is the kernel's, for new pages of the file cache.

A profile then showed that HDF5's writers spun on the file's lock for over 40% of the export's CPU. Zarr lost its time at the end, where
one thread packed the last slab of 268 MB. These runs are of the large scan, at a load of 40 to 50 unless one is given.

| Tried | Result |
|---|---|
| HDF5 through the cache | 4.3 s to the disk and 6.5 s at 2 Gbit/s, with 10 to 11 s in the kernel |
| A lock of our own around each write | In a bare probe 0.7 s against 0.9 and 2.2 s for 2 GB. In an export at a load of 70, 12.2 against 9.9 s. Dropped |
| Direct writes for slices of whole pages (chosen) | 2.5 and 3.8 s to the disk, 4.9 and 5.2 s at 2 Gbit/s, with about 1 s in the kernel |
| `fallocate` before them | No gain in the bare probe |
| Zarr, a slab to a thread | 4.2 s to the disk, 6.4 s at 2 Gbit/s |
| Zarr, a chunk to a thread (chosen) | 4.5 and 2.7 s to the disk, 5.2 and 10.5 s at 2 Gbit/s. The slow run is unexplained, and at a load of 70 there was no gain, so the evidence is weak |

TIFF still goes through the cache, since its header leaves the pixels unaligned. It took 3.0 s at a load of 12, and about 6 s at 50.
Other widths of HDF5, and 16 bits, still spin on the lock.

## The page

The page still gets reduced `.npy` pictures. The codec is zstd under a predictor in C, and `DecompressionStream` cannot be counted on for
zstd, so a browser would need third-party code. Nor would it pay: a cut needs 256² pixels of a slice, which is 0.26 MB against 5 MB
packed. Once a scan has ended, the cuts ask for four rows at a time in place of one. That gain was not measured.

## Unpacking as a wave

A reader's threads took the interpreter's lock over sixty times a slice, and each pixel waited six cycles for its left neighbour.
Strips are now four times as tall, so it is about twenty times. One call for a whole slice would need zstd's headers to build, or a store that holds 17 MB for each reader.
The [longer predictor](layers.md#the-predictor-decides-the-tail) then made the loop itself the limit.

| ms for a Kestrel slice, the least of 12 in turn on a busy machine | Pack | Unpack |
|---|---|---|
| One row at a time, AVX-512 | 35.9 | 25.4 |
| Eight rows share each load in packing. In unpacking, 16 rows advance together, each 16 pixels behind the one above | 25.7 | 12.6 |
| The same with AVX2 | 27.3 | 16.9 |
| The same with neither | 75.4 | 63.1 |

All give the same bytes. Leaving the vectors to the compiler failed: GCC 12 used none, and took 88 ms.

`python -m benchmarks.volume --rows 384 --angles 1000 --data-in /dev/shm` reads into fresh memory on eight cores of a quiet machine, over TLS from four stores.

| | Packed MB/s | Slices a second | The client's CPU a slice, ms |
|---|---|---|---|
| 0.5.0, nine readings | 369 to 552 | 79 to 118 | 30 to 33; 72 in the first |
| The longer predictor, one row at a time, in turn with that | 497 to 615 | 112 to 139 | 39 to 48 |
| As a wave, on another machine, with only AVX2 | 409, 616, 690, 692 | 92 to 156 | 30 to 34; 61 in the first |

**The aim of 1,000 MB/s is missed.** In the last row a third of the eight cores' time was the wave, and a quarter was idle. Twice the streams or threads gained
nothing on a busy machine. A request took 60 ms there, and a store 13 ms of one core for each slice, so four stores may be part of the limit.
