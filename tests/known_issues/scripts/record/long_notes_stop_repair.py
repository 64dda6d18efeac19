"""Promises D1 ("lost or damaged copies are rebuilt"), N15 (lists of up to 1,000) and G15 (one group cannot stop a
coordinator), with input that G18 allows: 50 notes of 1,000 characters.

Trigger: one group, with its own token, declares and cancels 850 scans whose notes are as long as is allowed, in
four-byte characters. They have no frames. Then one store's disk is replaced.
Right: another group's complete scan has two copies again within 60 s.
--control gives the same 850 scans 50 notes of 10 characters.
"""

import json
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from outside_client import Cluster, rod_scan, running

notes = [f"{k:02}" + "\U0001f52c" * (8 if "--control" in sys.argv else 998) for k in range(50)]
scan = rod_scan("g02/precious", np.arange(60) * 3.0, 4, 32, 1)
with running("--workers", "2", "--worker-cores", "1", "--stores", "3", "--coordinators", "2") as c:

    def ask(path):
        try:
            return c.http.get(c.endpoints[0] + path, headers=c.headers, timeout=20)
        except OSError:
            return None

    def declare_and_cancel(number):
        assert group.call("PUT", f"g01/n{number}", data=body).status_code in (200, 201)
        group.call("POST", f"g01/n{number}/cancel")

    c.open(scan)
    c.send(scan, scan.keys(), paced=True)
    c.wait(scan)
    scan_id, top = c.call("GET", f"{scan.name}/recipe").json()["id"], c.file.parent

    def copies():
        return {
            node["name"]: sum(
                line.startswith("projections.")
                for index in top.glob(f"{node['name']}/blobs/{scan_id}/index")
                for line in index.read_text().splitlines()
            )
            for node in c.role("store")
        }

    group, body = Cluster(c.file), json.dumps({**scan.settings(), "notes": notes}, ensure_ascii=False).encode()
    group.headers = {
        "Authorization": "Bearer "
        + c.http.put(f"{c.endpoints[0]}/v1/tokens/g01/one", headers=c.headers).json()["token"],
        "Content-Type": "application/json",
    }
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(declare_and_cancel, range(850)))
    time.sleep(10)
    victim = max(c.role("store"), key=lambda node: copies()[node["name"]])
    c.signal(victim, signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(top / victim["name"])
    c.restart(victim)
    began = time.monotonic()
    while sum(copies().values()) < 120 and time.monotonic() - began < 60:
        time.sleep(1)
    took_s, single = time.monotonic() - began, 120 - sum(copies().values())
    print("health:", (reply := ask("/v1/cluster/health")) and reply.json()["summary"])
    print("a list of 1,000:", getattr(ask("/v1/scans?limit=1000"), "status_code", "no answer"))
    logged = [json.loads(line) for log in top.glob("logs/coordinator*") for line in log.read_text().splitlines()]
    print(
        "takeovers:",
        sum(entry.get("event") == "leading" for entry in logged) - 1,
        "; logged:",
        [e["message"][:150] for e in logged if "reconciliation" in e["message"]][-1:],
    )
print(
    f"BUG: {took_s:.0f} s after the disk was replaced, {single} of 60 projections still have one copy"
    if single > 0
    else f"OK: repaired in {took_s:.0f} s"
)
sys.exit(single > 0)
