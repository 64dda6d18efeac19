# Spreading in fans, and closing with fewer rays

## The problem

Spreading was the largest cost of a slice, and [three rounds](engine-cpu.md) had tuned it to within a third of its arithmetic's floor. So only less arithmetic could help.
This is a real worker of two cores with 128 ordinary Kestrel rows, by `perf`, on a busy Xeon with AVX-512. Figures are ms a slice.

| | Spreading | Flattening and coding | Lines and their FFTs | Decoding and hashing | Fresh pages | Python and numpy | Others | All |
|---|---|---|---|---|---|---|---|---|
| The forks, during the scan | 42 | 33 | 23 | | 13 | 12 | 14 | 137 |
| The forks, after it | 8 | 2 | | 26 | | 7 | 8 | 51 |
| The worker's own process | | | | | 6 | 31 | 26 | 63 |

**The interpreter was a wrong lead again.** Two thirds of the last row's Python are the report's checks, which cost the same for a scan of any height. A chunk already takes one native call, and a cut another.
The fresh pages are mostly this host's faults. On the 32 EPYC cores below, clearing pages took under 4 ms a slice.

## The roofline

Multiplications for one ray of a Kestrel slice, in complex numbers. Each also takes an addition.

| Step | One by one | In a fan of 16 |
|---|---|---|
| New samples: 1,310, of 12 taps | | 16,000 |
| Spreading along a line of the grid: 8 cells | | 10,000 |
| Spreading across it: 9 cells, for the 20 that a fan covers on average | | 15,000 |
| Both at once: 72 for each of 1,950 samples | 140,000 | |
| All | 140,000 | 41,000 |

