"""E34: `blocked_views` names projections that are hidden, and advises: "leave them out with --skip-projections".

Trigger: a faultless half acquisition of a sample four times as long as it is wide, with the axis 45 columns from the
edge. Seen end on, all of it is in the overlap, so those views hold twice the usual attenuation and are called blocked.
Following the advice makes a missing wedge, and far worse slices.
Right: no such finding.
`--control` makes the sample round.
"""

import numpy as np
from phantoms import CONTROL, TALL, dxchange, error, expose, reconstruct, scratch, transmission, truth, verdict

angles, harmed = np.arange(900) * 0.4, 0
for seed, center in enumerate((43.0, 45.3, 49.6)):
    rng, reach = np.random.default_rng(seed), 392 - center
    parts = [(0, 0, 0, 0.95 * reach, (0.95 if CONTROL else 0.24) * reach, TALL, 0.003)]
    parts += [(x * reach, rng.uniform(-0.1, 0.1) * reach, 0, 8, 8, TALL, 0.003) for x in rng.uniform(-0.7, 0.7, 14)]
    with scratch():
        got = reconstruct(
            dxchange(*expose(np.repeat(transmission(parts, angles, 1, 400, center), 8, 1)), angles), "--center", center
        )
        true = truth(parts, got.slices.shape[1], 0)
        print(f"axis at {center}: error {error(got.slices[1], true):.3f}, saying {got.complaints}")
        for finding in (one for one in got.recipe["report"]["findings"] if one["code"] == "blocked_views"):
            runs = ",".join(f"{first}-{last}" for first, last in finding["projections"])
            advised = reconstruct("scan.h5", "--center", center, "--skip-projections", runs)
            print(f"  with --skip-projections {runs}: error {error(advised.slices[1], true):.3f}")
            harmed += error(advised.slices[1], true) > error(got.slices[1], true)
verdict(
    bool(harmed),
    f"in {harmed} of 3 good scans, the advice to skip views makes the slices worse",
    "no good view is called blocked",
)
