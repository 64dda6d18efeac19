"""The exported frames of a re-run of some rows give other bytes, if some projections are zero in just those rows.

Promise: X12 (`reconstruct` of exported frames gives the cluster's bytes, "also for a re-run's rows").
Trigger: a counting detector loses the beam for five projections of a full turn, which then hold one stray count each.
A re-run of some rows is exported with `--frames`, and reconstructed. In the control, the stray counts are in those
rows.
Right behaviour: the re-run's bytes.
"""

import numpy as np
from common import CONTROL, cluster, rod, save, sf, verdict

with cluster():
    frames = rod(angles := np.arange(0, 360, 2.0))
    frames["darks"][:], frames["projections"][70:75] = 0, 0
    frames["projections"][70:75, 5 if CONTROL else 0, 10] = 1
    save("a.h5", frames, angles)
    sf("submit", "a.h5", "--scan", "g/a", "--center", 49.25, quiet=True)
    sf("rerun", "g/a", "rows", "--rows", "4:8")
    sf("export", "g/rows", "cluster.npy", quiet=True)
    sf("export", "g/rows", "frames.h5", "--frames", quiet=True)
    sf("reconstruct", "frames.h5", "--out", "own.npy")
    own, right = np.load("own.npy"), np.load("cluster.npy")
off = np.sqrt(np.mean((own - right) ** 2) / np.mean(right**2))
verdict(own.tobytes() != right.tobytes(), f"the slices differ by {off:.1e} of their RMS", "the bytes are the same")
