"""E33, E34, E17: `wrong_angles` is for wrong angles. Counts at the dark's level, "as the shadow of something opaque",
are clamped.

Trigger: a half turn with right angles, of a cylinder so dense that its middle lets hardly a count through: a beam of
2,000 counts and a largest line integral of 10. `reconstruct` and `submit` refuse the file: "The angles cannot be right
... Check the angles, their units and the order of the projections." Nothing says that the sample is too dense.
Right: slices, with a warning about the counts, and no word about the angles.
`--control` has a largest line integral of 5.
"""

import numpy as np
from phantoms import CONTROL, dxchange, expose, reconstruct, rock, scratch, transmission, verdict

angles, blamed = np.arange(400) * 0.45, 0
for seed in range(3):
    parts = rock(
        150, (5 if CONTROL else 10) / 300, seed=seed, at=complex(*np.random.default_rng(seed).uniform(-8, 8, 2))
    )
    with scratch():
        got = reconstruct(
            dxchange(*expose(np.repeat(transmission(parts, angles, 1, 400, 203.3), 16, 1), 2000, seed), angles)
        )
    print(
        f"sample {seed}: {'refused' if got.slices is None else 'slices'}, saying {[line[:130] for line in got.complaints]}"
    )
    blamed += any("angles" in line for line in got.complaints)
verdict(
    bool(blamed), f"the angles are blamed in {blamed} of 3 scans whose angles are right", "the angles are not blamed"
)
