"""The report of a complete scan is an early one, made from frames of zeros that its slices do without.

Promises: E28 (the cluster gives the report that `reconstruct` gives), E29 (it is whole when the scan is complete), R15.
Trigger: a live scan whose last 60 of 180 projections are zeros, and whose detector pauses for 4 s before the last
frame.
--control sends the same frames without the pause.
Right behaviour: the report and warnings of `slicefarm reconstruct`.
"""

import json
import subprocess
import sys
import tempfile
import time

import numpy as np
from rig import declare, ended, rod_scan, running, send

CONTROL = "--control" in sys.argv
scan = rod_scan("g01/a", np.arange(180) * 2.0, 8, 128, 1)
scan.frames["projections"][120:] = 0
with tempfile.TemporaryDirectory() as folder:
    command = [
        "slicefarm",
        "reconstruct",
        scan.save(f"{folder}/a.h5"),
        "--out",
        f"{folder}/a.npy",
        "--center",
        str(scan.center + 3),
    ]
    subprocess.run(command, check=True, capture_output=True)
    want = json.load(open(f"{folder}/a.recipe.json"))["report"]
with running("--workers", "1", "--worker-cores", "1", "--stores", "2") as c:
    declare(c, scan.name, scan.settings() | {"center": scan.center + 3})
    send(c, scan.name, scan.frames, scan.keys()[:-1], threads=1)
    time.sleep(0 if CONTROL else 4)
    send(c, scan.name, scan.frames, scan.keys()[-1:])
    print(ended(c, scan.name)["state"])
    got = c.call("GET", scan.name + "/report").json()
for who, report in (("cluster", got), ("reconstruct", want)):
    print(
        who,
        {key: report[key] for key in ("projections", "center")},
        [finding["detail"][:90] for finding in report["findings"]],
    )
print("BUG: the complete scan's report is not that of reconstruct" if got != want else "right: the same report")
sys.exit(int(got != want))
