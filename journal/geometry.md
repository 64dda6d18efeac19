# One map for a tilt, shifts and a lens

**Problem.** A sample that drifts or jitters, and a lens that distorts, gave blurred slices, and the only cure was to rewrite the frames. The tilt's resampler takes raw counts, so it cannot move with the projection: the flat's pattern would move too.

**Chosen.** `Geometry` says which rows a task needs, and one native loop resamples each line from the band's line integrals, with Keys's cubic. It is a stage on [the seam for corrections](steps.md).

| The phantom of 256 columns, whose sound scan has 0.09 | Error without | With |
|---|---|---|
| A drift of 4 columns and 3 rows | 0.43 | 0.10 |
| Jitter of 1.5 pixels | 0.39 | 0.10 |
| A lens of 3% | 0.19 | 0.09 |

The centre was searched for in each. The loop takes 4.1 ns a pixel, or 4.7 with a lens. A slice of 3,000 x 2,048 then takes 160 to 215 ms on one busy core, against 100 to 115.
It first took 520 ms, because an `optimize` attribute on the function kept GCC from inlining the cubic.

| Decision | Why |
|---|---|
| A tilt alone keeps its old resampler, and only its margins come from `Geometry` | Scans of `fourier-9` need those bytes, and it leaves closing flats and rings late |
| A task has one band for all projections | An offset for each frame would save rows only for a large drift, and would change every fetch and the cache. Only [a helix](helix.md) has one |
| With shifts, stripes are [found first](steps.md#the-tail), from held lines | A stripe stays on its detector column, and so wanders in the shifted sinogram. A lens moves it alike in all projections, so the sum still finds it |
| The search and the report get corrected counts | Neither changed. Leaving out the report's findings was simpler, but then shifts with a wrong sign would pass in silence |
| The loop refuses a row that its band lacks | The band comes from 33 places along a bent line. Clamping would have made a slice depend on its task without a word. The refusal found a band that was too short beyond the detector's edge |
| NXtomo's translations are used only with a `NeXus_Coordinate_System` | Without it, y is up in some files and sideways in others. The signs follow the two systems' definitions, and were not checked against a real moving scan |
