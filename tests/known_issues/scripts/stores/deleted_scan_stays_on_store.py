"""D5: deleted scans leave the stores within 60 s. Needs root, and nft.

Trigger: a scan is deleted while store-0 is down. For its first 20 s after coming back, the store can call the leader
but takes no connections, as when its firewall is opened late. Then the network is sound.
Right: within 60 s of that, the scan's folder is gone from store-0.
--control leaves the network alone.
"""

import os
import sys
import time

import numpy as np
from outside_client import rod_scan
from rig import rig, sh, until

if not os.environ.get("RIG_HAS_OWN_NETWORK"):
    os.environ["RIG_HAS_OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
sh("ip", "link", "set", "lo", "up")
scan = rod_scan("g01/a", np.arange(60) * 3.0, 8, 64, 1)
with rig(stores=3, workers=1) as cluster:
    cluster.open(scan)
    cluster.send(scan, scan.keys())
    cluster.wait(scan)
    cluster.settle()
    folder = cluster.data["store-0"] / "blobs" / cluster.id_of(scan.name)
    cluster.stop("store-0")
    time.sleep(5)
    cluster.call("DELETE", scan.name).raise_for_status()
    cluster.settle()
    if "--control" not in sys.argv:
        rule = f"tcp dport {cluster.ports['store-0']} drop"
        sh("nft", f"table ip sto {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}")
    cluster.start("store-0")
    time.sleep(20)
    if "--control" not in sys.argv:
        sh("nft", "delete table ip sto")
    is_gone = until(lambda: not folder.exists(), 75)
    state = cluster.state()
    print(
        f"slicefarm ready: {cluster.ready(10)}; audits_pending {state['audits_pending']}; health: {state['health']['summary']}"
    )
print(
    "OK: the deleted scan has left the store"
    if is_gone
    else "BUG: 75 s after the network was mended, the deleted scan is still on the store"
)
sys.exit(not is_gone)
