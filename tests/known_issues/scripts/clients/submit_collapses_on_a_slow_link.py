"""`submit` cannot send full-size frames over a sound 50 Mbit/s link: it aborts its own uploads and gives up.

Promises: I4 (`submit` "sends frames as fast as the cluster takes them", and exits 0), C2 (a frame is sent again "only
if the first [store] refuses it or falls silent"; it gives up only when a request has *failed* for `--patience-s`), I5
(resuming).
Trigger: a file of 2048 x 2048 frames, from a machine behind a 50 Mbit/s link with no loss but its queue's. No node
fails. (Needs root, for two network namespaces and `tc`.) Options: `--mbit N`, `--frames N`, and `--one-by-one`, which
sends the same frames over the same link with `Client.put_frame`, one at a time.
Right behaviour: it exits 0 after about 80 s, having sent each frame about once. The control has a link of 1,000 Mbit/s.
"""

import json
import os
import subprocess
import sys
import time

import numpy as np
from common import CONTROL, cluster, rod, save, sf, verdict
from slow_link import carried_mb, laptop  # First, since it changes the network.


def option(name, usual):
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else usual


ONE_BY_ONE = """
import h5py
from slicefarm import Client, ScanSettings
with Client.from_file() as client, h5py.File("scan.h5") as file:
    client.open("g/a", ScanSettings(rows=2048, columns=2048, angles_deg=file["exchange/theta"][()], flats=2, darks=1, center=1025.25, bin=8, fps=0.5))
    for kind, name in (("darks", "data_dark"), ("flats", "data_white"), ("projections", "data")):
        for index, frame in enumerate(file["exchange"][name]):
            client.put_frame("g/a", kind, index, frame)
"""
mbit_s, count = 1000 if CONTROL else option("--mbit", 50), option("--frames", 56)
with cluster(), laptop(mbit_s) as there:
    angles = np.arange(count) * 180 / count
    few_rows = rod(angles, rows=8, columns=2048, flats=2, darks=1)
    save("scan.h5", {kind: np.tile(frames, (1, 256, 1)) for kind, frames in few_rows.items()}, angles)
    size_mb = os.path.getsize("scan.h5") / 1e6
    print(f"The file has {size_mb:.0f} MB, which takes {size_mb * 8.4 / mbit_s:.0f} s at {mbit_s} Mbit/s.")
    words = [
        "slicefarm",
        "submit",
        "scan.h5",
        "--scan",
        "g/a",
        "--center",
        "1025.25",
        "--bin",
        "8",
    ]  # Binned, for small slices.
    began = time.monotonic()
    done = subprocess.run(
        [*there, *([sys.executable, "-c", ONE_BY_ONE] if "--one-by-one" in sys.argv else words)],
        capture_output=True,
        text=True,
        timeout=200 + 2 * size_mb * 8.4 / mbit_s,
    )
    status = json.loads(sf("status", "g/a", "--json", quiet=True).stdout)
    print(
        f"exit {done.returncode} after {time.monotonic() - began:.0f} s:",
        (done.stdout + done.stderr).strip().rpartition("\n")[2][:170],
    )
    print(
        f"{carried_mb()[0]:.0f} MB crossed the link, and {status['saved_frames']} of {status['frames']} frames are saved."
    )
    print("Health:", sf("health", quiet=True, check=False).stdout.splitlines()[0])
verdict(done.returncode, "submit gave up on a healthy cluster while its bytes were flowing", "the file was sent")
