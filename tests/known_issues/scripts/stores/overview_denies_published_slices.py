"""S5, B4: "Once any reader has seen a slice, no endpoint says that it is not there ... A read may get 503."

Trigger: a reader has seen a complete scan's overview, with every slice final. Then the coordinator is restarted, up to
five times, while the reader asks again and again. Then the stores are paused for 2 s. No data is lost.
Right: each answer is the whole overview, or 503. 409 `no_preview` means "not there yet, or never will be"
(docs/http.md).
--control restarts and pauses nothing.
"""

import collections
import signal
import sys
import time

import numpy as np
from outside_client import rod_scan
from rig import rig

control, scan = "--control" in sys.argv, rod_scan("g01/a", np.arange(60) * 3.0, 16, 64, 1)
with rig(stores=3, workers=1) as cluster:

    def denials(seconds: float) -> collections.Counter[str]:
        found, end = collections.Counter[str](), time.monotonic() + seconds
        while time.monotonic() < end:
            reply = cluster.ask("GET", f"scans/{scan.name}/overview")
            if reply.status_code == 200 and (missing := reply.json()["missing_rows"]):
                found[f"200, with {len(missing)} of {scan.rows} rows missing"] += 1
            elif reply.status_code not in (200, 503):
                found[f"{reply.status_code} {reply.json()['code']}: {reply.json()['detail']}"] += 1
            time.sleep(0.01)
        return found

    cluster.open(scan)
    cluster.send(scan, scan.keys())
    cluster.wait(scan)
    cluster.settle()
    assert cluster.ask("GET", f"scans/{scan.name}/overview").json()["missing_rows"] == []
    after_restarts = collections.Counter[str]()
    for _ in range(5):
        if not control:
            cluster.stop("coordinator-0"), cluster.start("coordinator-0")
        after_restarts += denials(6)
    print("around the coordinator's restarts:", dict(after_restarts))
    for store in [] if control else cluster.data:
        cluster.send_signal(store, signal.SIGSTOP)
    while_paused = denials(2)
    for store in cluster.data:
        cluster.send_signal(store, signal.SIGCONT)
    print("while the stores are paused:", dict(while_paused))
is_wrong = bool(after_restarts or while_paused)
print(
    "BUG: the overview said that slices which had been seen are not there"
    if is_wrong
    else "OK: no answer denied a slice"
)
sys.exit(is_wrong)
