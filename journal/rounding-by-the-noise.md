# Rounding by the noise

**Problem.** At 1e-4 of its RMS, the rounding of the benchmark's slice was a 2,000th of its photon noise. Half of every byte that was returned, stored and read was the low bits of noise,
and the link set the tails of interlaced, golden and flats-last scans.

**Choice.** A scan without a `tolerance` takes the coarser of the old step and that for a 30th of its noise. It is promised a 20th, with all late corrections.
[An earlier attempt](bugs/engine/a-30th-of-the-noise.md) went by the noise to make steps finer, and sent sound rows to the exact pass. The coarser of two cannot.

| One row of the Kestrel scan, MB | 1e-4 | By the noise |
|---|---|---|
| Ordinary, in sectors | 6.05 | 2.87 |
| Of that, after the last frame | 0.11 | 0.07 |
| Plain, in sectors | 5.94 | 2.76 |
| Whole pixels | 4.25 | 1.94 |

## The setting

No tolerance is left out of the JSON, since clients of 0.10.0 refuse a null. A scan that is accepted for an earlier engine records 1e-4, so its re-runs keep that after `finalize`.

## Which noise

The estimate was there for late corrections. A step needs three more things of it.

- **It is needed at the first cut**, before the scan's light is known. Each sector goes by the last projection that was watched, so a refilled beam or a plate that turns makes later steps finer.
  The closed slice is checked against the whole scan's noise.
- **The detector need not cover the circle once.** A slice of twice the width has 0.78 of the noise, and a half acquisition more than a centred turn. Each column counts by its chord and the square of its share.
- **Only opening flats count.** The exact pass has the same bytes whenever the closing ones come.

`python -m benchmarks.rounding` made 600 scans of 64 to 801 columns and 30 to 10 million photons. None broke the bound. The median took 0.59 of it, and the worst binned one 0.72. Only where the RMS sets the bound is it used in full, as before.
Nor did 112 with Poisson counts down to 3 photons, slits, a Gaussian beam, or a sample that is thick only in the first views. The worst of those took 0.77 of it.

## One bound for rounding and late corrections

Of the 0.046 of the estimated noise that may be spent, the cells take 0.021. Late corrections may take a 28th where they had a 33rd, and a 16th when binned. The pixels' rounding gets what is left.
Of 165 awkward scans of `benchmarks.sectors errors`, 20 take the exact pass, against 40 at 1e-4. Their worst errors were 0.037 of the noise, and 0.067 when binned.

Where the noise sets the step, that is known before the inversion, so the decoder rounds as it writes. That saves a pass over the slice, of about 5 ms on busy cores.

## Forecasts

A scan with next to no noise still takes the old bytes, and nothing tells that before its flats. So room on disks and in memory, and admission's case of bad data, still count on those.
The usual forecast starts at half, and learns apart from that of scans with a number. A shared one would let small slices vouch for large ones.

## The change between the flats

In interlaced passes, neighbouring angles have unlike shares of the change between the two series of flats. Its noise then draws streaks at 0.06 of the photon noise, which the decoder's formula cannot make.
That is over the bound, so it cannot be left out as an error. The engine drops it from the flats themselves, also at `tolerance` 0, for wide scans in several passes.

A plain blur would lose stripes that move. Two levels of wavelet shrinkage keep whatever stands out from the difference between two opening flats. Three or four levels saved no more.

| 1,500 angles in four passes, 1,024 columns | kB after the last frame | Error against the true beam, over the noise |
|---|---|---|
| Steady stripes | 187 to 19 | 0.190 to 0.180 |
| Wide ones that move by 3 columns | 195 to 21 | 0.199 to 0.189 |
| Fine ones that move by half a column | 192 to 51 | 0.194 to 0.185 |
| Sharp ones, 20% deep, that move by a column | 307 to 283 | 0.191 to 0.183 |

Those had a threshold of 3, and it is now 4. The Kestrel row's last bytes fell from 0.82 MB to 0.075 by this alone.
On a 64th of the scan and a busy machine, one run each, the tail was 2.6 s by the noise and 6.0 s at 1e-4, both with the shrinkage.

## What did not make the sum cheaper

| Idea | Why not |
|---|---|
| The narrow kernel | A dense detail outside the view wraps in with up to 0.047 of the fine signal. That is 0.04 of the noise for the benchmark and 0.17 for the tooth. A bundle has one kernel, and must choose it before it has seen the sample |
| Half the samples | Not built. A probe gave about 6 ms of 41, with the narrow kernel and without the core, which would then need a transform of its own |
| Flattening with 17 taps for 29 (`experiments/rounding/shorter_flattening.patch`) | Adding took 89 and 95 ms, against 91 and 88. Its ripple of 0.13% sent 47 of the 165 scans to the exact pass, in place of 20 |
