# The synthetic detector

Measured on a shared 32-core AMD EPYC. Except for the table, other jobs kept its load average between about 40 and 90.

## The problem

A Kestrel scan has 12.6 billion pixels and arrives at 839 MB/s. Its frames must pack no better than real ones, or the
link looks faster than it is. And a machine that never saw the 25 GB must be able to check any slice, byte for byte.

## Counts are a function of the seed

- **Noise.** Each frame has its own PCG64 stream, and each pixel 16 bits at a fixed place in it, which `advance` reaches
  directly. The bits index a table of normal quantiles, and count = mean + sqrt(mean) x quantile. Means are 100 in darks
  and about 3,000 to 12,000 elsewhere. The variance is Poisson's, without its skew (0.02 at 3,000 counts).
  `Generator.poisson` was not tried: it takes a varying number of draws, so no band could be made alone.
- **Arithmetic.** Only add, multiply, divide and square root touch pixels. The exponential is a short polynomial, squared
  three times. Sines and quantiles are rounded to 6 and 4 decimals. One test pins a digest, and repeats it with numpy's
  optional CPU features switched off. Only one CPU model has run it.
- **Packing.** With bitshuffle and LZ4 in blocks of 8 rows: projections 1.46x, flats 1.47x, darks 2.5x.
- **Bands.** 32 rows of 3,000 projections take 2.8 to 3.8 s on one core (500 were timed).

## Processes, not threads

The guess was that threads would scale, since numpy releases the GIL. Frames of 2048 x 2048 a second:

| Pixels in one numpy call | 1 thread | 4 threads | 8 threads |
|---|---|---|---|
| 2^16 | 14.7 | 4.9 | 3.6 |
| 2^17 | 29.1 | 11.8 | 6.2 |
| 2^18 | 28.0 | 20.6 | 11.9 |
| 2^19 | 26.7 | 31.1 | 19.6 |
| 2^20 | 18.9 | 41.3 | 29.0 |

Calls that are small enough for the cache seem to spend their time handing the GIL over. So pieces are 2^17 pixels, and
processes make the frames. For one of eight senders' share of a Kestrel scan (379 frames, 3.2 GB):

| Where the frames go | Setting up | 4 processes | 8 processes |
|---|---|---|---|
| `multiprocessing.RawArray`, which one core zeroes first | 9.2 s | 18.1 s | 9.8 s |
| A `memfd` that the processes write and the sender maps (chosen) | 0 s | 8.2 s | 5.0 s |

The load differed between those runs, so only the setting up is a clean comparison.

## Sending

One process sent 1,000 such frames at 839 MB/s to four servers on loopback that discard them. It used 6.5 s of CPU in
10 s, and the acknowledgement p99 was 0.07 s.

Hedging on latency alone was the first design. With one of four stores paused, 630 small frames at 100 a second had a
p99 of 0.23 to 0.25 s in four runs, but 4.5 s in another. The likely cause: a stall of the whole cluster teaches the
hedger to wait twice that long, and the paused store is tried again every 3 s. Pausing the ledger for 1.8 s as well
brought it back once in four runs. The client now sends an empty request to a store that is slow, and passes over one
that does not answer it.

| One store paused, and the ledger for 1.8 s | Slowest acknowledgement in each of four runs |
|---|---|
| Latency alone | 4.81, 2.01, 1.83, 1.93 s |
| With the empty request (chosen) | 1.87, 1.82, 1.85, 1.84 s |
