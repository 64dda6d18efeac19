# Flats of another exposure were thought to give wrong values

Admitted in the manual. A model testing the bridges from outside found no harm in it, and this entry bears that out.

Such flats multiply every transmission by one factor, which adds a constant to the sinogram. The engine pads each row with its edge values, so the ramp filter takes a constant out.
These are the largest changes of any pixel, as a share of the sample's value:

| Scan | Columns | The flats' exposure | Change | The slice's noise |
|---|---|---|---|---|
| Half a turn, also of a wide sample or with ring removal | 160 | 0.1 to 10 times | 0.02% | |
| A full turn | 160, 640, 1,600 | A quarter | 0.7%, 0.06%, 0.02% | 11%, 5%, 9% |
| An offset axis | 160, 640, 1,600 | A quarter | 0.4%, 0.1%, 0.05% | 8%, 13%, 24% |
| An offset axis and a wide sample | 160, 640, 1,600 | A quarter | 2%, 0.5%, 0.2% | 30%, 66%, 118% |

What is left lies where the two halves of a turn are blended, and shrinks with the pixels. The mean changed by about a part in 100,000 at most, and no found centre moved.

So nothing was changed. Scaling in the bridge would alter the only copy of the flats, and would overflow just where a shorter exposure is needed. The warning stays, since the dark current does depend on the exposure, and tomoscan takes no darks for the flats.

**Test.** `tests/engine/test_flat_exposure.py`. It replaces an expected failure that looked only for the warning's words.
