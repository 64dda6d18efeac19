"""D20: a draining store empties, and `drain` "returns once it can be stopped". Needs root.

docs/retention.md: "If it gets no further, fewer than two other machines are up and have room, or a blob is damaged and
has no sound copy."
Trigger: store-0's file system turns read-only, as one does after an error. The operator drains the store, to replace
its disk.
Right: once all its data is on the two other machines, `scans_to_move` is 0.
--control leaves the disk writable.
"""

import sys

import numpy as np
from outside_client import rod_scan
from rig import keep_mounts_private, rig, sh, until

keep_mounts_private()
scan = rod_scan("g01/a", np.arange(60) * 3.0, 8, 64, 1)
with rig(stores=3, workers=1, on_disks={0: 300}) as cluster:
    cluster.open(scan)
    cluster.send(scan, scan.keys())
    cluster.wait(scan)
    cluster.settle()
    scan_id = cluster.id_of(scan.name)
    if "--control" not in sys.argv:
        # As after an error. A plain remount is refused while the store has a file open for writing.
        sh("mount", "-o", "remount,abort", cluster.disks["store-0"].path)
    cluster.ask("PUT", "cluster/draining/store-0").raise_for_status()

    def store():
        return next(each for each in cluster.state()["stores"] if each["name"] == "store-0")

    is_drained = until(lambda: store()["scans_to_move"] == 0, 45)
    moved = sum({"store-1", "store-2"} <= cluster.copies(scan_id, f"{kind}/{k}").keys() for kind, k in scan.keys())
    print(f"{moved} of {len(scan.keys())} frames are on both other stores;", store())
    print(
        f"store-0 has logged {cluster.log('store-0').count('Traceback')} tracebacks; health:",
        cluster.state()["health"]["summary"],
    )
print("OK: the store was drained" if is_drained else "BUG: after 45 s the drain has not ended")
sys.exit(not is_drained)
