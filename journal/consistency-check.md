# Checking a scan against its own frames

Metadata could not tell radians from degrees, a counter from an angle, or a time series from one scan, and each gave wrong
slices without a word. The frames can. The check had to run on streamed scans, for under 3% more CPU, with tasks as thin as one
row, and without alarms for samples that are wider than the view. [docs/report.md](../docs/report.md) has today's figures.

## Where the fit runs

Only the last option was built. The others were ruled out by their sizes.

| Option | For a Kestrel scan | Why not |
|---|---|---|
| Workers send each frame's sums, and the coordinator fits | 16 rows x 3,000 x 2 floats, 0.4 MB, kept in the ledger to survive a takeover | Wide samples need the lines themselves, and 16 fits of 30 ms would be the leader's |
| One worker fetches a sample of rows, as the centre search does | 16 blocks of 98 MB through the link | It fetches twice, and the scan would have to wait for it to be complete |
| **Each row is judged where it is staged** | 16 answers of 141 bytes, weighed in 0.2 ms | A row alone is noisier than a band |

A row's last answer is a field of its `Result`, and is written before its slice's record. So a complete scan has its report with no
new state, wait or retry, and `reconstruct` gives the same one. Frames are copied when they are staged, not when they are summed,
because a scan without a centre is not summed until it ends, and that is the scan whose centre is wanted.

## What sets the tolerance

A fixed limit on the residual fails on noisy or drifting scans. Noise cannot be read from the residual's own steps, since a
shuffled scan's residual is white too. But a row's mass does not depend on the angles, while every error of measurement disturbs it.
So the mass's scatter, times the sample's width, says how much residual is innocent.

Refusing needs more than a residual: another scale that fits three times better, neighbours that do not look alike, a sample
that turns in an arc of under 7 degrees, or a residual of 4% of the width. Less is only `motion`.

## What failed

| First try | Result | Now |
|---|---|---|
| Air is the lower edge, and a sample leaves if the other edge rises | 45 false alarms in 250 good scans, mostly wide samples and sloping drift | Air is a line through both edges and must be nearly clear, and the mass must fall. 7 in 250, and 2 in 870 after the rest |
| A time series is a scan whose stretches each fit, while the whole does not | 9 of 10 shuffled lists, and 8 of 10 in the wrong unit, were called time series | The stage must turn steadily, and each stretch must show the sample from all sides |
| Any change of mass by 15% is a changing sample | 2 of 10 dense samples, through beam hardening | What repeats every half turn does not count |
| Noise is photon noise, or the median flicker of the flats | 3 of 20 empty scans in a flickering beam were refused | The flats' upper quartile, and disorder needs two rows |
| The sample's width is the RMS width of its mass | No phantom failed, but single rows at the real pin's tip were refused. Uneven air made the variance negative, and the tolerance nil | The width of its shadow. A changing mass says nothing about angles |
| A loop over the axes for the mirror test | 25 ms a row for the whole fit at 256 columns | Three matrix products, and 5 to 7 ms |

I expected the centre of mass to show angles that are 10% too large. On half a turn its residual mostly cannot: the sinusoid absorbs the error by
moving `c`, by 1.7 pixels in the median. So 20 of 30 such scans were not named, and nine of those got a wrong `wrong_center`. A free scale in that fit
alone is not safe: it reads 7% for the good pin, and absorbs slow drift. The second moment repeats every half turn and ignores shifts. It gave
0.91 +- 0.003 for these scans, and was within 0.5% of 1 for dense samples and plates. Angles are refused only if both moments agree. A sample can swell
or drift, so one alone is `motion`.

Seven of 30 time series were missed, because their turns differed by only one to five times the noise, which a drifting beam does too. What lasts from one
angle to the next is not noise, and what is left after the two strongest standing patterns is not the beam. Taking out a shift before those patterns
smeared them, and gave 7 false alarms in 10 drifting scans. Taken out after them, it gave none.

