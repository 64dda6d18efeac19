"""E34, R17: the report's advice makes a scan better. `blended_turns` says: "Choose one turn with --turn."

Trigger: 600 projections in golden steps, with the sample 3 pixels further along after the first 300. The report says
that there are "about 18 turns", which are its own stretches of 33 projections. `--turn` counts real turns, which here
have three projections. So following the advice gives a slice of three views, with exit 0 and no word of how few they
are.
Right: advice that gives a slice at least as good as the blended one (`--pick-projections 0-299` has 0.03), or a
refusal of `--turn`.
`--control` takes the same projections in even steps, over two turns.
"""

import numpy as np
from phantoms import CONTROL, dxchange, error, expose, reconstruct, rock, scratch, transmission, truth, verdict

parts, wrong = rock(55, at=3 + 2j), 0
later, true = [(x + 3, *rest) for x, *rest in parts], truth(parts, 160, 0)
for step in (1.2,) if CONTROL else (111.2461, 137.5078):
    angles = np.arange(600) * step % 360
    shadows = [transmission(parts, angles[:300], 4, 160, 81.3), transmission(later, angles[300:], 4, 160, 81.3)]
    with scratch():
        blended = reconstruct(dxchange(*expose(np.concatenate(shadows)), angles), "--center", 81.3)
        print(f"steps of {step}: error {error(blended.slices[1], true):.2f}, saying {blended.complaints}")
        if (
            "--turn" in blended.said
            and (advised := reconstruct("scan.h5", "--center", 81.3, "--turn", 0)).slices is not None
        ):
            print(f"  with --turn 0: error {error(advised.slices[1], true):.2f}, saying {advised.complaints}")
            wrong += error(advised.slices[1], true) > error(blended.slices[1], true)
verdict(bool(wrong), "following the report's advice gives a far worse slice, with no warning", "the advice helps")
