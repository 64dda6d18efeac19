# `export --stack` took air, noise and repeats for evidence

Found by a model testing exports from outside, with the four scripts `unattended/stack_*`. The project had admitted the last row itself. Each export ended with status 0.

| How it showed | Cause | Fix |
|---|---|---|
| A sample's halves were swapped | The true overlap did not match, and the other way round air met air | A direction needs an overlap in which both scans change alike from slice to slice |
| A lattice's true offsets moved by a period | Noise chose among equal minima | The given offset's valley wins among rivals. Between rivals, the export is refused. A correction needs the same evidence as a direction |
| A scan moved sideways by 10 pixels | Any peak of a correlation was believed | The shift must raise the correlation by more than chance does |
| Four slices were dropped | A corrected offset was negative | Offsets are counted from the top scan after the corrections |
| Noise hid a mismatch | Slices were always compared at 256 pixels | They are binned until the noise is slight, to 32 pixels at the least |

Shared detail was the first idea for evidence. But a holder that runs through both scans has it in either direction, and so do rings. Differences between slices have neither.
The first version of that found evidence in the rounding errors of a noise-free rod, so a change now has a least size.

Of 90 wrong pairs like those in [the first measurement](../../stacks.md), 2 now pass with noise as large as the contrast (16% before), 16 with three times that (all before), and 52 with six times. All 10 right pairs pass each time.
A pair that passes without evidence keeps the given offset.

The cost: heights in millimetres are refused if the true overlap shows nothing, and a few more slices are read. `tests/export/test_stacks.py` has a test for each row.
