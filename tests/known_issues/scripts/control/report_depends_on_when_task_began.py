"""The report of a scan without a given centre depends on whether its tasks began before the centre was found.

Promise: E28 (the cluster gives the report that `reconstruct` gives).
Trigger: a half turn without a centre, whose sample leaves the view, on a worker with memory_mb = 1, so that most tasks
begin after the search. A restarted worker does the same. --control leaves the memory as it is.
Right behaviour: the report of `slicefarm reconstruct`.
"""

import json
import subprocess
import sys
import tempfile
import time

import numpy as np
from rig import Scan, configure, declare, ended, running, send

CONTROL = "--control" in sys.argv
rng, angles = np.random.default_rng(1), np.arange(180) * 1.0
offsets = np.arange(128) - (72 + 45 * np.cos(np.radians(angles)))[:, None, None] + np.zeros((1, 64, 1))


def expose(transmission):
    return rng.poisson(20_000 * transmission).astype("<u2")


frames = {"darks": np.zeros((0, 64, 128), "<u2"), "flats": expose(np.ones((4, 64, 128)))}
frames["projections"] = expose(np.exp(-0.03 * np.sqrt(np.clip(144 - offsets**2, 0, None))))
scan = Scan("g01/a", angles, None, frames)
with tempfile.TemporaryDirectory() as folder:
    subprocess.run(
        ["slicefarm", "reconstruct", scan.save(f"{folder}/a.h5"), "--out", f"{folder}/a.npy"],
        check=True,
        capture_output=True,
    )
    want = json.load(open(f"{folder}/a.recipe.json"))["report"]
with running("--workers", "1", "--worker-cores", "1", "--stores", "2") as c:
    if not CONTROL:
        configure(c, workers={"memory_mb": 1})
    assert (reply := declare(c, scan.name, scan.settings() | {"fps": 10})).status_code == 201, reply.text
    send(c, scan.name, frames, scan.keys()[:-1]), time.sleep(2), send(c, scan.name, frames, scan.keys()[-1:])
    print(ended(c, scan.name)["state"])
    got = c.call("GET", scan.name + "/report").json()
for key in (key for key in want if got[key] != want[key]):
    print(f"{key}: the cluster has {str(got[key])[:120]}, and reconstruct {str(want[key])[:120]}")
print("BUG: the report is not that of reconstruct" if got != want else "right: the same report")
sys.exit(int(got != want))
