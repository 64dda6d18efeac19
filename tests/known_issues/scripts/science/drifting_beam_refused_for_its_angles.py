"""E33, E34, E20: good scans in a drifting beam are not refused, and `--closing-flats` follows such a beam.

Trigger: a half turn with right angles, of a round sample that is centred to within a pixel, in a beam whose pattern
changes by 1 to 3% between the opening and the closing flats. Some such scans are refused: "the frames fit angles that
are ... times as large", also with `--closing-flats`, which makes their slices right.
Right: slices, and no word about the angles.
`--control` has the same samples in a steady beam.
"""

import numpy as np
from phantoms import CONTROL, counts, dxchange, error, reconstruct, rock, scratch, transmission, truth, verdict
from scipy.ndimage import gaussian_filter

angles, blamed = np.arange(360) * 0.5, 0
for columns, drift, seed in ((512, 0.01, 3), (160, 0.03, 6)):
    rng = np.random.default_rng(seed)
    parts = rock(0.34 * columns, 1.28 / columns, seed=seed, at=complex(*rng.uniform(-1, 1, 2)))
    pattern = gaussian_filter(rng.normal(size=(16, columns)), (4, columns / 40))
    change = np.exp((0 if CONTROL else drift) * pattern / pattern.std())
    beams = 18_000 * change ** ((np.arange(360) + 0.5) / 360)[:, None, None]
    projections = counts(beams * transmission(parts, angles, 1, columns, columns / 2 + 1.3))
    flats, darks = counts(18_000 * np.stack([change**0] * 10 + [change] * 10), 2), counts(np.zeros((5, 16, columns)))
    with scratch():
        got = reconstruct(dxchange(projections, flats, darks, angles), "--closing-flats", 10)
        trusted = reconstruct("scan.h5", "--closing-flats", 10, "--trust-angles")
    wrong = error(trusted.slices[8], truth(parts, columns, 0))
    print(
        f"{columns} columns: error {wrong:.3f} with --trust-angles; without it, saying {[line[:100] for line in got.complaints]}"
    )
    blamed += any("angles" in line for line in got.complaints)
verdict(
    bool(blamed), f"the angles are blamed in {blamed} of 2 scans whose angles are right", "the angles are not blamed"
)
