"""E5: projections from one direction share its weight, so repeats and further turns lower the noise.

Trigger: a step scan with ten exposures at each angle, whose angles are the encoder's, which jitters by 0.001 degrees.
Only angles within 0.0001 degrees count as one direction. So the lowest and the highest of the ten get nearly all the
weight, eight tenths of the dose are thrown away, and nothing is said. The same goes for five turns that are averaged.
Right: about the noise of the same frames with the planned angles, which is that of a plain backprojection.
`--control` records the planned angles.
"""

import numpy as np
from phantoms import CONTROL, counts, dxchange, reconstruct, rock, scratch, transmission, verdict

worst = 0.0
for name, planned in {
    "ten exposures at each angle": np.repeat(np.arange(180.0), 10),
    "five turns": np.arange(1800.0),
}.items():
    light = 1000 * np.repeat(transmission(rock(55), planned, 1, 160, 81.3), 2, 1)
    frames = counts(light), np.full((1, 2, 160), 1100, "<u2"), np.full((1, 2, 160), 100, "<u2")
    read = planned + np.random.default_rng(0).normal(0, 0 if CONTROL else 0.001, len(planned))
    with scratch():
        results = [reconstruct(dxchange(*frames, angles), "--center", 81.3) for angles in (planned, read)]
    noises = [np.diff(result.slices, axis=0).std() for result in results]  # The two rows differ only in their noise.
    print(f"{name}: {noises[1] / noises[0]:.2f} times the noise of the planned angles, saying {results[1].complaints}")
    worst = max(worst, noises[1] / noises[0])
verdict(worst > 1.2, f"a jitter of 0.001 degrees makes the slices {worst:.1f} times as noisy", "all exposures count")
