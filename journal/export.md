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

## The 16-bit range

The true range needs the whole volume before the first byte is written, which is two passes. Percentiles of a sample need
one, but clip the dense grain that someone was looking for. So the range is guessed from 16 rows, and replaced by the true
one only if anything was clipped. With a quarter of headroom at each end, the synthetic scan took the second pass: its
least value was -0.00282, and the guess ended at -0.00271. Half at each end costs one bit, and the same scan then took 4.4 s
beside 4.2 s for floats, at 10 Gbit/s. That scan is the only large one that the headroom was tried on.

## What is still slow

- Tiny slices: 0.3 ms each, for a redirect and a download. Only a request for many slices at once would change that.
  At the limit of 8,192 rows it comes to under 3 s, so none was added.
- Frames go through the event loop (1 GB/s at best) and one HDF5 writer, which syncs only at the end. A store also hands
  each block of 8 rows to a thread by itself. With blocks sent 1 MB at a time, export went from 350 to 480 MB/s or more.
