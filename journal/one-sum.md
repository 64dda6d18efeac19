# One sum for every recipe

## The problem

[At full size](where-the-time-goes.md) a half acquisition had a tail of 42 s. It took the exact pass, so 34 GB crossed the link after its last frame.
Layers were meant for such scans, but one with closing flats could not cut any. And every scan without a centre waited for the search in its tail.

## What was chosen

| Change | How |
|---|---|
| A turn whose axis is off the middle goes in sectors | The columns' shares go into the bundle's tables, the late lines and the decoder's rings. The beam is levelled by one more sector, and only where it has changed |
| A guess that is no use is dropped | The shares depend on the true centre, so they cannot be moved. The scan is summed again from the workers' kept bands, with the bytes of a given centre. So is a half turn whose centre is far from its guess |
| Workers write no layers | Only scans outside sectors could still have had them, such as narrow ones. Those go whole, and their tails are longer for it |
| A centred turn keeps the answer of its early search | Only a half acquisition did. The sums stay about the guess |
| The search reads fewer blocks | Three that agree to 0.1 columns are enough, and the 48 directions of a half acquisition may stop at five. All blurs share one running total |

## Tails

These are three runs in turn of `benchmarks.tail` on a 64th of the Kestrel scan: 32 rows, one worker of two cores, two stores, TLS, and a relay at 15.6 MB/s.
Eight to eleven such clusters shared 32 cores. *Before* already rounds by the noise. Scans are ordinary unless marked.

| Seconds | Tail before | After | First look before | After |
|---|---|---|---|---|
| Half acquisition, plain | 11.5, 11.2, 11.3 | 5.8, 4.9, 5.3 | 1.0, 1.2, 1.0 | 1.1, 0.6, 0.6 |
| Half acquisition | 17.3, 15.3, 16.2 | 19.5, 13.8, 14.1 | 6.0, 4.1, 5.0 | 5.6, 1.6, 1.8 |
| The same at a tolerance of 1e-4 | 36.9, 34.7, 36.0 | Hung, hung, 31.5 | 6.7, 4.7, 5.5 | 2.0 |
| Full turn | 2.2, 2.3, 2.7 | 2.3, 2.0, 2.3 | 0.9, 0.9, 1.2 | 1.0, 0.7, 0.9 |
| The same at 1e-4 | 2.4, 2.8, 2.9 | 2.7, 2.2, 2.3 | 1.1, 1.2, 1.2 | 1.0, 0.9, 0.7 |
| The same where computing takes 64% of the time | 6.5, 6.0, 6.8 | 3.6, 2.4, 2.5 | 3.1, 2.0, 3.5 | 1.3, 1.1, 1.0 |
| Half a turn | 2.4, 1.7, 2.3 | 2.0, 1.8, 1.8 | 1.6, 1.0, 1.6 | 1.2, 1.0, 1.2 |

The runs that hung were of a commit in which a job that replaced another shared its staged frames. That has since been fixed.

On all 2,048 rows the search's CPU fell from 0.22 s to 0.12 for half a turn, from 0.65 to 0.24 for a full one, and from 4.3 to 1.8 for a half acquisition.
`benchmarks.guesses search` lost one doubt and changed nothing else, but its scans have one block each. So 283 of them were repeated to 128 rows, with fresh noise in each block. One right centre gained a doubt.

**An ordinary half acquisition still misses its 7 s.** With 1,500 directions for 3,696 columns, the late lines leave streaks in three quarters of the spectrum.
Those are 3.6 MB of a slice's 12.5, and are known only after the closing flats. Its other sectors cannot set out before its centre is found.
So the link alone needs about 10 s, and whole pixels would need 11.5. [The decoder has since learnt to draw those streaks](drawn-streaks.md).

## What lost

| Option | Result |
|---|---|
| Summing a centred turn again about its true centre | It stores 2.9 MB a slice in place of 5.6. But the first sectors have crossed by then, so the link carries 192 MB against 180. Tails were 2.5, 1.8 and 2.2 s, at 1e-4 5.2, 3.1 and 3.5, and with 64% computing 11.4 and 10.0. To try it, make `can_shift` false for a known centre where `searched_first` is less than all projections |
| Golden angles with a given centre in sectors | A quarter less CPU. But they finish nothing early, and the cells' rounding leaves the pixels a finer step: 64 MB against 56. The tail rose from 3.9 s to 4.9, and the first look from 0.5 to 1.2 |
| The first search after 202 degrees in place of 225 | Of the 442 steady turns in `benchmarks.guesses`, all searched as if wide, one got a wrong centre with no doubt. With 225 none did, 268 stood early, and the same 30 were wrong with a doubt as without an early search |

Rows whose late correction fails still take the exact pass. A second sum in bundles can fail for most of the same causes, and would then add a pass. That was not built.

## Errors

Of 200 made-up scans with the axis 2.5 to 47% off the middle, at a tolerance of 1e-4, the worst was 0.017 of the noise, and 0.031 when binned by 16.
Ten fell back on the exact pass, all with phase retrieval and closing flats.

- Ring removal was at first off by up to three times the noise. The bundle totals each column on its way through the native code, and that is after the shares. Such scans now total their columns apart.
- One side of a line, doubled, has twice the energy of the whole line, so the forecast of a slice's RMS goes by the real parts of the spectra.
- A far centre in sectors showed [an older fault in the decoder's rings](bugs/engine/far-stripes-wrap-into-the-circle.md).
