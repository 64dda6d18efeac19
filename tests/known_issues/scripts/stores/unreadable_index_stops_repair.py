"""D11, D1: "A torn, damaged or missing pack index loses nothing", and "the store rebuilds what it lacks". Needs root.

Trigger: one sector of one scan's `index` on store-0 goes bad, so that reading it gives EIO. The pack is whole.
Right: the store rebuilds the index from the pack, or repair does without it, and `slicefarm ready` succeeds. With
store-1 stopped after that, every frame can be read.
--control fills that sector with zeros instead. --three-stores adds a store that repair can use.
"""

import errno
import os
import sys
import time

import numpy as np
from faulty_medium import FaultyDisk
from outside_client import rod_scan
from rig import keep_mounts_private, rig

keep_mounts_private()
stores = 3 if "--three-stores" in sys.argv else 2
scan = rod_scan("g01/a", np.arange(60) * 3.0, 8, 64, 1)
with rig(stores=stores, workers=1, on_disks={0: 300}, disk_type=FaultyDisk) as cluster:
    cluster.open(scan)
    cluster.send(scan, scan.keys())
    cluster.wait(scan)
    cluster.settle()
    index = cluster.data["store-0"] / "blobs" / cluster.id_of(scan.name) / "index"
    if "--control" in sys.argv:
        with index.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(512), 0)
    else:
        cluster.disks["store-0"].spoil(index, 0, errno.EIO)
    time.sleep(10)
    print("slicefarm ready:", cluster.ready(20))
    cluster.stop("store-0"), cluster.start("store-0")
    is_ready, text = cluster.ready(40)
    print("slicefarm ready, after a restart of store-0:", text)
    print("health:", cluster.state()["health"]["summary"])
    cluster.stop("store-1")
    time.sleep(4)
    unread = sum(not cluster.ask("GET", f"scans/{scan.name}/{kind}/{k}").ok for kind, k in scan.keys())
    print(f"with store-1 stopped, {unread} of {len(scan.keys())} frames cannot be read")
is_right = is_ready and not unread
print(
    "OK: the index was done without"
    if is_right
    else "BUG: a whole pack is useless because of its index, and repair never ends"
)
sys.exit(not is_right)
