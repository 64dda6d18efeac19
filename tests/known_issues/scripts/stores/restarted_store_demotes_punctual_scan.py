"""F12: "Live frames go first, and earlier scans first." Only "a frame that is over 1 s ahead of its time by `fps` waits".

Trigger: store-0 restarts during a scan. The detector resends what it holds, the oldest first, and goes on at its declared
rate. No frame is ever sent before its time. Later the way between the stores gets too slow (tc) for this scan and a later
one together, though it would do for this one alone.
Right: the earlier scan's frames are saved, and the later one's are refused. --control does not restart the store. It needs root.
"""

import collections
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import requests
from outside_client import Scan
from rig import rig, sh, until

if not os.environ.get("HAS_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"HAS_OWN_NETWORK": "1"})
sh("ip", "link", "set", "lo", "up", "mtu", 9000)
control, FPS = "--control" in sys.argv, 20
noise = np.random.default_rng(1).integers(1, 60_000, (1, 256, 256), np.uint16)
frames = {"projections": np.broadcast_to(noise, (2000, 256, 256)), "flats": noise, "darks": noise}
earlier, later = (
    Scan(f"g01/{name}", np.arange(2000) * 0.09, 128, frames, fps) for name, fps in (("a", FPS), ("b", 2 * FPS))
)
with rig(stores=2, workers=1) as cluster, ThreadPoolExecutor(200) as pool:
    answers, is_over = {scan.name: collections.Counter[int]() for scan in (earlier, later)}, threading.Event()

    def put(scan: Scan, index: int) -> int:
        url = f"http://127.0.0.1:{cluster.ports['store-0']}/v1/scans/{scan.name}/projections/{index}"
        try:
            status = requests.put(url, data=noise.tobytes(), headers=cluster.headers, timeout=10).status_code
        except requests.RequestException:
            status = 0
        answers[scan.name][status] += 1
        return status

    def stream(scan: Scan) -> None:
        began = time.monotonic()
        for index in range(2000):
            if is_over.wait(max(0, began + index / scan.fps - time.monotonic())):
                return
            if is_up.is_set():
                pool.submit(put, scan, index)
            else:
                held.append(index)

    is_up, held = threading.Event(), list[int]()
    is_up.set()
    cluster.open(earlier)
    cluster.send(earlier, earlier.keys()[:2])
    pool.submit(stream, earlier)
    time.sleep(2)
    if not control:
        is_up.clear()
        time.sleep(0.5)
        cluster.stop("store-0"), cluster.start("store-0")
        assert until(lambda: put(earlier, held[0]) in (200, 201), 30)
        is_up.set()
        assert {put(earlier, index) for index in held[1:]} == {201}
        print(f"{len(held)} frames were held during the restart, and resent")
    time.sleep(3)
    cluster.open(later)
    cluster.send(later, later.keys()[:2])
    pool.submit(stream, later)
    sh(*["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"])
    sh(
        *["tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:2", "htb", "rate", "36mbit"]
    )  # The earlier scan needs 21.
    sh(
        *["tc", "filter", "add", "dev", "lo", "parent", "1:", "protocol", "ip", "u32", "match", "ip", "dport"],
        cluster.ports["store-1"],
        "0xffff",
        "flowid",
        "1:2",
    )
    time.sleep(8)
    for counts in answers.values():
        counts.clear()
    time.sleep(15)
    is_over.set()
    seen = {name: dict(counts) for name, counts in answers.items()}
    print(f"in 15 s, the earlier scan's frames got {seen[earlier.name]}, and the later one's {seen[later.name]}")
    is_wrong = seen[earlier.name].get(503, 0) > 0.2 * 15 * FPS and seen[later.name].get(201, 0) > seen[
        earlier.name
    ].get(201, 0)
print(
    "BUG: a punctual, earlier scan had its frames refused while a later one's were saved"
    if is_wrong
    else "OK: the earlier scan went first"
)
sys.exit(is_wrong)
