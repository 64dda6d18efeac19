"""While the archive hangs, deleting archived scans takes all of the auditor's turns, so other scans keep one copy.

Promises: D1 and D2 (a missing copy gets no grace), T8, and so F1's window. The code's own rule: "An archive that hangs
must leave turns for repairs."

Trigger: eight archived scans are deleted while the archive's file system hangs (its identity file is made a named pipe,
so that every use of the archive blocks). Then one store comes back with an empty disk. It had copies of forty other
scans.

Right: repair is finished within 45 s. It takes a few seconds.
The control has the same hang and the same loss, but deletes nothing.
"""

import os
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import outside_client as oc

CONTROL = "--control" in sys.argv
LIMIT_S = 45


def until(condition, limit_s):
    deadline = time.monotonic() + limit_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.3)
    return value


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as archive:
    with oc.running("--workers", "1", "--worker-cores", "1", "--stores", "2", "--archive-dir", archive) as cluster:

        def status() -> dict:
            return cluster.http.get(f"{cluster.endpoints[0]}/v1/cluster", headers=cluster.headers, timeout=5).json()

        scans = [oc.rod_scan(f"g01/s{number}", np.arange(12) * 15.0, 2, 32, number) for number in range(48)]
        for scan in scans:
            cluster.open(scan)
            cluster.send(scan, scan.keys())
            cluster.wait(scan, 60)
        old, kept = scans[:8], scans[8:]
        for scan in old:
            assert cluster.call("POST", f"{scan.name}/archive").ok
        assert until(lambda: all(cluster.call("GET", s.name).json()["archive"] == "done" for s in old), 90)
        assert until(lambda: status()["audits_pending"] == 0, 60)
        ids = [cluster.call("GET", f"{scan.name}/recipe").json()["id"] for scan in kept]

        identity = next(Path(archive).glob("identity-*"))
        os.mkfifo(pipe := Path(archive, "pipe"))
        pipe.replace(identity)
        for scan in [] if CONTROL else old:
            assert cluster.call("DELETE", scan.name).ok
        time.sleep(2)

        store = cluster.role("store")[0]
        folder = next(path for path in cluster.file.parent.rglob(store["name"]) if path.is_dir())
        cluster.signal(store, signal.SIGKILL)
        time.sleep(0.5)
        shutil.rmtree(folder)
        cluster.restart(store)
        began = time.monotonic()

        def single() -> int:
            """With two stores, a scan has two copies again only once the emptied store has files of it."""
            return sum(not (folder / "blobs" / each / "pack").exists() for each in ids)

        until(lambda: not single(), LIMIT_S)
        left = single()
        print(
            f"After {time.monotonic() - began:.0f} s, {left} of {len(ids)} scans have not begun to get a second copy."
        )
print("BUG: deletions that wait for the archive keep repairs out" if left else "OK: repair went on")
sys.exit(int(bool(left)))
