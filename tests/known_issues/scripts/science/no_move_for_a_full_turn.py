"""E31: "If the sample leaves the view, `move_is_lower_bound` is set", and the move has the right direction. The manual
excepts only half acquisitions.

Trigger: a turn of 360 degrees whose axis is 3% of the width from the middle, which is no half acquisition, and a sample
that swings out of the view. `leaves_view` says to centre the sample, but the moves are null and there is no advice.
Right: the moves that the same scan gets with its axis in the middle.
`--control` has the axis 1% from the middle.
"""

import numpy as np
from phantoms import CONTROL, dxchange, expose, reconstruct, rock, scratch, transmission, verdict

angles, missing = np.arange(400) * 0.9, 0
for at in (160 + 60j, -90 + 170j):
    shadow = np.repeat(transmission(rock(70, at=at), angles, 1, 400, 203.5 if CONTROL else 211.5), 4, 1)
    with scratch():
        got = reconstruct(dxchange(*expose(shadow), angles))
    report = got.recipe["report"]
    print(
        f"sample at {at}: slices of {got.slices.shape[1]}, findings {got.codes}, moves {report['move_x_px']}, {report['move_y_px']}"
    )
    missing += report["move_x_px"] is None
verdict(bool(missing), "the sample leaves the view, but no move is advised", "a move is advised")
