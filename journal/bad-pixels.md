# Bad pixels

The first engine filled only pixels whose flat was not above their dark, from the left. Putting ordinary faults into a
noisy synthetic scan (400 columns, 20,000 counts) showed how little that covers. The figures are the RMS change of the
slice, over the slice's own RMS.

| Fault | Before | Now |
|---|---|---|
| A pixel that is 0 in every frame | 0.012 | 0.010 |
| Two pixels that give 30 counts over the dark | 0.75 | 0.014 |
| A pixel that is 0 in the projections only | 9.4 | 0.010 |
| A pixel that is hot in the darks | 5.0 | 0.010 |
| A zinger in one of ten flats | 0.14 | 0.000 |
| A gap of ten pixels at 65535 | 0.056 | 0.035 |
| The same with no darks, as photon counters have | 0.96 | 0.035 |

## Choices

- **Rows stay apart.** Filling from the rows above and below would be better for gaps, but a slice would then depend on
  how rows are split into tasks.
- **The maximum has two meanings.** Filling every 65535 would erase the sample from a scan whose open beam overflows,
  since all its flats read 65535. Keeping them all draws the 0.96 above. A gap is narrow and has cliffs on both sides,
  and an overflow has neither, so that decides.
- **So has a count below the dark.** Clamping them all draws the 9.4 above. Filling them all would erase a metal pin.
  Runs of up to three are filled. Longer ones are clamped to half a count, which streaks less than T = 1e-6.
- **Zingers.** A median of the flats needs all of them in memory, and is noisier than their mean. Keeping each pixel's
  brightest value apart from the sum of the others needs two numbers, and catches one zinger a pixel.
- **Native or numpy.** The map of bad pixels is numpy, at 0.25 ms a row. The test of each count is in the native loop that
  already reads it, and marks are found with `memchr`, so a row with a bad pixel takes no slow path. Run in turns on a busy
  machine, the old and the new engine both took 0.040 to 0.041 s a Kestrel slice (medians of 15).

## False alarms, and a wrong guess

On sound synthetic detectors of a million pixels, none was condemned at 5,000 counts, one at 100 counts, and 41 at 20
counts with a single flat. On the real scans only the pin's known dead pixel is, and the distances from TomoPy's slices
are 0.002 for the tooth and the disc, and 0.036 and 0.028 for the pin, as before.

"Unlit" was first measured against the brightest part of the row. A gap of 2^32 - 1 is that part, and would have
condemned every other pixel. It is now the upper quartile, taken after gaps are set aside.
