"""A re-run is judged by its own number of slices in place of the detector's rows, and hides INCOMPLETE behind other
warnings.

Promises: R10 (a sweep has up to 1,000 centres), R9 and E14, R7 (an incomplete re-run's first warning says what is
missing).
Triggers, on a half acquisition of 200 x 64 with its axis at column 12:
  sweep: with tilt_deg 2, which is accepted for the whole volume, a sweep of 1,000 centres is refused as `offset_axis`.
  rows:  with tilt_deg 8, which is refused for the whole volume and by `reconstruct --rows`, a re-run of 4 rows is
  accepted.
  first: an incomplete re-run with a wrong centre has the report's finding as its first warning.
--control sweeps 100 centres, takes all rows, and gives the right centre.
Right behaviour: a re-run is refused exactly if the whole volume is, and its first warning says what is missing.
"""

import sys

import numpy as np
from rig import Scan, declare, ended, rod_scan, running, send

CONTROL = "--control" in sys.argv
half = rod_scan("g01/half", np.arange(40) * 9.0, 200, 64, 1)
half, short = Scan(half.name, half.angles_deg, 12.0, half.frames), rod_scan("g01/short", np.arange(90) * 2.0, 8, 128, 1)
with running("--workers", "1", "--worker-cores", "1", "--stores", "2") as c:
    declare(c, half.name, half.settings()), send(c, half.name, half.frames), ended(c, half.name)

    def ask(name, asked):
        return c.call("PUT", f"g01/half/reruns/{name}", json=asked).status_code

    sweep = {"row": 100, "centers": np.linspace(11, 13, 100 if CONTROL else 1000).tolist()}
    answers = {
        "sweep": (ask("whole2", {"tilt_deg": 2}), ask("sweep", {"tilt_deg": 2, "sweep": sweep})),
        "rows": (ask("whole8", {"tilt_deg": 8}), ask("rows", {"tilt_deg": 8, "row_range": [0, 200 if CONTROL else 4]})),
    }
    print("for the whole volume, and for the part:", answers)
    (
        declare(c, short.name, short.settings()),
        send(c, short.name, short.frames, short.keys()[:-1]),
        c.call("POST", "g01/short/cancel"),
    )
    c.call("PUT", "g01/short/reruns/anyway", json={"incomplete": True, "center": short.center + 4 * (not CONTROL)})
    print("the first warning:", first := ended(c, "g01/anyway")["warnings"][0])
wrong = [name for name, (whole, part) in answers.items() if whole != part] + ["first"] * ("INCOMPLETE" not in first)
print(f"BUG: {wrong}" if wrong else "right: parts are judged like the whole, and INCOMPLETE comes first")
sys.exit(int(bool(wrong)))
