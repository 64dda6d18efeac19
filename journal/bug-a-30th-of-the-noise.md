# Rounding and a late centre can exceed a 30th of the noise

Both were admitted in the manual. Both are still open, with expected failures in `tests/known_issues/test_late_corrections.py`.

## Rounding under phase retrieval

The step goes by a slice's roughness, down to 1e-5 of its RMS. With a ratio of 1,000 and 300,000 photons, the noise is 2e-4 of the RMS, and rounding was up to 0.052 of it.

**Tried, and undone.** Both passes estimated the noise from the frames, and kept rounding under a 33rd of it. The worst of 44 slices was then 0.026. But sectors have a float error of 5e-6 of the RMS, so such rows had to take the exact pass.
A model testing from outside showed that ordinary scans did, with a ratio of 200, pixels of 0.65 µm and 40,000 counts. Admission cannot foresee that: the tail was 15 s in place of 3.2, against a deadline of 6.
That is worse than adding 0.3% to the noise's variance.

**Left to try.** A finer step in the exact pass alone, with more room reserved for its slices.

## A late centre

A model looked for samples that the watched pairs of projections miss. Of 662 scans with dense wires far outside the view that were corrected late, 19 broke the bound, by up to 0.13 of the noise.
Such a wire crosses the rim in one view. With the centre given, the twelve that were tried again were under 0.004.

| Tried, and undone | Breaches left | Sound rows newly in the exact pass |
|---|---|---|
| A wider margin on the narrow kernel, if one ray has a 30th of all detail | 12 of 12 | 9 of 243 |
| An error for all that each ray's low samples differ from its neighbours' | 5 of 19 | 29 of 271, mostly pins and plates |

Neither restores the bound, and each would make sound scans late.

**Left to try.** Measuring the outermost columns of every projection in the native code.
