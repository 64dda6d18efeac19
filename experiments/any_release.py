"""The scaled tail of whichever release's `slicefarm` is first on PATH, through the command line and plain HTTP alone.

    PYTHONPATH=../shared python experiments/any_release.py plain ordinary

The scans and caps are those of `outside_features.py ordinary`. The first version knows only `plain`.
"""

import sys

import numpy as np
from outside_features import Processed, grains, running, tail_of

_ROWS, _COLUMNS, _ANGLES, _FPS = 160, 640, 900, 30
_CLUSTER = "--workers 6 --worker-cores 1 --stores 3 --link-mb-s 7.31 --gups 0.512"
_CASES = {"plain": {}, "ordinary": {"center": None, "remove_rings": True, "closing_flats": 4}}

if __name__ == "__main__":
    angles_deg, center = np.arange(_ANGLES) * 180 / _ANGLES, _COLUMNS / 2 + 6.3
    frames = grains(angles_deg, _ROWS, _COLUMNS, center, seed=2, drift=0.01)
    with running(*_CLUSTER.split()) as cluster:
        for case in sys.argv[1:]:
            scan = Processed(f"g-{case}/scan", angles_deg, center, frames, _FPS, _CASES[case])
            tail_s = tail_of(cluster, scan)
            cluster.check(scan, scan.reference())
            print(f"{case}: tail {tail_s:.2f} s, and every slice is right")
