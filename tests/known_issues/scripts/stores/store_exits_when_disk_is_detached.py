"""T5: "No node exits by itself, unless its disk is full or the ledger has gone back." Needs root.

Trigger: store-0's file system is detached while it runs, as systemd does when a device vanishes.
Right: the store runs on, passes frames on to the others, and reports its trouble, as it does with a disk that only
gives errors.
--control leaves the disk attached.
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
    if "--control" not in sys.argv:
        sh("umount", "--lazy", cluster.disks["store-0"].path)
        cluster.disks["store-0"].is_mounted = False
    if has_exited := until(lambda: cluster.processes["store-0"].poll() is not None, 10):
        print("its last words:", cluster.log("store-0")[-200:].strip())
print("BUG: the store has crashed" if has_exited else "OK: the store runs on")
sys.exit(has_exited)