A warning about the scale once made a wide sample's degrees lose against the same numbers in radians, which scatter so widely that nothing contradicted
them. Such a reading now wins only if the plain one is refuted.

I also expected the last fits to vanish in the tail. They do when the link is the limit. On two busy one-core workers with four checked
rows each, they added about 0.15 s to 0.82 s.

## Doubts about a centre

Doubting any gap of over 3.5 steps also doubted a sound scan that stops three degrees short, so that was undone. The search
[now handles such gaps](center-search.md#half-turns-that-stop-short).

A doubt travels as a note, and is known by its last sentence. A field of the settings would be tidier, but scans that 0.4.0 stored
have their doubts only as notes, and this way they keep them too.

## Counts and costs of earlier releases

`python -m experiments.checks --seeds 30 --first-seed 2000 --data ../shared/data` makes 30 random scans of each kind, of
64 rows and 128 to 640 columns, and prints these figures. A few limits were set with these seeds. The rows after the
third are from 0.5.0.

| Scans | Result |
|---|---|
| 960 good ones: noisy, faint, dense, wide, with empty rows, drifting or flickering beams, fringes, or unusual angles | 3 false alarms, all `motion` over three turns in a flickering beam that falls by 30%. None was refused |
| 171 good ones with slits, stripes, a furnace, white spots, diffraction or a refill (`--seeds 3 --first-seed 5000`, not tuned to) | No false alarm, and no centre of the search was off by over a pixel. [Round and faint samples](../docs/engine.md#finding-the-centre) are the hardest |
| 135 good ones that are starved of counts, periodic, porous, or round in a drifting beam (`--seeds 15 --first-seed 20`, not tuned to) | No false alarm |
| 600 with a fault, and the sample in view | 593 named it, 4 had another finding, and 3 none. Of the 7, 2 had angles 10% too large, and 2 were time series |
| 480 with a fault, and a sample wider than the view | 419 named it, 16 had another finding, and 45 none. Most misses are a wrong scale, or interlaced frames declared in order |
| The tooth, the pin and the synthetic detector | No finding. Of 10 wrong lists of angles for the first two, 9 were refused. The pin with halved angles gets only the warning about a wedge |
| 696 bands of the tooth's and the pin's rows, half of them cropped | 12 had `changing_sample`, all at the pin's tip |

The next table is from `--only 'a tilt' --seeds 20 --first-seed 2000`, which tilts 512 rows by 1 degree and 64 rows by 2.

| Error, as median and worst | Centre, pixels | Tilt, degrees |
|---|---|---|
| 512 rows | 0.008, 0.06 | 0.002, 0.005 |
| 512 rows, wider than the view | 0.04, 0.40 | 0.006, 0.02 |
| 64 rows | 0.007, 0.08 | 0.06, 0.29, and unknown in 8 |
| 64 rows, wider than the view | 0.05, 0.62 | 0.07, 0.45, and unknown in 7 |

`python -m experiments.checks.tail --data-in /dev/shm --workers 2 --worker-cores 1` gave these figures for 0.5.0, on a 32-core machine that other work had
loaded twice over:

| Scan | The check, core-seconds | Share of all nodes' CPU time | Share of the workers' |
|---|---|---|---|
| 3000 x 128 x 2048, on 4 workers | 0.95 | 1.4% | 3.3% |
| 750 x 256 x 512 | 0.26 | 2.2% | 7% |
| 400 x 128 x 256 | 0.13 | 3.3% | 18% |

These runs checked 6 or 8 rows. Such scans have 9 rows checked, so expect shares of up to half as much again. At most 16 rows are checked, so a Kestrel scan's share is smaller: 0.4% of the engine's time alone, by
`python -m experiments.checks.cost`. The last fits run beside the last sums. With `--link-mb-s 30`, the middle scan's tail was
6.52 to 6.59 s, and 6.57 to 6.63 s with `--unchecked`. With no cap the cores are the limit, and the medians of six runs were
0.98 and 0.82 s.
