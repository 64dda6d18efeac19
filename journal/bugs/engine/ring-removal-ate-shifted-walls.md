# Ring removal ate walls and wires

Models testing 0.11.0 from outside found three cases, on flawless detectors.

| How it showed | Why |
|---|---|
| With a drift of 3 columns, a capillary's wall changed by 75% of its contrast | Stripes were learnt from the first half of the scan without the centre. So the wall came out at one column, and went back as its mean over the drift |
| With shifts that were mostly 6 columns, and a strength of 2 or phase retrieval, a wire kept 8% of its value | True rings were told by their mirror image about the centre of the unmoved picture. A tilt and an off-centre lens had the same fault |
| With a strength of 3, a wall that turned back just short of the view's edge changed by 47% | The median that says how much the neighbours change is mirrored at a row's end. The still columns there seemed dead |

## Fix

True rings are looked for where they stand still: in the same lines, with their moves across the axis undone. Each is then spread over the detector's columns as the shifts move it, and a stripe there must stand out three times as far.
With shifts of zero that changes nothing. Still columns at a row's end are spared if they read what their neighbour does at its clearest.

In 100 random scans with drifts, steps, jitter, waves and walks of 0.5 to 20 columns, and tubes up to 4 columns off the axis, two changed by over 6% of the wall's contrast. Both had a step of 20 columns and a strength of 2, and led to the second row below.

| Wrong guess | What showed it |
|---|---|
| Anything with a mirror image in the unmoved lines is real | Stripes on every 23rd column have one at some point of any drift. A pair that stands out much farther on the detector is now taken for stripes |
| With a strength over 1, a centre for each part of the scan is enough | A wall that jumps is like two stripes that each last a while, and its outer edge was a column beyond what was spared |

**Cost.** Only the centre can tell a true ring. So with shifts and ring removal, a scan whose centre is searched for now holds its sinograms, and is summed after its last frame. With `--center` it keeps its short tail, and surveys its first half twice.
Telling rings by their motion alone lost: it cannot decide if the sample moves only late, and a tube's wobble can cancel a drift on one side.

**Test.** `tests/engine/steps/test_true_rings.py`.
