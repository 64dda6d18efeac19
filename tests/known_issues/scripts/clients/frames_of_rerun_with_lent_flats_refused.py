"""The frames of a re-run with `--flats-from` cannot be exported if the original has more closing flats than the lender
has flats.

Promise: X12 (`--frames` works "also for a re-run's rows and settings").
Trigger: a scan with `--closing-flats 5`; a re-run of it with the 4 flats of another scan; `export --frames` of that
re-run.
Right behaviour: a file from which `reconstruct` gives the re-run's bytes.
"""

from pathlib import Path

import numpy as np
from common import CONTROL, cluster, rod, save, sf, verdict

with cluster():
    angles = np.arange(180.0)
    save("a.h5", rod(angles, flats=10), angles), save("lender.h5", rod(angles, seed=2, flats=4), angles)
    sf("submit", "a.h5", "--scan", "g/a", "--center", 49.25, *([] if CONTROL else ["--closing-flats", 5]), quiet=True)
    sf("submit", "lender.h5", "--scan", "g/lender", "--center", 49.25, quiet=True)
    sf("rerun", "g/a", "again", "--flats-from", "g/lender")
    sf("export", "g/again", "cluster.npy", quiet=True)
    if right := not sf("export", "g/again", "frames.h5", "--frames", check=False).returncode:
        sf("reconstruct", "frames.h5", "--out", "own.npy", quiet=True)
        right = Path("own.npy").read_bytes() == Path("cluster.npy").read_bytes()
verdict(not right, "the re-run's frames cannot be taken home", "the exported frames give the re-run's bytes")
