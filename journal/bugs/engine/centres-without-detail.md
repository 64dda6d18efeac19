# The search gave wrong centres with no doubt, in six ways

**How it showed.** One case was known: a full turn of two plates in a beam that tilts was 1.4 columns off. To learn its kind, `experiments/centers/drifting.py` draws samples with little detail,
in four kinds of view, and in a beam that has changed smoothly by up to 4% since the flats. It found that case's kin, and then five other causes.

| Cause | Worst error, columns | What now tests it, in `engine/center/` |
|---|---|---|
| A wide, even sample's shadow is a parabola, and a tilt of the beam moves its vertex | 6.2 | `detail.py` matches third differences, in which a parabola is nothing. If they do not pin the centre to a column, it is doubted |
| The same tilt decides between two periods of a sample that repeats itself | 4.9 | The details' own peaks are rivals. Where there is a doubt already, one that leaves half as much unexplained is taken |
| Peaks were compared by their correlation, which favours bold shapes. So a plate beside the edge won, or plates that nearly fit beat a faint overlap | 147 | About the axis only noise is left. So another centre counts if it leaves less in each column, or as little over far more detail |
| At the ends of half a turn, views are fitted from one side. A wire far outside the view's circle moves faster than the blur allows for | 3.1 | `extrapolating.py` compares the matches of fits through few and many projections, and follows them to a fit through none |
| A half turn that stops short goes by its centre of mass, which a wave in the beam moves | 1.3 | `mass.py` compares the slope of the air beside the sample with the slope across it |
| A furnace's tube outweighed a faint sample | 4.8 | The details of what turns are asked first |

All but the fourth and fifth are one test: does the answer hold if only the sample's details count? A centre that passes keeps its value to the last bit. One that is changed always has a doubt.

| Scans | Right | Right, doubted | Wrong, doubted | Refused | **Wrong, no doubt** |
|---|---|---|---|---|---|
| Seeds 0 to 335, before | 231 | 42 | 45 | 10 | 8 |
| The same, with the first two causes mended | 222 | 54 | 50 | 10 | 0 |
| Then `--sparse`, 800 from 7000 | 446 | 138 | 183 | 21 | 12 |
| With all six mended: 500 each from 30000 and 50000, and with `--sparse` from 31000 and 50000 | 1,178 | 383 | 390 | 47 | 2 |

Those two now get a doubt. In one, two plates at opposite ends of half a turn mirrored each other 19 columns from the edge, and nothing else was in view. Any such centre within 15% of an edge is doubted.
In the other, the true overlap of a half acquisition had a correlation of 0.84, where 0.85 was asked. With 0.6, no other outcome of 250 half acquisitions changed.

**Cost.** Of 183 scans behind stripes, a furnace or gaps between sensors, 4 more right centres are doubted. The test takes one row if that shows much, and otherwise up to five.
With five it made a search of 2,048 columns a fifth to two thirds longer, which is why one may do.

The report had the fourth fault too, and advised a centre that was 3.7 columns off. It now counts that drawing as an error of its own. It does not allow for the fifth, since it would then often withhold its advice on centring a sample.

## Wrong guesses

- Any peak of the details that fitted about as well was first made a rival. That doubted 32 of 231 right centres, most of them half acquisitions. A beam cannot move a shadow that far, so rivals must now be near.
- Taking the details' best peak for a laminate was worse than its outline. Where the plates are evenly spaced, a false peak often leads, by up to a factor of 1.97.
- The fourth test first spoiled three right centres of bare rods, whose sharpest match is noise. It now needs the widest fit to be drawn the same way.
- The third first took stripes for the axis, since they spoil the true match and not their own. What turns must now agree.
- The drawing of a match grows with the fit's reach to the power 1.25. That was fitted to four scans, whose powers were 1.1 to 1.35.

## What is left

A doubted centre is often wrong in these sweeps. For an even sample, and for half a turn of an evenly spaced laminate, [the frames fit both centres](../../limits-of-the-inputs.md#the-centre-in-a-beam-that-tilts).
Others could be found by a better search, such as a faint sample in a furnace, whose doubt names the right centre. These are sweeps and no proof: each new family of samples showed a new cause.

**Tests.** The last eight in `tests/engine/test_periodic.py`, and the last in `tests/engine/test_check.py`.
