# The float32 kernel

This kernel is now in `experiments/engines/`. `engine-choice.md` says what replaced it.

A Kestrel slice (3000 x 2048) must take at most 1 s on one AVX-512 core, with the same bytes on every machine. Lost
ranges are split into 8 rows, so 8 rows must cost about as much a row as 32.

Figures are core-seconds a Kestrel slice, on a 32-core virtual AMD EPYC (family 26) with gcc 12, while other work ran
on it. The same code flips between about 0.45 and 0.85 s from one second to the next, probably as the core's other
hardware thread gets busy. So variants were run in turns, 21 times each, and compared by best and median.

## What goes in the vector lanes

Back-projection alone, 32 rows and 64 angles a chunk, as best (median):

| Layout | AVX-512 | AVX2 |
|---|---|---|
| Rows in the lanes, 32 at once | 0.62 (0.68) | 0.73 (0.78) |
| Rows in the lanes, 16 at once | 0.70 (0.79) | |
| Rows in the lanes, 8 at once | | 1.03 (1.11) |
| **Pixels in the lanes**, permuted from one window, geometry shared by 4 rows, 32 angles a batch | 0.44 (0.50) | 0.90 (1.03) |
| The same, 64 angles a batch (kept) | 0.43 (0.47) | |
| With slopes stored beside the values, which saves 8 of about 85 operations | 0.47 (0.54) | 0.93 (1.03) |
| With the geometry stored in a buffer for 8 rows | 0.59 (0.64) | 1.04 (1.18) |
| With both | 0.70 (0.76) | 1.18 (1.27) |

Pixels in the lanes won. It is the fastest with AVX-512, costs the same for any multiple of 4 rows, and keeps each
row's sum apart, so one slice is cheap to take out. The price is AVX2 on 32 rows, which rows in the lanes would do a
fifth faster; that was not worth a second layout. The variants with rows in the lanes were tuned less.

Two permutes, a fused multiply-add and an add take 0.456 ns at best in a bare loop. That is 0.28 s a slice, the floor
for this layout.

Wrong guesses: both ways of saving arithmetic made it slower, because they add loads. Runs of 16, 64 or 256 tiles
made no difference. Prefetching the next tile's sums left the best time unchanged; it stayed for its median with 16-angle
chunks, 0.48 against 0.56.

## Padding

The plain filter samples abs(f) on the FFT's grid, which wraps the ramp's long tail around. For a disc of attenuation
0.01 that fills a detector of 256 columns:

| Method | Mean inside the disc |
|---|---|
| Edge padding to 2N | 0.00897 |
| Edge padding to 8N | 0.00994 |
| Differences convolved with the step response, FFT of 2N (kept) | 0.009999 |

The last equals edge padding without end, at the cost of the first. The FFT is radix 2, in C, with 16 lines in the lanes,
so no library's build can change its bits. Correction and filter came to about 5% of back-projection's time in a profile.

Distances from TomoPy's slices, where 0.04 passes: tooth 0.012, disc 0.009, pin 0.039 and 0.031. Padding was the first
suspect for the pin, wrongly: in a float64 model it changes the figures by 0.002 at most. The pin has both end points,
and TomoPy counts that direction twice. The model scores 0.014 with equal weights, and 0.039 and 0.031 with the ends
halved. The halved weights are the right ones, so they stay.

## Threads

A chunk is only 10 to 15 ms of work for 32 cores, so the pool is native, and takes one wake-up a chunk. A Python pool
was not measured. From `benchmarks/kernel.py`, the threads' idle share inside `add`, with other work on the machine:

| Threads | 8 rows, 16 angles | 8 rows, 128 angles | 32 rows, 16 angles | 32 rows, 128 angles |
|---|---|---|---|---|
| 2 | 0.8% | 0.2% | 4.7% | 0.1% |
| 8 | 5.6% | 1.2% | 1.7% | 0.4% |
| 16 | 9.1% | 2.1% | 3.7% | 0.7% |
| 32 | 29% | 12% | 14% | 7.3% |

The last line includes the cores that the other work took (load average 11 to 13), and needs a quiet machine.

Two costs were not foreseen. On 16 threads a sum's first chunk took 1,190 to 1,330 ms of CPU against about 480 for
later ones, because threads that fault on one huge page each clear a page. Touching each page from one thread first
brought it to 550 to 620. And unpacking a slice in the sum's order took 8 to 10 ms; in the image's order it takes 3 to 6.

## Result

From raw counts to finished slices on one core: 0.62 and 0.65 s in two runs. Chunks cost 0.45 to 0.83 s with AVX-512,
0.84 to 1.6 s with AVX2, and 21 s in portable code, which on x86 calls `fmaf` for every update.

The bytes were the same from gcc 12, gcc with `-march=native` and clang, and on an emulated Haswell and Nehalem. The C
code alone, given the same tables, also matched on an emulated aarch64.
