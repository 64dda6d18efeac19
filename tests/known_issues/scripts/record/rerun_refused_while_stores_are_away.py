"""Promise R7 (docs/promises.md, `reruns_admitted`): "A re-run is accepted once its frames are saved", "however many
nodes crash, pause or are cut off". What passes gets 503; 409 `frames_missing` is for frames that never came or are
lost.

Trigger: two of five stores are paused for a few seconds, and a re-run that borrows another scan's flats is asked for
meanwhile.
Right: 201, as the same re-run without `flats_from` gets, or 503.
--control pauses only one store.
"""

import signal
import subprocess
import sys
import time

import numpy as np
from outside_client import rod_scan, running

control = "--control" in sys.argv
lender, scan = (
    rod_scan(name, np.arange(200) * 0.9, 4, 48, seed) for seed, name in enumerate(["g01/lender", "g01/sample"])
)
with running("--workers", "2", "--worker-cores", "1", "--stores", "5") as c:
    for each in (lender, scan):
        c.open(each)
        c.send(each, each.keys(), paced=True)
        c.wait(each)
    time.sleep(4)
    # Two stores that share a projection of the lender, and if possible none of its flats and darks.
    scan_id = c.call("GET", f"{lender.name}/recipe").json()["id"]
    held = {
        n["name"]: {
            line.split()[0]
            for f in c.file.parent.glob(f"{n['name']}/blobs/{scan_id}/index")
            for line in f.read_text().splitlines()
            if "." in line
        }
        for n in c.role("store")
    }
    shared = {
        (a, b): held[a] & held[b]
        for a in held
        for b in held
        if a < b and any(blob[0] == "p" for blob in held[a] & held[b])
    }
    pair = min(shared, key=lambda pair: sum(blob[0] != "p" for blob in shared[pair]))
    paused = [node for node in c.role("store") if node["name"] in pair][: 1 if control else 2]
    for node in paused:
        c.signal(node, signal.SIGSTOP)
    for _ in range(40):
        time.sleep(0.3)
        if absent := c.call("GET", lender.name).json()["unreachable"]:
            break
    print(
        "lender: unreachable",
        absent,
        "; flats or darks out of reach:",
        0 if control else sum(blob[0] in "fd" for blob in shared[pair]),
    )
    plain = c.call("PUT", f"{scan.name}/reruns/plain", json={"filter": "hann"})
    borrowing = c.call("PUT", f"{scan.name}/reruns/borrowing", json={"flats_from": lender.name})
    command = (
        subprocess.run(
            ["slicefarm", "rerun", scan.name, "by-command", "--flats-from", lender.name, "--cluster", c.file],
            capture_output=True,
            text=True,
            timeout=100,
        )
        if borrowing.status_code == 409
        else None
    )
    for node in paused:
        c.signal(node, signal.SIGCONT)
    print(
        "without flats_from:",
        plain.status_code,
        "; with:",
        borrowing.status_code,
        borrowing.json().get("code", ""),
        borrowing.json().get("detail", ""),
    )
    if command:
        print("the command exits with", command.returncode, command.stderr.strip()[-200:])
    time.sleep(4)
    print(
        "once the stores are back:",
        c.call("PUT", f"{scan.name}/reruns/borrowing", json={"flats_from": lender.name}).status_code,
        "; lost:",
        c.call("GET", lender.name).json()["lost"],
    )
print(
    "BUG: a re-run whose frames are all saved got 409 frames_missing"
    if borrowing.status_code == 409
    else "OK: it was not refused"
)
sys.exit(borrowing.status_code == 409)
