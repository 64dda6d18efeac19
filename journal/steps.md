# One seam for corrections

**Problem.** A beamline that needed one correction that we lack had to rewrite its frames, and so lost the streaming and its raw data. A step may be slow, wrong or crash, and a slice must still be a function of its frames and its recipe.

## Where the seam is

| Option | Outcome |
|---|---|
| Inside the sum, where phase retrieval is | Not built. The sum's late corrections for closing flats and rings are linear, and a step is not, so each would have needed a second case |
| In the native loop, as a new pixel type for line integrals | Not built. Rings, noise and the checks of saturation all go by counts and gains |
| In front of an ordinary sum, which gets transmissions | **Chosen.** The sum gained one method. It costs a logarithm and an exponential for each pixel, and clamps line integrals at 13.8 |

The sum behind the seam gets two made-up flats, whose mean is 1 and whose difference is that of two real ones. So it still sees the noise and the slits.
It judges projections by the readings of the raw counts, or a step that scales would make good frames look blocked.

| One core, 3,000 x 2,048, on a busy machine | ms a slice | Error before; after |
|---|---|---|
| No correction | 119 to 137 | |
| Beam hardening | 132 | 0.99; 0.09, which is a sound scan's |
| Sorting | 297 to 315 | 0.227; 0.078. The usual removal leaves 0.226, or 0.169 at strength 3 |

A median of 3 columns leaves 0.043 in that scan, whose stripes are single columns. The default is 5, since a real stripe is seldom so thin. With 9 it is 0.081, and with 21 it is 0.095.

## The tail

At first the frames waited for all flats, since a step that doubles its data would correct only half of a change that is added after it. That put all the computing of an ordinary scan after its last frame, and all the returning.

This is an ordinary 64th of the Kestrel scan in a steady beam, on one worker of two cores behind 15.6 MB/s, by `benchmarks.tail --ordinary --correct`. Each figure is one run, on cores that much other work shared.

| Tail, s | None | Beam hardening | Shifts | A lens | Sorting | A full turn | As a helix |
|---|---|---|---|---|---|---|---|
| With all flats first | 1.7 | 6.6 | 18.5 | Not run | 11.9 | | |
| With the first three changes below | 2.1 | 2.0 | 2.1 | 2.4 | 8.9 | | 4.1 |
| With all five | 1.8 | | 1.9 | 3.4 | 10.0 | 2.6 | 4.8 |

The aim was under 1 s more, and 4 s for sorting. **Sorting misses it, and so does this helix.** Its 32 rows make storeys of one or two, each with its own tables. On 256 rows they have eight times as many.

| Change | What it gains by itself |
|---|---|
| The closing flats' change goes through the stages for 64 projections, and the sum gets the two lines that fit it | Beam hardening's 4.6 s |
| With shifts, stripes are found in the first half, taken out in front of the map, and put back behind it as their mean | The sum can begin halfway, and needs no centre. With the first change, it is the 16 s of shifts |
| Held rows are sorted and summed four at a time, as they are closed | Returning overlaps computing: 11.9 s to 8.9 |
| Maps are rounded by the noise, less the most that a cubic can blur it | Shifts return 100 MB for 183, and the helix 142 for 285. No tail showed it |
| Sorted medians are written column by column | 47 ms a slice for 90. Sorting's other 300 ms are the sum (120), the sort (90) and the seam |

**The fit alone was not good enough.** These are errors of blurred slices, in a beam of sharp stripes that move by half their height and that fades by 3%.

| | Closing flats unused | Fitted | Each projection's own flat |
|---|---|---|---|
| A lens | 0.0152 | 0.0049 | 0.0049 |
| Beam hardening of 0.1; of 0.5 | 0.0151; 0.0165 | 0.0052; 0.0081 | 0.0049; 0.0050 |
| Jitter; drift | 0.0127; 0.0159 | 0.0053; 0.0087 | 0.0036; 0.0048 |
| A helix | 0.0120 | **0.0134** | 0.0029 |

