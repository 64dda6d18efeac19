# The engine's CPU for a slice

## The problem

A worker may spend 110 ms on a slice of the Kestrel scan, which leaves about 55 for the engine, or 80 for an ordinary scan. In sectors it took 70 and 150 at best, and 60 of the latter came after the last frame.

## The roofline

A slice has 6.1 million samples, and each takes 144 multiplications to spread. A core of the AMD EPYC used here does two vectors of them in 0.31 ns. These are ms for a slice, from loops that stay in the first cache.

| Spreading | AVX-512 | AVX2 |
|---|---|---|
| The multiplications alone, by calculation | 8.5 | 17 |
| Loading and storing the cells alone | 9.1 | 12.1 |
| The inner loop | 14.4 | 27.2 |
| With fused multiply-adds | 14.4 | 24.7 |
| Fused, with four samples to a store, in another run that gave 15.3 and 27.1 for the row above | 13.1 | 24.9 |

A slice also moves about 300 MB through memory, by calculation. So with all cores busy, every step that is not arithmetic takes twice as long.

## What each change gained

These are from `perf`, with AVX-512 on a busy machine, so each is uncertain by a fifth.

| Change | Before, ms | After |
|---|---|---|
| Reading counts in vectors, and one pass for stretches with no suspect pixel. A `switch` had kept the loop scalar | 7.6 | 3.1 |
| Spreading every other ray inwards, and asking for a window's new edges a little ahead | 22.3 | 19.0 |
| Flattening four strips at once, with the taps' inputs in registers: rough; fine | 7.1; 20 | 5.5; 14 |
| Watching stripes in one native call | 15 | 3.6 |
| Matching parts and running medians natively, and with that all of the closing flats' work | 22 | 7 |
| Late lines: in the core's own pass, in vectors, and only as far as their patches | 17 to 24 | 8 to 10, before the disc about the origin was restored |
| The rings' formula, with one look-up for a cell and its mirror image | 5.9 | 3.8 |

Summing a slice's squares as it is written saves a pass of 1.4 ms. Rounding in place was not timed by itself.

### Fewer calls, less memory, and a narrower kernel

Threads of one worker were on a CPU for half of their time. A counter in `PyEval_SaveThread` showed that 16 ordinary rows gave up the interpreter's lock 7,971 times, and held it for 205 ms.
With one native call for each chunk, one for each cut, one call to zstd for all rows, and the stripes of eight rows at once, that became 3,371 times and 120 ms. Workers have since put each core's bundles in a process of its own.

These figures are from `perf` on a machine whose load doubled times at random. So they are scaled by functions that had not changed, and are uncertain by a fifth.

| Change, for an ordinary slice | Before, ms | After |
|---|---|---|
| Totalling stripes from the logarithms of the pass, in place of taking them twice. AVX-512 | 5.5 | 3.7 |
| Coding each patch as it is flattened, so its floats never reach memory. AVX-512 | 5.3 | 3.5 |
| Flattening without spilled registers, and moving a column while it is cached. AVX-512 | 12.0 | 8.8 |
| Letting the multipliers do a quarter of the flattening's additions, which changes no bit. AVX2 | 15.7 | 12.7 |
| **A window of 6 cells** for all but a late centre's core, and for residuals: spreading. AVX2 | 36 | 21 |
| Constant shifts and shorter chains in decoding. AVX2 | 8.9 | 5.3 |
| Writing a large slice past the caches. AVX2 | 4.8 | 2.8 |
| Matching only those columns of a part that changed. AVX-512 | 2.1 | 0.9 |

Passes of 4 projections in place of 16 gain nothing on one core. They and the first four rows together took 28 crowded processes from 253 ms to between 201 and 235, and one alone from 136 to 138.

