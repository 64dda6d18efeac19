# A helix's drift, sweeps and warnings

A model testing the corrections of 0.11.0 against known samples found these.

| How it showed | Cause | Fix |
|---|---|---|
| With a drift of 12 rows, 20 inner slices were wrong | Their projections were chosen without the shifts | A window runs from where its height comes into view for good to where it first leaves. This is `fourier-11` |
| A sweep of the rise kept a wrong rise's centre | Only the tilt was known to move the centre | Each rise has its own search |
| Its slices had two widths, and could not be read | They were made alike only if each had a centre | They always are |
| A sweep of the tilt failed behind shifts or a lens | Rounded margins were equal, and the first value's rows were read | The steepest value's are |
| A short helix with shifts and ring removal failed | Its storey picked all projections, and the angles were then halved | A storey has only its own angles |
| A lost beam left a wedge with no warning | Only frames that half of all slices lacked were looked at | Any bad frame counts, for the slices that it shows |
| A gap between modules was called a wedge and a dead detector | All slices' unlit projections were joined, and a slice's pixels were those of one row | Unlit rows count as neither |
| A stack misplaced a helix | Slice 0 was taken for row 0, and the stage's height was its median | Both count from the first projection |

**The volume stays that of the helix alone**, since clients work out its size without knowing the engine. A drift can so take the outermost slices out of view, and a warning names them.

**A stray shift** would cut every window that it is in, or near. Where that leaves under half a turn, the places are sorted first, which passes over a few strays.

**Tests.** The second half of `tests/engine/steps/test_helix.py`, and `test_a_helix_lies_at_its_first_slice` in `tests/export/test_stacks.py`.
