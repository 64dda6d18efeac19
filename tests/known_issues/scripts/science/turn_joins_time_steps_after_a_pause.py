"""R17: "A turn ends after 360 degrees". So `--turn` picks one time step of a series.

Trigger: the stage turns steadily, and a half turn is recorded every 540 degrees: 0 to 179.5, 540 to 719.5, 1080 to
1259.5. The sample changes between them. The pause of 360.5 degrees is taken for a step of 0.5, so `--turn 0` blends the
first two time steps, `--turn 1` is the third, and `--turn 2` is refused.
Right: `--turn k` gives time step k.
`--control` records a half turn every 720 degrees.
"""

import numpy as np
from phantoms import CONTROL, TALL, dxchange, error, expose, reconstruct, rock, scratch, transmission, truth, verdict

states = [[*rock(55, at=3 + 2j), (0, 0, 0, size, size, TALL, -0.008)] for size in (4, 12, 20)]  # A pore grows.
steps = [np.arange(360) * 0.5 + k * (720 if CONTROL else 540) for k in range(3)]
shadow, wrong = (
    np.concatenate([transmission(parts, angles, 4, 160, 81.3) for parts, angles in zip(states, steps, strict=False)]),
    0,
)
with scratch():
    dxchange(*expose(shadow), np.concatenate(steps))
    for k in range(3):
        if (got := reconstruct("scan.h5", "--center", 81.3, "--turn", k)).slices is None:
            print(f"--turn {k}: {got.said.strip()}")
            wrong += 1
            continue
        errors = [round(error(got.slices[1], truth(parts, 160, 0)), 2) for parts in states]
        print(
            f"--turn {k}: errors against the three time steps {errors}, saying {[line[:90] for line in got.complaints]}"
        )
        wrong += errors[k] > 0.04
verdict(bool(wrong), f"{wrong} of 3 turns are not their time step", "each turn is its time step")
