# Rounding and a late centre could exceed a 30th of the noise

Both were admitted in the manual. Scans of `fourier-8` keep their bytes, and so both faults.

## Rounding under phase retrieval

The step goes by a slice's roughness, down to 1e-5 of its RMS. With a ratio of 1,000 and 300,000 photons, the noise is 2e-4 of the RMS, and rounding was up to 0.052 of it.

**Tried, and undone.** Both passes estimated the noise from the frames, and kept rounding under a 33rd of it. The worst of 44 slices was then 0.026. But sectors have a float error of 5e-6 of the RMS, so such rows had to take the exact pass.
A model testing from outside showed that ordinary scans did, with a ratio of 200, pixels of 0.65 µm and 40,000 counts. Admission cannot foresee that: the tail was 15 s in place of 3.2, against a deadline of 6.
That is worse than adding 0.3% to the noise's variance.

**Fix.** Both passes again go by the noise, now a 40th of it, and so does the step of the sectors' cells. But the noise only ever asks for a finer step. The tolerance alone decides whether a row keeps its sectors.
The float error turned out to be about 2e-6 of the RMS, and up to 4e-6 for a pin, so it needs no share of the noise's limit.

| 330 made-up scans of 200 to 1,024 columns, with ratios of 100 to 3,000 and up to a million photons | Before | Now |
|---|---|---|
| The exact pass rounds by over a 30th of the noise | 16, by up to 0.095 | 0 |
| Keep their sectors | 119 | 119 |

Nor did any of 33 scans of 2,048 or 4,096 columns lose its sectors. A first version fell back on the old step where the finer one needed over two million steps, and left two pins at 0.04. It now takes the finest that fits.

**Cost.** 79 of those slices changed in the exact pass. All take 3% more room on average, and a very smooth one up to 70% more.
**Limit.** Where the noise is under about 1e-4 of the RMS, single precision alone can make sectors differ from the exact pass by a 30th of it.

## A late centre

A model looked for samples that the watched pairs of projections miss. Of 662 scans with dense wires far outside the view that were corrected late, 19 broke the bound, by up to 0.13 of the noise.
Such a wire crosses the rim in one view. With the centre given, the twelve that were tried again were under 0.004.

| Tried, and undone | Breaches left | Sound rows newly in the exact pass |
|---|---|---|
| A wider margin on the narrow kernel, if one ray has a 30th of all detail | 12 of 12 | 9 of 243 |
| An error for all that each ray's low samples differ from its neighbours' | 5 of 19 | 29 of 271, mostly pins and plates |

Neither restores the bound, and each would make sound scans late.

**Cause.** The rim was a wrong guess. A picture of the error showed a ghost of the wire, one period of the grid away, and it stayed when the shift was next to nothing.
It came from [the narrow kernel](../../engine-cpu.md) of searched scans. Its estimate took the outer cells for noise that is spread evenly. A dense detail outside the view is in one place, and wraps in with up to 19 times that error.

**Fix.** `fourier-9` spreads those cells with the wide kernel, as all other sums do. No estimate could have known where outside the view a detail is.

| Made-up scans with wires 1.1 to 8 half widths from the axis | Corrected late | Over the bound |
|---|---|---|
| The narrow kernel, of the 559 with enough angles for it | 403 | 19, by up to 0.34 of the noise |
| The wide kernel, of all 1,000 | 790 | 0 |

**Cost.** `python -m benchmarks.sectors times`, three runs before and three after on one shared core: an ordinary slice took 144 to 150 ms of CPU with AVX-512, and takes 163 to 166. With AVX2 it took 167 to 184, and takes 200 to 213.
Nearly all of that is spent during the scan. Admission's forecast has lost the narrow kernel's discount, so busy workers accept fewer such scans.
It rose by 35% for adding, where 22% was measured: it had been 6% under a plain scan's measure, and is now 8% over. Two workers of 20 cores still accept an ordinary Kestrel scan at 25 million samples a second for each core, where 20 million used to do. A scan whose centre is given costs the same as before.

**Tests.** The last two in `tests/engine/test_rounding.py`, and `test_a_late_centre_draws_no_ghost_of_a_wire_outside_the_view`. The other terms of the bound are still estimates.
