# Ring removal cut a crack into a tube beside the axis

Found by a model testing the engine from outside. Script: `science/ring_removal_splits_a_tube`.

**How it showed.** With `--remove-rings`, the wall of a capillary a few pixels off the axis lost up to half of its value. So did a wire. Nothing was said.

**Cause.** In half a turn, an offset along y keeps the shadow near one turning point for most of the angles, so it passed for a stripe. The only
guard was a partner mirrored about the axis, which such a shadow lacks.

**Fix.** `engine/moving.py` compares 28 parts of the angles. A would-be stripe is the sample's if one part is so like another, shifted by up to 4 columns,
that no such stripe can have stayed behind. It needs no symmetry, so it holds for wires, at any strength and with `bin`.

**Failed attempts.** Sparing every column where something moves kept all tubes, but left the pin's wide and partial stripes in. Asking whether
removal makes the parts less alike failed at strength 3, which takes out the whole wall and leaves them very alike.

**Counts.** `python -m experiments.tubes --seeds 40 --first-seed 1000`, whose seeds were not tuned to, makes 120 tubes, wires and pins 0.5 to 20 pixels off the axis.
These had a value changed by over 10% of the rod's:

| Strength, bin | 0.7.0 | Its worst | Now | The worst |
|---|---|---|---|---|
| 1, 1 | 34 | 80% | 1 | 10% |
| 3, 1 | 65 | 75% | 1 | 10% |
| 1, 2 | 25 | 60% | 0 | 5% |
| 3, 2 | 52 | 66% | 1 | 12% |

Among the 30 tubes of the first seeds, two for each bin still change by up to 23% at strength 3.

**Cost.** A stripe that lies on a slowly moving wall may stay. `python -m experiments.rings` gives the tooth's and the pin's errors to within 0.003 of those before.
For 1,500 projections of 2,048 columns on a busy machine, a slice with ring removal took 114 ms instead of 78, and 136 instead of 105 at strength 3.
Strength 1 holds 168 more bytes for each pixel of a row. Slices with ring removal have other bytes, so the engine is now `fourier-7`.

**Test.** `test_a_tube_or_a_wire_beside_the_axis_is_not_taken_for_stripes` in `tests/engine/test_rings.py`.

**The first fix had two faults**, which a model testing it from outside found. With a strength over 1, a tube a third of a pixel off the axis lost
up to half of a wall: only one wall was seen to move, and sparing it left the other without a partner. Partners are now sought first. And stripes
that creep by a column were spared, so that 88% of their rings stayed instead of 32%. A slight move now counts only for a shape with a mirror image, or
one that comes and goes. Asking only for a stripe of the same sign near the mirror column still left 70%. Both have tests in the same file.
