# Which engine

The float back-projection cost 0.6 core-seconds a Kestrel slice (3000 x 2048), and its inner loop alone could not go
below 0.28. The goal was 0.13, with the same bytes everywhere, previews, and little work left for the end of the scan.

Figures are CPU seconds a slice on one core of a 32-core virtual AMD EPYC (family 26) with gcc 12. Other work kept the
load average between 55 and 105, so candidates were run in turns and are given as median (best).

## The options

From `python -m experiments.engines.compare`: 8 rows of the noisy synthetic scan, in chunks of 64 angles, five turns.

| Engine | Raw counts to slice | Of which after the scan | MB a row | Packed size | RMS error | Faint disc |
|---|---|---|---|---|---|---|
| **Fourier grid, AVX-512 (kept)** | 0.070 (0.066) | 0.015 | 23.1 | 0.702 | 6.9e-5 | 0.84% |
| Fourier grid, AVX2 | 0.099 (0.078) | 0.016 | 23.1 | 0.702 | 6.9e-5 | 0.84% |
| Fourier grid, portable | 0.148 (0.125) | 0.025 | 23.1 | 0.702 | 6.9e-5 | 0.84% |
| The same formulas on scipy and `ducc0`, float32 | 0.45 (0.31) | 0.35 | 49.2 | 0.702 | 9.6e-5 | 1.9% |
| Float back-projection, AVX-512 | 0.57 (0.51) | 0.005 | 13.3 | 0.701 | | 0.82% |
| Float back-projection, AVX2 | 1.2 (1.07) | 0.005 | 13.3 | 0.701 | | 0.82% |
| Integer back-projection, AVX-512 VNNI | 0.43 (0.39) | 0.007 | 13.3 | 0.701 | 9.6e-3 | 100% |

Errors are against `ducc0` in float64, and for integers against the float sum. The faint disc takes a thousandth of the
beam and has no noise; the column is its worst pixel. The float sum has 0.8% too.

Smaller scans, from raw counts to slice, in milliseconds:

| Angles x columns | Fourier grid | `ducc0` | Float | Integer |
|---|---|---|---|---|
| 60 x 64 | 0.096 | 0.30 | 0.19 | 0.16 |
| 300 x 256 | 0.83 | 3.3 | 1.4 | 1.1 |
| 100 x 2048 | 45 | 124 | 31 | 27 |

The grid loses only with very few angles on a wide detector, and then by 14 ms. Its price is 1.7 times the memory, and
10 ms more a slice after the scan. With 32 rows on 2 threads the first slice came 0.015 s after the last `add` and all
of them after 0.24 s; on 4 threads, 0.016 and 0.30 s. One run of the five stalled, and took 0.45 and 0.96 s.

Those turns reuse memory that the machine has just freed. The first sum in a new process often cost 0.11 to 0.2 s a
slice, and profiles of such runs showed up to half of the time in the kernel, clearing pages. In `benchmarks/kernel.py`,
2 threads were idle for at most 4% of `add`, and 8 threads for 5 to 23%: a short chunk touches few tiles.

A hierarchical back-projection was not built, because the grid had already passed the goal.

## In real workers

`python -m experiments.engines.on_cluster --data-in /dev/shm` streams 3000 x 64 x 2048 in 7.5 s to eight workers of one
core. So each core has eight rows, as when 256 share the Kestrel scan, and a quarter of the time. Three turns, at a load
average of 17 to 74. Every slice matched the same engine on one machine, and each engine returned 740 MB.

| Engine | Live tail, s | Tail with the flats last, s | Workers' core-seconds, all six runs |
|---|---|---|---|
| **Fourier grid** | 0.59, 1.15, 0.98 | 1.42, 1.37, 1.46 | 9.3 to 10.6 |
| Float | 0.70, 1.04, 0.74 | 5.01, 4.29, 4.82 | 31.3 to 35.3 |
| Integer | 1.04, 1.11, 1.08 | 4.39, 3.30, 3.70 | 24.2 to 28.4 |

While all three keep up, the live tail cannot tell them apart: the grid's extra work after the scan is lost in the noise.
When the computing comes last, the grid is about three times as quick. Its lead in CPU is 3.4 times here and 8 times
alone, because fetching and packing cost every engine the same. The integer engine added frames in order like the
others, so its freedom from order was not used.

