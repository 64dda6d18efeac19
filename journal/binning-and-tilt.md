# Binning, and a tilted axis

A trial on a few rows still cost full-width slices, and the report could name a tilt but nothing could correct it. Both features make a slice from
several of the detector's rows, as phase retrieval does, and every caller worked out that filter's margins for itself.

## Where they go

These were weighed on paper.

| Option | Cost |
|---|---|
| After the flat field, beside the phase filter | Rings, zingers, changing flats and the judging of bad frames would each need a case for it, as they do for that filter. Binning would save little, since the correction runs at full width |
| On the stores, before the link | A binned scan would fetch a quarter. But stores would decide bytes, and a re-run would need another copy of the frames |
| **On raw counts, in front of the sums (kept)** | Darks, flats and projections are treated alike, so every later step runs unchanged on a scan from a coarser detector. All frames are still fetched |

A masked pixel at the type's maximum would swamp its bin without reaching the ceiling. So whatever takes one in counts as clipped.
A sum is now told only the number of its first slice, and says which band it needs.

## Undoing a tilt

The errors are those of 96 x 128 frames of a sample with flat grains, against the same sample on an upright axis, after a blur of one pixel. Noise alone gives 0.012.

| Option | 1 degree | 5 degrees | |
|---|---|---|---|
| No correction | 0.054 | 0.235 | |
| A centre for each row, and no margins | 0.018 | 0.037 | It is free, but a row still cuts the sample aslant. At 1 degree, the rim of 2,048 columns is 18 rows off, against 1 here |
| Turning each frame, with nabu's code | 0.020 | 0.021 | It blurs along the rows too, and the frames then depend on the centre, so a sweep could not share them |
| **Lines that climb through the rows, each with its own centre (kept)** | 0.018 | 0.024 | Only heights are interpolated. The lines turn about the detector's middle, so the margins are known before the centre is |

The test phantoms used to be tilted by shifting their rows. Turning them showed that [the report's tilt was too small](alignment.md#a-tilt-that-hides).

## Cost

These are the best of three, in core-seconds for the sums of 32 of the detector's rows, with 750 projections of 2,048 columns.

| Plain | `bin` 2 | `bin` 4 | A tilt of 1 degree | Phase | Zingers | Closing flats | `ring_strength` 3 |
|---|---|---|---|---|---|---|---|
| 0.69 | 0.23 | 0.10 | 0.96 | 1.23 | 1.21 | 1.80 | 1.98 |

I first resampled on all threads. With `bin` 4, four threads took 0.14 to 0.27 s against 0.07 to 0.10 on one, whatever the size of a pass, so that was dropped.
Through the interfaces, the widest gap to a plain scan was strong ring removal, a third of which ran on one thread. Sharing its rows took four threads from 1.27 and 1.78 s
to 1.08 in the engine alone. The machine was too busy for that to show end to end: a re-run took 2.28 s before and 2.38 after, and `reconstruct` 3.9 and 5.9.

A plain scan has the bytes and the centre of 0.6.0. For 48 slices it took 2.3 to 4.4 core-seconds in seven runs, in turn with 2.5 to 4.4.
