"""D9, D6: "Restoring the scan's folder ... brings it back", and "No data is called lost while a sound copy is in its
place".

Trigger: both copies of a frame are damaged, so it is lost. The operator does as docs/retention.md says: stops a store,
restores its folder of the scan from a backup, and starts it. That store holds other scans too: here 90,000 tiny frames,
which its scrubbing takes as long over as 9 GB. (It takes a day over 4 TB.)
Right: the frame can be read soon after the store is back, and the alarm ends.
--control leaves the other scans out.
"""

import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from outside_client import rod_scan
from rig import rig, until

FRAMES = 15_000
with rig(stores=2, workers=1) as cluster:
    blobs = cluster.data["store-0"] / "blobs"
    scans = [rod_scan(f"g01/a{k}", np.arange(30) * 6.0, 4, 32, 1) for k in range(30)]
    for scan in scans:
        cluster.open(scan)
        cluster.send(scan, scan.keys())
    for k in range(0 if "--control" in sys.argv else 6):
        name, angles = f"g01/other{k}", (np.arange(FRAMES) * 180 / FRAMES).tolist()
        settings = {
            "rows": 1,
            "columns": 8,
            "angles_deg": angles,
            "flats": 0,
            "flat_value": 1000,
            "center": 3.5,
            "fps": 3000,
        }
        urls = cluster.call("PUT", name, json=settings).json()["ingest"]
        numbers = [",".join(map(str, range(first, first + 60))) for first in range(0, FRAMES, 60)]
        with ThreadPoolExecutor(4) as pool:
            assert all(
                pool.map(
                    lambda some: cluster.call("PUT", f"{name}/projections/{some}", urls, data=b"\1\2" * 8 * 60).ok,
                    numbers,
                )
            )
    cluster.settle()
    order = os.listdir(blobs)  # A store scrubs in this order.
    scan_id, scan = max(((cluster.id_of(each.name), each) for each in scans), key=lambda pair: order.index(pair[0]))
    shutil.copytree(blobs / scan_id, backup := cluster.folder / "backup")

    for store, (offset, size) in cluster.copies(scan_id, "projections/5").items():
        with (cluster.data[store] / "blobs" / scan_id / "pack").open("r+b") as pack:
            os.pwrite(pack.fileno(), b"damage", offset + size // 2)

    def read():
        return cluster.ask("GET", f"scans/{scan.name}/projections/5")

    assert until(lambda: not read().ok and cluster.status(scan.name)["lost"], 30)

    cluster.stop("store-0")
    shutil.rmtree(blobs / scan_id)
    shutil.copytree(backup, blobs / scan_id)
    cluster.start("store-0")
    time.sleep(2)
    assert until(lambda: all(store["healthy"] for store in cluster.state()["stores"]), 30)
    began = time.monotonic()
    is_right = until(lambda: read().content == scan.frames["projections"][5].tobytes(), 45, 1)
    print(
        f"{time.monotonic() - began:.0f} s after the restore, the read gets {read().status_code}; lost: {cluster.status(scan.name)['lost']}"
    )
    print("slicefarm ready:", cluster.ready(10))
    if not is_right:
        cluster.stop("store-0")
        shutil.rmtree(cluster.data["store-0"] / "damaged")
        cluster.start("store-0")
        print(
            "without the store's folder `damaged`, the frame is",
            "back" if until(lambda: read().ok, 15) else "still not back",
        )
print(
    "OK: the restore brought the frame back"
    if is_right
    else "BUG: the frame is still called lost, with a sound copy in its place"
)
sys.exit(not is_right)
