# False findings of sound scans

The report blamed five kinds of sound scan, and the search missed the centre of two. Earlier fixes had widened a limit, which
[hid true findings](bugs/engine/falling-beam-hid-a-moving-sample.md). So each attempt here measures the cause in the frames, and was kept only if it lost no true finding.

Each change was switched off and on by itself, on the same scans, with new seeds from 9100 on. The phantoms are those of `experiments/checks`.

| Change | Sound scans blamed, before and after | Faulty scans named, before and after |
|---|---|---|
| Where the views are mostly air, divide out the beam's level before asking whether the sample came suddenly | 16 and 6 of 30 that swing into view after the beam drops | 170 and 170 of 180 with leading flats |
| Count the change between neighbours in the air beside the sample as noise | 8 and 5 of 50 dense rods in a swaying beam | 82 and 82 of 100 starved ones in the wrong order |
| Call a wide sample shaken only if both halves of the picture shift together | 2 and 0 of 20 wide laminates, for `motion` | 55 and 55 of 60 shaken ones, a third of them laminates |
| Take the least misfit of a mirror image from a parabola through the axes tried | 1 and 0 of 20 wide laminates, for `unmirrored` | 61 and 61 of 80 with a tilt, a wrong scale or a rise |

The reports of the tooth and the pin are the same as in 0.8.0, whole, in 696 bands, and with ten wrong lists of angles.
So are the findings of 240 good and faulty phantoms of 80 kinds (seeds 9300 to 9302).

**A wrong guess** was that dividing out the beam's level would mend them all. The tests of agreement already ignore a line's level and slope. What misleads them is the beam's stripes.
The laminate's misfit had nothing to do with the beam. Its views edge on are so sharp that the gap between two tried axes left a tenth of the variation.

## The centre of a noisy array

The sharpest slice was the right one, but it had to beat every other centre by 8%, and an array is nearly as sharp about a few. It must now beat only the first guess and three quarters of the others.
Wrong centres fell from 6 to 3 of 60 arrays, and no right one was lost there or in 60 wound cylinders (seeds from 9200, on which the rule was chosen). In 76 further scans, from 9400 on, none changed between right and wrong.

## A half acquisition that still runs

Until nearly its end, the check had one pair of opposite views, which often misses a narrow overlap. The rows that missed it were called `unmirrored`, and that finding also withheld the centre that the others had found.
Now it waits for the axis or the last frame, and the check looks again at 205 and 250 degrees. The simulator's scan has its centre at half a turn, and had it at its end.
Of 20 random ones (seeds from 9500), 14 have it at 270 degrees, where 11 did, and none has a wrong one. The others' previews keep the detector's middle until the scan is nearly over.

## What failed

- With 16 early directions in place of 4, the simulator's half acquisition lost its early centre.
- Taking any centre that plainly beats the first guess spoiled 7 of 58 right centres of wound cylinders. Asking that it beat its own neighbours mended no array.
- Trying all centres, even when the first guess is sharper than its neighbours, mended none of 8 wrong centres in 48 laminates.
- The first measure of the air lost 5 of 21 refusals of starved, shuffled scans. The second look at those works on light and not on its logarithm, so it took the sample for the air. That look now does without it.
- For a wide, porous sample in a falling beam, `unmirrored` was dropped if the fine details mirrored as well as neighbouring views match, since stripes are broad.
  That cut the false findings from 6 to 2 of 30. But 2 of 10 warnings of a tilt of half a degree went too, with either of two limits, so it was not kept.
  The beam may have caused those two as well: of 20 such scans, 6 are named in a steady beam, and 8 in a falling one.

## A second round

The seeds are new, from 20000 on, but for one known case in each row.

| Change | Sound scans blamed, before and after | Faulty scans named, before and after |
|---|---|---|
| The test for level air allows for a weaker beam's noise. It had used the noise from before the drop | 12 and 0 of 41 that swing into view after the beam drops | 75 and 75 of 80 with leading flats |
| Views are not judged if the air goes to and fro by an eighth as much as they vary, and they vary by under 0.07 | 3 and 0 of 51 dense rods in a swaying beam | 20 and 20 of 20 shuffled ones with grains, in that beam |
| A misfit that the beam's dimming could explain is dropped if second differences mirror | 12 and 1 of 31 wide, porous samples in a falling beam | 30 and 30 of 32 faint ones that rise or move in that beam |

The last is the attempt that was given up above, and it does cost warnings of a tilt in a falling beam: 6 of 13 became 3 at half a degree, and 7 of 9 became 6 at two degrees.
In a steady beam, 1 and 8 are named. The warnings at half a degree were hardly more common than those of upright scans, so they told nothing.

## What is left

Flats in a beam that has settled can still get a warning. Their frames [can be those of a faulty scan](bugs/engine/sound-flats-refused-as-mixed-up.md). Four of six such false warnings would go
if the flats had to equal an end view to within the noise. That was not done, since a sample that stands a little askew for its flats would then pass unnamed.
