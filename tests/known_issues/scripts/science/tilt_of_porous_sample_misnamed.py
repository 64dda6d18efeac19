"""E32, E30, E8: `tilt` names a tilt and a centre if the axis's column changes by over one across the rows.

Trigger: an ordinary half turn of a porous cylinder that stays in view (pores of 5 pixels, 512 x 128), about an axis
that is tilted by 1 degree, so that its column changes by 2.2. Opposite views of one detector row then cut other pores,
and the report says `unmirrored`: "The axis leans along the beam, or the angles are off ... scan a small sample that
stays in view". It does not mention a tilt, and its centre, tilt and moves are all null. The same warning stays when the
true `--tilt-deg` is given, although the slices are then right.
Right: a `tilt` finding near 1 degree without the flag, and no finding with it.
`--control` has an upright axis, and expects no finding.
"""

import numpy as np
from phantoms import CONTROL, dxchange, expose, foam, reconstruct, scratch, verdict

tilt, angles, wrong = 0 if CONTROL else 1, np.arange(360) * 0.5, 0
for seed in range(2):
    with scratch():
        dxchange(*expose(foam(220, 0.003, angles, 128, 512, 259.3, tilt, pore=5, seed=seed)[0]), angles)
        plain, corrected = reconstruct("scan.h5"), reconstruct("scan.h5", "--tilt-deg", tilt)
    for name, got in (("without the flag", plain), (f"with --tilt-deg {tilt}", corrected)):
        report = got.recipe.get("report", {})
        figures = {key: report.get(key) for key in ("center", "tilt_deg", "move_x_px")}
        print(f"sample {seed} {name}: {figures}, findings {got.codes}" if got.recipe else f"refused: {got.said}")
    wrong += plain.codes != ["tilt"] * bool(tilt) or bool(corrected.codes) or corrected.slices is None
verdict(
    bool(wrong),
    f"the tilt is not named, or is blamed on other causes, in {wrong} of 2 samples",
    "the report tells the axis rightly",
)