So a row in which the fit misses by more than the noise takes the exact pass, which gives the last column. **The short tail thus holds only in a fairly steady beam**, or behind a lens alone.
The first test allowed one frame's noise in bins of 16 columns. A model testing from outside showed two faults in that. Stripes of 6 columns cancel in such a bin, and a miss that lasts for many projections is far worse than one frame's noise: a slice was off by twice its noise, and worse than without closing flats.
Now the miss is compared with that of the difference of two opening flats, in bins of 1 to 64 columns. That slice is now off by a fiftieth of its noise. A change that is about as faint as the flats' noise still passes, and adds under a tenth to what the fit misses of that noise.
The test goes by the flats and by made-up line integrals, so that the exact pass knows those rows before its first projection, and still fits the others. Otherwise a row that is there for another reason would get other noise than with `tolerance` 0.

Steadied stripes cost a little. In 512 columns with an error of 0.30, removing them first from whole sinograms leaves 0.121, and this leaves 0.120 to 0.149. In 128 columns it was 0.058 against 0.078, so narrow scans keep the first way.

A beamline's steps still wait for all flats, since nothing is known of what they do between the sampled projections.

### The fit missed the flats' noise

A model testing from outside found a scan with shifts and rings 0.6 of its binned noise away from the exact correction, in a beam that changed by 3%. `experiments/late_flats.py` tries 60 such scans, with five flats in each series.
Neither the rings nor the change was the cause. The two series' means differ by their own noise, and that pattern stays on the detector while the sample moves, so no two lines can fit it. The test allowed just that much.

| The worst of 12, over the noise: plain; binned by 16 | Fitted | Now |
|---|---|---|
| The bound | 0.05; 0.10 | |
| Jitter | 0.28; 0.38 | 0.02; 0.03 |
| Drift | 0.33; 0.83, and 0.71 in a steady beam | 0.02; 0.03 |
| A helix | 0.24; 0.48 | 0.03; 0.04 |
| Beam hardening of 0.3 | 0.05; 0.12 | Within the bound in the tests. The 12 were not run again |
| A lens | 0.03; 0.05 | The same |

| Option | Verdict |
|---|---|
| Only `tolerance` 0 takes the exact pass | The default would then be five times its bound away from that |
| Leave the flats' noise out of the change, as for interlaced scans | Not built. It keeps the short tail, but only by calling another answer exact, and a faint change is then not followed |
| Hold the fit's miss to the bound, as seen on the 64 sampled projections | Built, in `experiments/bounded_fit.patch`. With shifts every row would be summed twice. Behind beam hardening it held in 60 scans, but see below |
| **A scan with shifts or a helix waits for all its flats** | Chosen. It is summed once, admission forecasts it rightly, and the second set of stages is gone |

A helix of over 270 degrees also had the noise shrunk out of its change, which left it 0.12 of the noise from flats that a test interpolates by itself. That saves nothing once all flats come first, and is now off.

**The cost is the tail.** With closing flats, such a scan has no previews, and all its computing comes after its last frame. The first row of the table of tails is the nearest figure, and it was not timed again. A beam that changed by more than the flats' noise had that tail already.

**Beam hardening waits too.** With the patch and ring removal, 4 of 300 scans broke the bound, one by 0.6 of the binned noise. There the fit missed next to nothing, but it seems to tip the choice between a stripe and a true ring: four others that were tried again without ring removal missed a ninth to a half as much.
So no test of the fit can keep the bound against each projection's own flat. Waiting once took its tail from 2.0 s to 6.6, but no bound may be eased for speed. Only a lens is fitted now, which is exact, so the test of the fit and the second pass for rows that failed it are deleted.

## A beamline's steps

- **Processes, not threads.** Only a process can be ended when it hangs, or crash alone. Waits are counted in ticks, so a paused machine blames no step.
- **Steps are part of the engine's fingerprint.** Leasing, admission, the check of results and the recomputing of lost slices already asked which workers run a scan's engine, so none of them changed.
- **The sample has the scan's width and values.** A sample for each name would have been tried once, at a worker's start. But a step may need its values, and its time follows its data's shape. Each scan's trial costs two starts of Python on each worker.
- **An error on the sample refuses nothing.** A step with a mask for one detector may suit only real frames, and a refused live scan is lost. Only what can be seen without calling it is refused.
- **A step's failure is final at once.** Three tries of a hang would take a minute. A kill by SIGKILL is tried again, since memory may have been short.
- **Blocks of 8 rows.** Single rows would need no rounding of a task's band, but cost eight times the calls.
