"""Promises D5 and D16 (docs/promises.md, `archive_matches`; docs/retention.md): deleting an archived scan removes both
of its copies, and within 60 s the archive has the archived scans "and nothing else".

Trigger: the leader is paused while it scrubs the archive. The standby takes over, and archived scans are deleted, and
leave the archive.
Then the old leader wakes up. It is a race, so this is tried up to 5 times.
Right: the archive stays empty.
--control kills the old leader and starts it again, in place of the pause.
"""

import json
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from outside_client import rod_scan, running

control, left = "--control" in sys.argv, []


def leader():
    for _ in range(100):
        for url in c.endpoints:
            try:
                if (reply := c.http.get(f"{url}/v1/cluster", headers=c.headers, timeout=0.5)).ok and reply.json()[
                    "admitting"
                ]:
                    return next(node for node in c.role("coordinator") if node["name"] == reply.json()["leader"])
            except OSError:
                pass
        time.sleep(0.1)
    return None


def until(condition, limit_s):
    deadline = time.monotonic() + limit_s
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.2)
    return condition()


with (
    tempfile.TemporaryDirectory() as folder,
    running(
        "--workers", "2", "--worker-cores", "1", "--stores", "3", "--coordinators", "2", "--archive-dir", folder
    ) as c,
):
    endpoints = c.endpoints

    def files():
        return sorted(
            os.path.relpath(f"{top}/{name}", folder)
            for top, _, names in os.walk(folder)
            for name in names
            if top != folder
        )

    for attempt in range(1, 6):
        scans = [rod_scan(f"g01/{attempt}-{i}", np.arange(200) * 0.9, 2, 32, i) for i in range(4)]
        for scan in scans:
            c.open(scan)
            c.send(scan, scan.keys())
            c.wait(scan)
            c.call("POST", f"{scan.name}/archive")
        assert until(lambda: all(c.call("GET", scan.name).json()["archive"] == "done" for scan in scans), 60)
        time.sleep(3)
        # A new leader begins a pass over the archive at once. That only spares the wait for the next pass.
        first = leader()
        c.signal(first, signal.SIGSTOP)
        time.sleep(1.5)
        c.signal(first, signal.SIGCONT)
        old = leader()
        for scan in scans:
            c.slice(scan.name, 0)
        time.sleep(0.4)
        c.signal(old, signal.SIGKILL if control else signal.SIGSTOP)
        c.endpoints = [endpoints[c.role("coordinator").index(first)], endpoints[c.role("coordinator").index(old)]]
        for scan in scans:
            assert c.call("DELETE", scan.name).status_code in (200, 410)
        assert until(lambda: not files(), 30), "the scans did not leave the archive"
        time.sleep(4)
        c.restart(old) if control else c.signal(old, signal.SIGCONT)
        time.sleep(4)
        print(f"attempt {attempt}: the archive was empty, and now has {files()}")
        if files():
            until(lambda: not files(), 70)
            if left := files():
                told = json.loads(Path(folder, left[0]).read_text())
                print(
                    f"70 s later it has {left}, which describe {told['name']}. Its status is {c.call('GET', told['name']).status_code}"
                )
                break
        if control and attempt == 2:
            break
print(
    "BUG: files of a deleted scan are back in the archive, and stay"
    if left
    else "OK: nothing of the deleted scans is in the archive"
)
sys.exit(bool(left))
