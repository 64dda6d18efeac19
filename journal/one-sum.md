# One sum for every recipe

## The problem

[At full size](where-the-time-goes.md) a half acquisition had a tail of 42 s. It took the exact pass, so 34 GB crossed the link after its last frame.
Layers were meant for such scans, but a scan with closing flats could not cut any. Golden angles with a given centre, and any centre far from its guess, took the exact pass too.

## What was chosen

| Change | How |
|---|---|
| A turn whose axis is off the middle goes in sectors | The columns' shares go into the bundle's tables, and into the late lines and the decoder's rings. The beam is levelled by one more sector, and only where it has changed |
| A guess that is no use is dropped | The shares depend on the true centre, so they cannot be moved. The scan is summed again from the workers' kept bands, with the bytes of a given centre |
| Golden angles go in sectors | They finish nothing early, so this only leaves one sum to tune |
| Workers write no layers | Only scans with `tolerance` under 5e-5, a `ring_strength` over 1, a gap in an off-centre turn, or under 512 columns still had them. Those go whole |

Of 200 made-up scans with the axis 2.5 to 47% off the middle, at a tolerance of 1e-4, the worst error was 0.017 of the noise, and 0.031 when binned by 16.
Ten fell back on the exact pass, all with phase retrieval and closing flats.

## What went wrong on the way

- Ring removal was off by up to three times the noise. The bundle totals each column on its way through the native code, and that is after the shares. Such scans now total their columns apart.
- One side of a line, doubled, has twice the energy of the whole line, so the forecast of a slice's RMS would be too high. It goes by the real parts of the spectra instead.
