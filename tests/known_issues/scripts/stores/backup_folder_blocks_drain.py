"""D11, D20: stray files do not hold up a drain, and "Other files are ignored" (docs/deployment.md, Formats).

Trigger: an operator has kept a copy of a scan's folder beside it, as `blobs/ID.bak`, as one does before restoring it
from a backup. Later that store is drained.
Right: the drain ends, with `scans_to_move` 0.
--control makes no such folder.
"""

import shutil
import sys

import numpy as np
from outside_client import rod_scan
from rig import rig, until

scan = rod_scan("g01/a", np.arange(60) * 3.0, 8, 64, 1)
with rig(stores=3, workers=1) as cluster:
    cluster.open(scan)
    cluster.send(scan, scan.keys())
    cluster.wait(scan)
    cluster.settle()
    folder = cluster.data["store-0"] / "blobs" / cluster.id_of(scan.name)
    if "--control" not in sys.argv:
        shutil.copytree(folder, folder.with_suffix(".bak"))
    cluster.ask("PUT", "cluster/draining/store-0").raise_for_status()

    def store():
        return next(each for each in cluster.state()["stores"] if each["name"] == "store-0")

    is_drained = until(lambda: store()["scans_to_move"] == 0, 45)
    print(store(), "\nits own pack is", "still there" if (folder / "pack").exists() else "gone")
    print(*[line for line in cluster.log("coordinator-0").splitlines() if "still holds" in line][:1])
print("OK: the store was drained" if is_drained else "BUG: after 45 s the drain has not ended")
sys.exit(not is_drained)
