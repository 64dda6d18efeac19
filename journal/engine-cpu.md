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

## Results

The targets are missed. Three runs in turn, at a load of over 100 and with AVX-512, gave these ms for a slice, without unpacking the frames.

| | Before | After | Target |
|---|---|---|---|
| Plain | 104 to 119 | 89 to 106 | 55 |
| Ordinary | 205 to 219 | 129 to 155 | 80 |
| Of that, after the last frame | 77 to 89 | 45 to 54 | |

The best single runs on the way, at a load of about 50, were 65 and 99. On a Zen 3 an ordinary slice took 143 at best.

## What failed, or was not built

- **Fused multiply-adds.** On a Zen 3, with only AVX2, the inner loop took 29.0 ms with them and 23.6 without, and a whole ordinary slice 150 and 143 at best. A CPU that cannot fuse needs libm for the same bytes, which made sectors a hundred times slower.
  Doubles with a check for ties were still seven times slower than the exact pass. The code is in `experiments/fused_sectors.patch`. Intel's cores were not tried, and should gain.
- **Other variants on that Zen 3** were all within its noise. The best of eight runs for an ordinary slice, against 150 ms: passes of 8 angles 148, of 32 angles 144; a rolled loop 146, and with no prefetching 153; stores that bypass the cache 150; two strips at once 145; bundles of 8, 154.
- **Asking for the grid's lines beside the flattening's arithmetic** moved 2 ms from one function to the other.
- **Bundles of 8** fit the first cache, but were no quicker with AVX2, and slower with AVX-512.
- **Half the samples**, from lines that are padded by an eighth, would save nearly half of the multiplications. So would spreading along one axis only, and more. But either changes what wraps into the slice by about 1e-4, which is all of the tolerance.
  They need a new exact pass too.
