"""Promises M2 and D2: `can_lose` for stores is 1 only with "no repair pending", and at `repairs_pending` 0 "everything
saved is on two machines".

Trigger: a store dies, and the operator drains it, as the health's advice says for one that is gone for good. This is
tried with up to 4 stores in turn.
Right: the answer to that request has `repairs_pending` above 0 and `can_lose` 0, since the repair has not even begun.
--control only asks for the cluster's status at that moment.
"""

import signal
import sys
import time

import numpy as np
from outside_client import rod_scan, running

scan = rod_scan("g01/a", np.arange(120) * 1.5, 4, 32, 1)
with running("--workers", "2", "--worker-cores", "1", "--stores", "7") as c:
    c.open(scan)
    c.send(scan, scan.keys(), paced=True)
    c.wait(scan)

    def held(node):
        return sum(
            line.startswith("projections.")
            for index in c.file.parent.glob(f"{node['name']}/blobs/*/index")
            for line in index.read_text().splitlines()
        )

    alive, url = c.role("store"), f"{c.endpoints[0]}/v1/cluster"
    for attempt in range(4):
        time.sleep(5)
        alive.remove(dead := max(alive, key=held))
        c.signal(dead, signal.SIGKILL)
        time.sleep(6.5 + 0.3 * attempt)
        single, drain = (
            240 - sum(map(held, alive)),
            lambda: c.http.put(f"{url}/draining/{dead['name']}", headers=c.headers),
        )
        told = (c.http.get(url, headers=c.headers) if "--control" in sys.argv else drain()).json()
        stores = next(role for role in told["health"]["roles"] if role["role"] == "store")
        print(
            f"{single} projections have one copy. repairs_pending {told['repairs_pending']}, stores' can_lose {stores['can_lose']}: {told['health']['summary']}"
        )
        if wrong := single > 0 and not told["repairs_pending"]:
            break
        drain()
print("BUG: the cluster says that no repair is pending" if wrong else "OK: the cluster says that a repair is pending")
sys.exit(wrong)
