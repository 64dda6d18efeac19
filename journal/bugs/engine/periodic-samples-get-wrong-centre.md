# Layers and arrays got a wrong centre with no doubt, and the report advised it

Found by a model testing the engine from outside. Scripts: `science/layered_half_acquisition_gets_wrong_centre` and
`science/wide_array_gets_wrong_centre`.

**How it showed.** A half acquisition of a wound cylinder got a centre 170 columns off, and half a turn of a wide array of fibres one that was a
period off. Nothing was said. Given the true centre, the report advised a wrong one.

**Cause.** Such a sample mirrors about many columns. The search kept the peak with the most evidence, which grows with the overlap, and never
looked at a second one. A match of the differences could overrule the truth, because most columns have no mirror image about the axis of a half acquisition.

**Fix.** `center/rivals.py` compares peaks by what they leave unexplained, at every blur. Those that nothing beats are rivals. A rival sends a full
turn to 48 directions, and is a doubt if it lasts. So are views that disagree with their differences or with the centre of mass, and a centre
of a half acquisition about which no row's correlation reaches 0.5. The report names no centre from such matches.

**A wrong guess.** The highest correlation is not the axis. In half a turn the views are extrapolated, and the true peak had 0.980 where a false one had
0.995. So there a peak is out only if it trails by 0.08, and a wide array gets a doubt instead of an answer.

**Counts.** `python -m experiments.centers.periodic --seeds 20 --first-seed 3000` makes 240 scans of layers, fibres and plates, and 80 of a plain rock.
Each is searched once, and checked with the true centre and with one 4 columns off. These seeds were not tuned to. Each earlier set
of seeds showed one or two new ways to go wrong, which were then mended, so more may be left.

| | 0.7.0 | Now |
|---|---|---|
| Right, with no doubt | 277 | 261 |
| Right, with a doubt | 1 | 46 |
| Wrong, with a doubt | 6 | 10 |
| Refused as having no overlap | 2 | 3 |
| **Wrong, with no doubt** | 34 | 0 |
| **Reports that name a wrong centre**, of 640 | 82 | 0 |
| Reports that put the wrong centre right, of 320 | 219 | 177 |

All 80 rocks are right with no doubt, before and after.

Of the 580 searches of `benchmarks.scenes.AWKWARD` and the good and troubled scans of `experiments.checks`, five seeds each, all have the same centre and doubt as before.
`python -m experiments.checks --seeds 5` gives the same findings as before for each of its kinds.

**Cost.** More right centres are doubted, and the report corrects fewer centres of such samples. A plain search takes as long as before.
A full turn with a rival is searched twice.

**Test.** `tests/engine/test_periodic.py`.

**A model testing the fix from outside** found three more things.

- A half acquisition of a wide, empty tube took the wall for the axis, and the report took the hollow for air. A full turn's centre now needs a correlation of
  0.85, and its centre of mass counts only if the views mirror about it. Of 50 random tubes and rods, 34 were silently wrong in 0.7.0 and none is now, but only 8 are right.
  That also doubts some right centres of noisy layers, so one seed of the tests moved from the cases without a doubt to those that allow one.
- Two like wires in view got a false doubt. The centre of mass now settles that.
- Two wide hexagonal arrays lost the right centre that 0.7.0 found. One has it again, since a few views no longer change their choice of peak.
  The other keeps a wrong one, with a doubt that names the right one. Preferring either peak would be a guess.

## Half a turn of a wide array

Only its first and last views mirror, and they are extrapolated across the angle at which the array changes fastest. So the true peak is often not even among the rivals.
But about a wrong centre, all the other views draw each fibre as an arc. `center/sharpness.py` reconstructs one row about a grid of centres, and takes the one whose slopes are
plainly the most concentrated. The doubt stays, and the report still names no centre.

**Failed attempts.** Trying only the rivals missed the truth for all four wrong arrays of 20, and the points midway between them left 5 of 60. With stripes, a centre near one won for laminates,
so each column is first divided by its mean. One laminate still lost its right centre, so a centre that is sharper than its own neighbours is now kept.

| Wrong centres, all with a doubt | Before | Now |
|---|---|---|
| 60 wide arrays of fibres (seeds 6000 to 6059) | 16 | 3 |
| 30 with stripes (seeds 8000 to 8029) | 8 | 2 |
| 60 laminates and wound layers (seeds 6000 to 6029) | 10 | 10 |
| 45 of those with stripes | 8 | 8 |

No right centre of these became wrong.

**Cost.** Such a search reads one block of up to 720 projections, and takes up to about 1.1 s of CPU instead of 0.1. Admission does not foresee that.

**Tests.** `test_half_a_turn_of_a_wide_array_gets_its_centre_from_its_slices` and the one after it, and `test_a_cluster_finds_the_centre_of_a_wide_array_as_reconstruct_does`.

## Half a turn of a wide laminate

Plates that are edge on at both ends are about as sharp about every rival. But the correlation of slopes hardly sees the sample's overall thickness, which does not repeat. About a wrong centre, the two end views differ by a ramp.
`center/outline.py` takes the variance of their difference, blurred beyond a period. In nine of ten wrong cases that was 50 times as large at the search's centre as at the true one, or more.

| Wrong centres of 40 laminates, all with a doubt (seeds 9000 to 9039) | Before | Now |
|---|---|---|
| In a steady beam | 8 | 1 |
| With stripes, in a beam that tilts by up to 3% | 8 | 4 |

Those four were wrong before too. Asked about *any* doubt, the outline took a furnace's tube for the sample, so it is asked only if another peak is left. A refusal was not chosen, since four in five of the doubted centres were right even then.

**Left open then.** A beam that tilts leaves a ramp too.

That also drew the centres of 3 of 15 full turns 1.3 to 1.5 columns aside, with no doubt. From 48 directions, the most blurred match had the highest correlation, and ruled out the sharp ones that were right.
A match with a correlation over 0.85 may now be an eighth of that blur away. That mends two. The third has two plates and hardly any detail in view, and was still 1.4 columns off with no doubt. [A later fix](centres-without-detail.md) doubts it.