## Why not integers

Sums that ignore order need their scale before any data is seen. A scale that can never clip rounds the faint disc to
nothing, and so do scales 14 and 140 times finer. One that suits the disc (0.9% error) overflows on the noisy scan,
which the prototype reports. On noisy data the 5-bit weights alone leave an error of 5.8e-3. All this buys a quarter
of the float kernel's time.

## What goes in the lanes

The plan was one slice in each lane throughout. Only the line FFTs work that way. With slices interleaved on the grid,
one preview would read the grids of 8 or 16 rows, and a task of one row would hold them all. Instead each row has its
own grid, and one vector covers the 8 complex cells across a window. Rows still share the kernel's weights. The
interleaved grid was not built, so its cost is unknown.

Lines take one FFT, not three: the spectrum of the line padded to 2N goes straight onto the grid. That puts samples
about half a cell apart, so neighbours can share one window, and one load and store, if the kernel is narrowed to fit.

`add` alone, 16 rows, memory already touched:

| Grid / slice | Samples a window | Variant | AVX-512 | AVX2 | MB a row | Worst error on noise |
|---|---|---|---|---|---|---|
| 1.25 | 3 | | 0.073 (0.055) | 0.076 (0.063) | 28.1 | 1.8e-4 |
| 1.25 | 3 | 4 rows share weights, not 8 | 0.087 (0.057) | 0.102 (0.083) | 28.1 | |
| 1.25 | 4 | | 0.055 (0.045) | 0.064 (0.062) | 28.1 | 5.1e-4 |
| 1.25 | 4 | The next angle's samples prefetched | 0.049 (0.044) | 0.076 (0.056) | 28.1 | |
| 1.25 | 4 | The grid prefetched too | 0.058 (0.041) | 0.062 (0.048) | 28.1 | |
| **1.125** | **2** | Samples prefetched (kept) | 0.065 (0.048) | 0.065 (0.052) | 23.1 | 9.6e-4 |

The smallest grid was kept, because memory limits a worker sooner than a few milliseconds do. Errors are relative to the
slice's largest value, at 600 or 640 columns. The kernel's shape factor is at its best: 0.97 gives 1.3e-3, and 0.99 gives
1.4e-3. A profile put 40% of spreading on loads of samples, yet the gain from prefetching them is within the noise.

No operation is a fused multiply-add, so the code needs no intrinsics, and the portable build went from 21 s to 0.15 s.

## Ringing

The first version multiplied by sinc^2 to mimic linear interpolation, and cut the spectrum off at 1/2. That was a wrong
guess: what keeps linear interpolation from ringing is that it has no sharp cut. Edges rang across the whole slice.

| Response | Worst pixel in an ellipse | In a disc that fills the view | Noise | From TomoPy: tooth, pin, disc |
|---|---|---|---|---|
| Linear interpolation (the float kernel) | 0.08% | 0.01% | 1 | 0.012, 0.039, 0.009 |
| Sharp cut | 3.0% | 3.9% | 1.41 | 0.001, 0.036, 0.002 |
| sinc^2, sharp cut | 1.2% | 1.6% | 0.93 | 0.011, 0.039, 0.009 |
| sinc^2, roll-off from 0.4 | 0.69% | 0.01% | 0.88 | 0.011, 0.039, 0.009 |
| Roll-off from 0.4 | 1.6% | 0.02% | 1.22 | 0.002, 0.036, 0.002 |
| Roll-off from 0.35 | 0.54% | 0.01% | 1.12 | 0.002, 0.036, 0.002 |
| **Roll-off from 0.3 (kept)** | 0.32% | 0.01% | 1.02 | 0.003, 0.036, 0.002 |

The kept response passes more than linear interpolation below 0.39 cycles a pixel, and less above.

## Checks

The bytes were the same from gcc 12, gcc with `-march=native` and clang 14, and on an emulated Haswell. The C code
alone, given the same tables, matched on an emulated aarch64. At Kestrel's size, a disc that fills the view was true
within 0.07%, and small discs at the rim within 0.04%.
