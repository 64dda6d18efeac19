# How exports are written and resumed

An export is tens of gigabytes, often to a laptop or a USB disk, so it will be interrupted. Viewers show absent data as
zeros, so a half-written one looks like a result. And it should run at 80% of the slower of disk and network.
Figures are for 256 slices of 2048² (4.3 GB) from three local stores, on a loaded 32-core virtual machine whose disk probe
varied from 1.4 to 5 GB/s between runs. Current ones are in `docs/export.md`.

## Knowing what is there

| Option | Verdict |
|---|---|
| Write in place, and skip files that exist | Not built. The partial result passes for whole, and a torn file for written |
| Sync, then log each slab | Not built. It needs a sync a slab, and believes a log whose files someone may have removed |
| Log checksums with no sync, and read back on resuming (chosen) | One sync at the end. A resumed run pays for reading what it keeps |

Formats therefore only turn slices into bytes at a place, and one piece of code writes, checks and resumes all three.
For HDF5 that means a contiguous dataset written past the library. Making its header in a `BytesIO` failed: with a file
object, HDF5 ignored `meta_block_size` and put metadata behind the data. A sparse temporary file works.

Zarr's coarse levels could be made in a last pass, which halves z at every level but reads the volume again. Instead each
slab makes its own chunks of every level. Up to 2,048 columns the result is the same.

## Reading

This section and the next two are about 0.4.0. [Packed reading](packed-reading.md) has replaced its threads and tunnels.

The first version took 2.3 to 3.3 s for TIFF, with its event loop busy for nine tenths of that.

| Receiving | TIFF, s | HDF5, s | The loop's CPU, s |
|---|---|---|---|
| The client's request, as first written | 2.8 to 3.3 | 3.8 to 4.3 | 2.5 to 3.1 |
| Digest in a thread | 2.3 to 3.1 | 3.2 to 3.9 | 2.0 to 2.9 |
| Pieces joined in a thread too | 2.2 to 2.9 | 3.0 to 4.0 | 1.6 to 2.2 |
| Pieces copied into one array as they come | 1.9 to 2.9 | 2.1 to 2.9 | 1.6 to 2.3 |
| Threads that read the socket into the array (chosen) | 1.5 to 1.9 | 1.6 to 2.5 | 0.3 |

The wrong guess was that one copy too many was the cost. It was all of the loop's copies together, so only leaving the
loop helped. The client's request stays, for slices under 1 MB and as the second try, so failover is not written twice.

Zarr stayed at 3.3 s. Packing a slab's chunks in 8 threads, then in 16, did not help, because the cost was for each file.
Chunks of 512 pixels a side in place of 256 brought it to 2.0 s.

## Bands in place of whole slices

Holding 0.5 GB of whole slices left five streams at 5003 columns, or four for Zarr, and each read and then wrote in turn.
Downloading alone took 0.9 to 1.15 s with four streams, and 0.6 to 0.7 s with 16. Now one thread takes a slab from its
sockets to the disk through one buffer. Bytes reach the draft before their digest is known, but get no receipt until it
matches. The TIFF, HDF5 and Zarr files of the inputs that were compared kept their bytes.

Seconds from Python, on an idle machine, old and new in turn:

| | Whole slices | Bands |
|---|---|---|
| 5003², TIFF | 1.64, 1.65, 1.74 | 1.40, 1.36, 1.33 |
| 5003², HDF5 | 1.42, 1.72, 1.57 | 1.19, 1.16, 1.06 |
| 5003², Zarr | 3.76, 3.92, 3.64 | 1.88, 1.90, 1.77 |
| 2048², TIFF | 2.66, 3.09, 2.55 | 2.29, 2.37, 2.32 |
| 2048², HDF5 | 2.56, 2.70, 2.51 | 2.23, 2.59, 2.31 |
| 2048², Zarr | 4.09, 4.36, 4.27 | 2.79, 2.93, 2.96 |
| Frames of 1 MB | 2.29, 2.18, 2.11 | 1.77, 1.97, 1.92 |

The wrong guess was that bands should fit the processor's cache. With 1 MB bands nothing was gained: a digest that takes
0.02 ms alone took nearly 1 ms, queueing for the interpreter's lock. What counts is the number of calls into C. The
figures below are from a loaded machine, and single runs unless several are given.

