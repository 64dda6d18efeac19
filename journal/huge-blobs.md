# Frames and slices of a gigabyte

## The problem

At 16,384 pixels a side, a frame has up to 1.07 GB, and so has a slice. Reading the stores' code showed what would break.

| What | Why | Now |
|---|---|---|
| A pack's lines | A size had nine digits, and the blob's offset depends on the line's length | A size takes more digits if it needs them. Shorter lines are unchanged |
| A blob's index, and an answer's table of bands | Nothing: their 32 bits hold 4.29 GB | A blob may have 2 GB |
| The gate | Two such frames fill its window for seconds, and every small frame waits | Blobs over 64 MB have a gate of their own |
| The allowances of memory | One blob used up a whole allowance, so all other copies were refused | They have allowances of their own, each an eighth of the store's memory |
| Checking | It read a whole blob at once, and before a reader got the first byte | It goes 4 MB at a time, and for a huge blob while that is sent |
| Writing | One direct write put all of it in the disk's queue | Steps of 16 MB |
| Unpacking for a plain reader | A slice in sectors is whole in memory, but counted as one strip. It kept one of two threads | It counts in full. Huge ones are unpacked one at a time, beside three other threads |
| The client's reader | 16 slices at once | As many as fit in half of the free memory |

## Options

Streaming each body to the disk would bound memory by a constant. It was not built: the second copy, its hedges and the digest's check would each read the body back, and a resent blob would need a place of its own meanwhile.
Weighting huge blobs down within the one gate would have spoilt its estimate of the time that service takes.

So blobs stay whole, and a store needs 16 times the largest of them in memory. That is the sum of what its allowances and gates can hold at once, and the measured peaks are far lower.

## Measured

Eight frames of 16,384 x 16,384 16-bit pixels went to two stores on a virtual disk, four at a time. Half came from the Python client and half by plain HTTP, and one was read back.
The stores peaked at 1.7 and 1.3 GB, and the client at 1.8 GB with its own frame. A scan of 32 kB frames ran beside them, all on four cores. Its frames were acknowledged in 16 ms at p50 and 0.27 s at worst, and read within 0.36 s.
That is one run, with the stores' free space overstated so that the scan was admitted.

## What trying each interface found

| What | Was | Now |
|---|---|---|
| `reconstruct` of frames of 16,384 x 16,384 | It began to write 17.6 TB, and would have filled the disk | It is refused at once, as an export is |
| A cropped, scaled or binned export on the user's machine | By its code, three float64 copies of a slice. A binned stack also held `bin` whole slices | It adds a few slices and lines at a time. A crop in 16 bits peaks at 2.95 GB, and a plain export at 2.93 |
| Zarr chunks | 48 slices take 26 GB decoded, so a smaller cache would decode them all for each chunk | Chunks are 12 x 96 x 96 above 8,192 pixels. No volume of that width and depth was run |
| A sweep's pictures, 11 of 4,099 pixels | The command took 18 s, of which the sweep itself took 3.4 | 11.6 s, of which 3.8. Each is one run on two busy cores |

For the pictures, zlib's run-length strategy is 14% quicker than its level 1, and makes files 19 to 44% smaller. The contrast comes from a sample of the lines.
