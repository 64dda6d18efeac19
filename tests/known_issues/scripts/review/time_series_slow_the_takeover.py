"""With 100 running time series, a takeover takes about 14 s, in which nothing can be read.

Promises: T1 (a standby takes over within 3 s), T2 (a published slice can be read within 5 s), B9.

Trigger: running scans of 30,000 angles (ten turns) that each say `turn: 1`. The leader is killed, and restarted as a
service manager would. Each settings object takes about 0.1 s to decode, in one step of the loop.

Right: a published slice can be read again within 8 s (T1's 3 s and T2's 5 s together).
The control has the same scans without `turn`. `--scans=N` sets their number, by default 100. It needs etcd.
"""

import signal
import sys
import time

import numpy as np
import outside_client as oc
import requests

CONTROL = "--control" in sys.argv
COUNT = next((int(word[8:]) for word in sys.argv if word.startswith("--scans=")), 100)
WATCH_S = 60


def get(cluster: oc.Cluster, path: str) -> requests.Response | None:
    for url in cluster.endpoints:
        try:
            if (reply := cluster.http.get(f"{url}/v1/{path}", headers=cluster.headers, timeout=1)).ok:
                return reply
        except requests.RequestException:
            pass
    return None


with oc.running("--workers", "1", "--worker-cores", "1", "--stores", "2", "--coordinators", "2") as cluster:
    cluster.open(scan := oc.rod_scan("g01/done", np.arange(40) * 4.5, 4, 32, 2))
    cluster.send(scan, scan.keys())
    cluster.wait(scan, 60)
    settings = {"rows": 1, "columns": 16, "flats": 1, "center": 8, "fps": 0.01, "deadline_s": 600}
    settings |= {"angles_deg": (np.arange(30_000) * 0.12).tolist()} | ({} if CONTROL else {"turn": 1})
    for number in range(COUNT):
        reply = cluster.call("PUT", f"g01/series-{number}", json=settings)
        assert reply.status_code in (200, 201), f"{number}: {reply.text}"
    time.sleep(5)
    assert cluster.slice(scan.name, 0).any()
    name = next(reply for _ in range(20) if (reply := get(cluster, "cluster"))).json()["leader"]
    leader = next(node for node in cluster.role("coordinator") if node["name"] == name)
    logs = list(cluster.file.parent.glob("logs/coordinator*"))
    before = sum(log.read_text().count("Leading, in term") for log in logs)
    cluster.signal(leader, signal.SIGKILL)
    began = time.monotonic()
    time.sleep(1)
    cluster.restart(leader)
    while not (served := get(cluster, f"scans/{scan.name}/slices/0")) and time.monotonic() - began < WATCH_S:
        time.sleep(0.2)
    took_s = time.monotonic() - began
    terms = sum(log.read_text().count("Leading, in term") for log in logs) - before
    print(f"{'Served' if served else 'Still nothing'} after {took_s:.1f} s. Terms begun by the standby: {terms}.")
bug = took_s > 8
print("BUG: the takeover is far too slow" if bug else "OK: the takeover was in time")
sys.exit(int(bug))
