"""Promise D16 (docs/promises.md, `archive_matches`): within 60 s "the archive has two equal copies of every frame and
slice of each archived scan, and nothing else".

Trigger: a store is killed, and started again, while it writes an archived scan's manifest into the archive. To hit that
moment, the stores are paused as soon as a draft appears beside scan.json. It is tried with up to 20 scans.
Right: the unfinished file is gone within 60 s, as those from earlier in the archiving are.
--control kills the store while it writes a frame's file.
"""

import os
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from outside_client import rod_scan, running

control = "--control" in sys.argv


def writer_of(draft):
    for node in c.role("store"):
        for link in Path(f"/proc/{node['pid']}/fd").iterdir():
            try:
                if os.readlink(link).endswith(draft):
                    return node
            except OSError:
                pass
    return None


with (
    tempfile.TemporaryDirectory() as archive,
    running("--workers", "2", "--worker-cores", "1", "--stores", "3", "--archive-dir", archive) as c,
):
    drafts, victim = (
        lambda: [
            os.path.relpath(f"{top}/{name}", archive)
            for top, _, names in os.walk(archive)
            for name in names
            if name.startswith("draft-")
        ],
        None,
    )
    for number in range(20):
        scan = rod_scan(f"g01/s{number}", np.arange(20) * 9.0, 2, 32, number)
        c.open(scan)
        c.send(scan, scan.keys())
        c.wait(scan)
        folder = Path(archive, c.call("GET", f"{scan.name}/recipe").json()["id"])
        c.call("POST", f"{scan.name}/archive")
        deadline, names = time.monotonic() + 10, []
        while time.monotonic() < deadline and not any(name.startswith("manifest") for name in names):
            names = os.listdir(folder) if folder.exists() else []
            if (draft := next((name for name in names if name.startswith("draft-")), None)) and (
                "scan.json" in names
            ) != control:
                for node in c.role("store"):
                    c.signal(node, signal.SIGSTOP)
                if victim := writer_of(draft):
                    c.signal(victim, signal.SIGKILL)
                for node in c.role("store"):
                    c.signal(node, signal.SIGCONT) if node is not victim else None
                break
        if victim:
            break
    assert victim, "the moment was never hit"
    time.sleep(1)
    c.restart(victim)
    print(f"{victim['name']} was killed while it archived {scan.name}; drafts: {drafts()}")
    deadline = time.monotonic() + 75
    while drafts() and time.monotonic() < deadline:
        time.sleep(1)
    left = drafts()
    print(
        "archive:",
        c.call("GET", scan.name).json()["archive"],
        "; health:",
        c.http.get(f"{c.endpoints[0]}/v1/cluster/health", headers=c.headers).json()["level"],
    )
print(f"BUG: after 75 s the archive still has {left}" if left else "OK: the archive has no draft")
sys.exit(bool(left))
