# The report missed faults near the noise, and blamed sound flats

Admitted in the manual, and listed by a model that collected the open bugs.

**How it showed.** Wrong angles and a tilt got no finding behind a wide sample that was faint or dense. A falling beam hid tilts. Flats in a beam that had settled were said to show the sample.

**Cause.** Each test compared two coarse views with a fixed limit. And flats only had to be near the mean view.

**Fix.** `check/order.py` adds up over the whole scan whether other pairs are more alike than the angles make them. Its findings are `motion`, so they refuse no file.
The ends of half a turn must mirror in their finest lasting details, which no beam has. Flats must equal some view to within the noise. If all flats equal the first or the last view, that is a finding too.

| Named | Before | Now |
|---|---|---|
| A shuffled list of angles, of 60 | 46 | 55 |
| Frames sorted by name | 39 | 59 |
| A full turn declared as half | 24 | 55 |
| Interlaced passes declared in order | 20 | 50 |
| Shuffled frames | 41 | 41 |
| Sound scans of 118 kinds, of 1,770 | 48 | 48 |
| A tilt of 2 degrees in a falling beam, of 15 | 10 | 15 |
| No tilt in that beam | 0 | 1 |
| Flats with a faint sample, upright, askew or in a drifting beam, of 150 | 112 | 112 |
| Sound flats in a settled beam, of 50 | 12 | 2 |

The first six rows are from `python -m experiments.checks.order --seeds 60 --first-seed 3000`, whose seeds were not tuned to. It ran before the test of tilts was added.

**Failed attempts.** Looking for each frame's nearest other one named 2 more of 60 with shuffled frames. A faint sample has as few patterns as a flickering beam, so it was dropped.
Counting 32 bins as independent blamed 9 of 15 flickering beams. One row's details fail to mirror by chance in about 1 of 90 scans, so that test needs four rows. It also blamed 5 of 393 parts of the real scans, until it ignored details that stay in their columns. That limit was set on those parts.

**A slight tilt.** The ends' details must now mirror 0.85 as well as they last, in place of 0.75. That names 7 of 12 wide, porous samples with half a degree, where it named 5. A limit of 0.92 named no more.
No finding changed in 330 sound, wide scans, or in 185 crops of the pin and the tooth.

**A long, thin plate** was called unmirrored by the coarsest test, although both finer ones saw it mirror. Letting those overrule it everywhere lost the finding of 1 of 35 helical scans. So they do only where some view is edge on.
One of 60 such plates is still blamed. Both expected failures now take a seed that still fails, and the old seeds are ordinary tests.

**Still open.** Shuffled frames of a faint sample, a slight tilt of a wide one, and those two sets of flats have expected failures. The size of a tilt was not worked on.

**Cost.** With [the review of centres](bold-details-hide-the-axis.md), checking 744 small scans without a centre took 81 s of CPU, where it took 57.

**Tests.** `tests/engine/test_faint_faults.py`.

## A stream whose frames contradict its angles

A file is refused for that, followed or not. A stream cannot be. `submit --trust-angles` sends no setting for its flag, so its requests are those of a stream with the same frames, byte for byte.
The manual of 0.9.0 promises slices for it, and its clients must keep working. Any rule gives both the same answer. So the slices are published with the warning, and the frames are kept for a re-run.

## Rounding and the photon noise

With phase retrieval, a dense wire and 300,000 photons, rounding was 0.006 to 0.01 of the noise in four trials. An earlier trial had 0.04, which adds 0.16% to the noise's variance.
The tolerance is a share of the slice's RMS. A finer step would change the bytes of sound scans, so it stays, and the manual now gives that worst case.