That takes 65 million from [a slice's 231 million vector operations](closing-and-cores.md#the-roofline). The new samples add 60 MB to its traffic through the last cache.

## What each change gained

Both versions ran by turns in one process, chunk by chunk, on that busy machine. Figures are ms of CPU a slice, in a bundle of 16.

| Change | AVX-512 | AVX2 |
|---|---|---|
| **Fans**: all adding | 117 to 101 | 142 to 115 |
| In a bundle of 8; of 4; for a lone row | 119 to 109; 165 to 162; 304 to 345 | 155 to 130; 195 to 190; 346 to 377 |
| Keeping a fan's waiting rays in place: adding in chunks of 11, less that in chunks of 64 | 17 to 12 | |
| Four interlaced passes; a full turn | 113 to 104; 136 to 127 | |
| **Merging the core's 3,000 rays into 884**: its spreading, in runs of their own | | 4.7 to 2.8 |
| **Late lines along every fourth ray**, away from the seams: likewise | | 5.2 to 2.7 |
| Both: all corrections of a lone row, such as one that a reader awaits | 45 to 34 | 45 to 36 |

A lone row loses a tenth, since it shares its weights with no other. It must have the bytes of a bundle, so it cannot go the old way.
Golden angles lost an eighth, since no two of their rays are neighbours, so they take no fans. Fans of 8 and 32 rays, and passes of one projection, were all within 5%.

## How exact fans are

The first version was off by 5e-4 of the outer cells' RMS, where the taps are right to 6e-5. The cause was the ramp. Its step response is cut off at a lag of one slice's width,
and so repeats each line faintly just beyond the circle. Resampling folds that copy in. That may also be why [half the samples](closing-and-cores.md#what-failed) failed.

So fans take the endless ramp, and the core takes the usual one when it is closed. That left 1.3e-4, mostly the kernel's own ghosts. But the core's part of the copy no longer cancels at the rim.
A bright tube there then had 0.036 of the noise when binned, with a centre that needed no shift. The estimate for such walls now counts fans as a shift of 0.5% of the width.

| Made-up scans at 1e-4 | Corrected late | The worst error over the noise; binned | Without the change |
|---|---|---|---|
| Fans: 900 of all samples and orders, a third with a dense wire at the rim or outside | 807 | 0.019; 0.022 | 807, with 0.019; 0.015 |
| Fans with that estimate: 400 bright tubes at the rim, with small shifts | 57 | 0.017; 0.021 | Not run |
| Fewer rays: 160 bright scans with 1.3 to 5 angles a column | 97 | 0.017; 0.028 | 97, with 0.017; 0.037 |

The last row's worst are wires outside the view. There the exact pass differs from itself by up to 0.036, if it takes its projections backwards.
The core had shared part of that rounding, by adding the same numbers in the same order. It no longer does, and the errors are now what `bounds.py` expects of them.

A known centre takes no fans. It has no core and no estimate of late errors, and 1.3e-4 is more than its tolerance.

## What failed, or was not built

- **Telling stripes from what moves before the closing flats**, as phase scans do, took those flats from 7.3 ms to 3.6. But a slice then differed by 5e-4 of its RMS from one with a flat for each projection. [That had failed before](engine-cpu.md#what-failed-or-was-not-built).
- **Huge pages for the decoded slice** gained 3%.
- **The search is not what a full-size scan waits for.** It takes 100 ms of a core after its last frame. In a run of 64 workers the centre was known after 0.37 s, and the median worker had added its frames after 0.69.
- **The report's last check** takes 95 ms for each of 16 rows, in forty small steps. That is 6% of the closing, on a quarter of the workers. It was left.
- **What is left of the closing is decoding**: 23 ms of 36, for the pixels whose digest is published. It moves 90 MB through memory, and has no step over a quarter of it.

## One server

These are single runs of [the whole scan](../docs/performance.md#the-whole-kestrel-scan-on-one-machine), in turn, on 32 virtual EPYC cores without AVX-512.
*After* has fans, and hands out chunks until every seat has work. It lacks the closing's fewer rays. The first run, on cold memory, took 14.5 s and is left out.

| | Four workers on 24 cores: before | After, twice | `slicefarm up` with no flags: before | After |
|---|---|---|---|---|
| Tail, s | 8.8 | 8.2, 7.6 | 5.3 | 5.7 |
| First look, s | 2.6 | 1.9, 2.7 | 1.0 | 1.3 |
| Added: the median worker; the last | 3.6; 5.9 | 3.0; 4.1, and 2.5; 2.9 | 1.7; 2.1 | 1.8; 2.4 |
| Workers' core-seconds | 508 | 466, 451 | 506 | 480 |

**The guess about idle seats was half right.** The last of four workers now ends its adding 2 to 3 s sooner, but the tail gains only about one, since the closing is the same work on the same cores.
Their four stores also fall a second behind the sender. The 8 workers of `up` have four cores each, over which a task's bundles were even already.
Its layout was the best of the two, with 16 stores, no TLS and all 32 cores, and it accepted the scan with the default deadline.

**The targets are missed.** These are the four workers again, three times in turn with 0.10.0. The later commit has all of the above, default rounding, and other changes to the stores.
In the first pair the host was crowded, and the later commit's cores waited 953 s for it. All 8 slices that were checked in each run were right.

| | 00e9ef5e | dacb42f1 | Target |
|---|---|---|---|
| Tail, s | 17.8, 10.2, 9.6 | 46.3, 8.9, 7.4 | 3.5 |
| First look, s | 3.8, 3.2, 2.7 | 24.8, 3.0, 2.5 | 0.7 |
| Centre known, s | 1.5, 1.9, 1.4 | 22.7, 2.5, 2.1 | |
| Workers' core-seconds | 607, 502, 501 | 603, 470, 442 | 230 |
| A worker's peak memory, GB | 4.5, 4.4, 6.1 | 7.1, 7.3, 7.5 | |
| `reconstruct` of 256 slices from 2,048 projections, with rings and closing flats and a known centre, s | 16.4, 14.8, 14.3 | 15.8, 10.6, 9.4 | |

Closing alone takes the 24 cores over 4 s, and most of that is decoding. The memory is the kept bands, at 8 MB a row.
**On full cores the search does hold up the first look.** It ends 1 to 1.5 s after the frames are fetched, where 0.10.0 took 0.5. It shares the interpreter with its worker's loop, and the cores with busier forks. A process of its own was not tried.

`reconstruct` gains by summing several batches of rows side by side, each on four threads. It still keeps only five of the 32 cores busy on average, and why was not measured.