| Tried | Result |
|---|---|
| Bands of 8 MB, not 1 MB (chosen) | 5003² TIFF from 1.75 to 1.0 s |
| Halving a band at a time, not a chunk, and `pwrite` for Python's files (chosen) | 5003² Zarr from 3.9 to 1.8 s |
| `MSG_WAITALL` | No gain |
| Threads for 1 MB frames | 2.4 s against the event loop's 1.7 s, so they start at 2 MB. 4 MB frames: 0.61 against 0.77 s |
| Threads over TLS, which reads 16 kB a call | 2.1 GB took 12.0, 10.6 and 12.2 s, against the loop's 4.8, 7.1 and 6.4 s (chosen). One thread at a time, under a lock, matched the loop, but a paused store would hold up all |
| `O_DIRECT`, in a bare probe | 2 GB in 0.4 to 0.6 s against 0.6 to 1.0 s, with a twentieth of the CPU. Not built: slices are not aligned to blocks |

## TLS in other processes

TLS is the default beyond loopback, yet every figure above was without it. With it an export reached a third of 10 Gbit/s.
Moving whole slabs to other processes would have needed their start, their failures and their late writes to be handled.
Tunnels move only the decryption: a child that imports nothing but `ssl` carries each connection to a socket pair, and the
threads read that as they read plain HTTP. Any failure falls back on the client's own request, as before.

MB/s for 256 slices of 2048², at 10 Gbit/s from six stores, on an idle machine, old and new in turn:

| | One event loop | Tunnels. Chosen |
|---|---|---|
| TIFF, Python | 472, 385, 343 | 947, 1,050, 1,157 |
| HDF5, Python | 459, 439, 355 | 1,031, 1,067, 1,181 |
| Zarr, Python | 429, 423, 303 | 866, 944, 865 |
| TIFF, command | 391, 386, 404 | 931, 704, 994 |
| Frames of 1 MB, which stay on the loop | 281, 236, 255 | 250, 272, 383 |

## What viewers made of it

With `slicefarm.json` beside the slices, ImageJ's virtual stack had one slice too many, and napari refused the folder.
The tests' readers had picked the files by suffix, and so never saw it. A hidden file and a subfolder both satisfy ImageJ. The subfolder
was chosen, since `cp *` would leave a hidden record behind.

## The 16-bit range

The true range needs the whole volume before the first byte is written, which is two passes. Percentiles of a sample need
one, but clip the dense grain that someone was looking for. So the range is guessed from 16 rows, and replaced by the true
one only if anything was clipped. With a quarter of headroom at each end, the synthetic scan took the second pass: its
least value was -0.00282, and the guess ended at -0.00271. Half at each end costs one bit, and the same scan then took 4.4 s
beside 4.2 s for floats, at 10 Gbit/s. That scan is the only large one that the headroom was tried on.

## Grey levels at the stores

A packed slice takes 1 to 1.5 bytes a pixel, so whole slices gain nothing from travelling as levels. A crop or a binned volume does. But levels hide the true extremes and the clipped voxels, which the metadata and the second pass need.
So the stores send those three numbers after the levels.

## What is still slow

- The command wrote 256 slices of 2048² to HDF5 at 1,311 MB/s on six cores without AVX-512, with its start, as the median of three. The disk took 4,536. With AVX-512 a slice costs 27 to 40 ms, of which decoding is about half.
  Keeping freed memory cut the page faults for a slice from 300 to under 70, once the heap had grown. Allocating the file first, or dropping each slice's sync, showed no gain on a busy machine.

- One interpreter's lock limits large slices. Writing from several processes is the next step. Three
  stores on one machine gave 2.5 to 3.5 GB/s to a reader that kept nothing, so they would be the limit after that.
- Tiny slices and 1 MB frames pay for a redirect and a download each. Only a request for many at once would change that.
- The command's start is imports: aiohttp 0.1 s, typer with pydantic 0.1 s, numpy 0.05 s. Keeping the garbage collector
  out of the start and the exit saved about 0.1 s.
- A scan of 256 rows and 1,024 columns had a tail of 0.82 s alone, and 0.81 s with an export following it (`--tails 5`).
  That was with whole slices, and has not been measured with bands.
