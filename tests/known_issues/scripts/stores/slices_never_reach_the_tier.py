"""D22: with `placement = "nodes"`, slices move to the tier in the background.

Trigger: plain use behind a slow link, which is what that placement is for. `up --placement nodes --link-mb-s 2` with
ten stores in all, and one scan of twelve slices of 2048 x 2048. The link could carry them in about 40 s.
Right: within three times that, no slice is left beside the workers.
--control gives the link 10 MB/s.
"""

import sys
import time

import numpy as np
from outside_client import rod_scan, running

link_mb_s = 10 if "--control" in sys.argv else 2
scan = rod_scan("g01/a", np.arange(30) * 6.0, 12, 2048, 1)
flags = "--workers", "4", "--worker-cores", "1", "--stores", "6", "--placement", "nodes", "--link-mb-s", str(link_mb_s)
with running(*flags) as cluster:

    def slices_on(pattern: str) -> dict[str, int]:
        indexes = cluster.file.parent.glob(f"{pattern}/blobs/*/index")
        lines = [
            line.split() for index in indexes for line in index.read_text().splitlines() if line.startswith("slices.")
        ]
        return {line[0]: int(line[2]) for line in lines}

    cluster.open(scan)
    cluster.send(scan, scan.keys())
    cluster.wait(scan, 120)
    began, needed_s = time.monotonic(), sum(slices_on("*store-*").values()) / 1e6 / link_mb_s
    print(f"the link needs {needed_s:.0f} s for these slices")
    while slices_on("node-store-*") and time.monotonic() - began < max(30, 3 * needed_s):
        time.sleep(1)
    left, moved = slices_on("node-store-*"), slices_on("store-*")
    state = cluster.http.get(f"{cluster.endpoints[0]}/v1/cluster", headers=cluster.headers).json()
    print(
        f"after {time.monotonic() - began:.0f} s, {len(moved)} of {scan.rows} are in the tier. Health: {state['health']['summary']}"
    )
    log = (cluster.file.parent / "logs/coordinator-0.log").read_text().splitlines()
    print(*[line[line.index('"message"') :] for line in log if "Cannot copy" in line][:1])
print(
    "BUG: the copies time out together, again and again, and the slices stay beside the workers"
    if left
    else "OK: the slices have moved"
)
sys.exit(bool(left))