**The narrow kernel** lets 0.3% wrap into the slice, which is thirty times the tolerance. But a late centre's outer cells hold little besides noise, and may be off by a 30th of that. Its errors were up to 0.0026 of those cells' RMS, and the estimate counts 0.0025.
With any number of angles, about 13 more of 308 awkward scans took the exact pass, nearly all with a wire along the rim or over 60,000 photons. Phase retrieval leaves too little noise, and keeps the wide kernel.
A model testing from outside then got 0.059 when binned, from thin plates with 150 angles of 513 columns. Few angles leave streaks at low frequencies too. An estimate 2.5 times as large still let 0.034 through, so scans with under one direction a column now keep the wide kernel.
With 41 taps in place of 49, a wire along the rim gave 0.064 of the noise when binned.

## Results

The targets are missed. These are three runs in turn of `times --processes 28`, on a quiet machine with 32 virtual cores and only AVX2, before and after the second table's changes. Plain scans gained nothing there.

| ms for a slice | Before | After | Target |
|---|---|---|---|
| Plain | 162, 170, 168 | 167, 169, 160 | 55 |
| Ordinary | 221, 230, 225 | 181, 180, 171 | 80 |
| Of that, after the last frame | 69, 73, 69 | 59, 58, 55 | |
| Reading it | 34, 33, 33 | 28, 28, 27 | |

### A last round, with the same bytes

Logarithms and exponentials now go four vectors abreast, and AVX2 transposes in half the shuffles. By itself, transforming eight lines fell from about 38 to 36 µs, and turning a strip from 11.4 to 10.2.
For whole slices that is within the noise. These are three runs in turn of 28 processes, with only AVX2.

| ms for a slice | Before | After |
|---|---|---|
| Ordinary | 194, 203, 183 | 196, 175, 172 |
| With passes of 16 projections | 207, 213, 186 | 207, 183, 192 |
| With bundles of 8 | 201, 194, 175 | 197, 183, 176 |
| Plain, which ran last, beside fewer others | 161, 160, 114 | 152, 131, 129 |

Spreading is a quarter of an ordinary slice, flattening a sixth, and the FFTs a twelfth. The spreading loop's time is even over its 910 instructions, of which 623 are the arithmetic that the bytes call for.
Letting the multipliers do some of the FFT's additions gained nothing. We see no way to the target that keeps the bytes.

## What failed, or was not built

- **Fused multiply-adds.** On a Zen 3, with only AVX2, the inner loop took 29.0 ms with them and 23.6 without, and a whole ordinary slice 150 and 143 at best. A CPU that cannot fuse needs libm for the same bytes, which made sectors a hundred times slower.
  Doubles with a check for ties were still seven times slower than the exact pass. The code is in `experiments/fused_sectors.patch`. Intel's cores were not tried, and should gain.
- **Other variants on that Zen 3** were all within its noise. The best of eight runs for an ordinary slice, against 150 ms: passes of 8 angles 148, of 32 angles 144; a rolled loop 146, and with no prefetching 153; stores that bypass the cache 150; two strips at once 145; bundles of 8, 154.
- **Asking for the grid's lines beside the flattening's arithmetic** moved 2 ms from one function to the other.
- **With 28 processes at once**, against 235 ms, and all within that machine's noise: passes of 16 projections 241, of 2, 231; bundles of 8, 221; eight strips at once 223; the half-inverted grid past the caches 225, which is `experiments/streamed_strips.patch`.
- **Flattening as a cascade** of 17 near taps and up to 15 far ones would halve its arithmetic. The best fit was flat to 8e-4, against 1e-4.
- **Telling stripes from what moves before the closing flats** took about 40 ms out of a bundle's tail. But it found other stripes than a flat for each projection does. The code is in `experiments/early_survey.patch`.
- **Bundles of 8** fit the first cache, but were no quicker with AVX2, and slower with AVX-512.
- **Half the samples**, from lines that are padded by an eighth, would save nearly half of the multiplications. So would spreading along one axis only, and more. But either changes what wraps into the slice by about 1e-4, which is all of the tolerance.
  They need a new exact pass too.
