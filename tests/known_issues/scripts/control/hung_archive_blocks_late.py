"""A re-run whose frame hangs in the archive is called blocked only after about 22 s. 0.7.0 said so after 8 s.

Promise: O13 (no progress for 8 s: a warning, and later scans pass). Until then it has a `time_left_s`, and health has no alarm.
Trigger: both archived copies of one projection block their readers (named pipes stand in for a hung mount).
--control removes the two files instead, so that reads fail at once.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from rig import declare, ended, restart, rod_scan, running, send

CONTROL = "--control" in sys.argv
scan = rod_scan("g/a", np.arange(180) * 1.0, 32, 128, 1)
with (
    tempfile.TemporaryDirectory() as archive,
    running("--workers", "2", "--worker-cores", "1", "--stores", "2", "--archive-dir", archive) as c,
):
    declare(c, scan.name, scan.settings()), send(c, scan.name, scan.frames), ended(c, scan.name)
    c.call("POST", "g/a/archive")
    while c.call("GET", "g/a").json()["archive"] != "done" or any(
        any(Path(s["data_dir"], "blobs").glob("*/*")) for s in c.role("store")
    ):
        time.sleep(0.3)
    for store in c.role("store"):  # They would serve the frames from memory.
        restart(c, store)
    time.sleep(5)
    for file in list(Path(archive).rglob("projections.100.*")):
        file.unlink()
        CONTROL or os.mkfifo(file)
    assert (reply := c.call("PUT", "g/a/reruns/again", json={"filter": "hann"})).status_code == 201, reply.text
    began = time.monotonic()
    while (
        not any("nowhere" in text for text in c.call("GET", "g/again").json()["warnings"])
        and time.monotonic() < began + 60
    ):
        time.sleep(0.2)
    took_s = time.monotonic() - began
print(
    f"BUG: it got nowhere for {took_s:.0f} s before it was called blocked"
    if took_s > 14
    else f"right: blocked after {took_s:.0f} s"
)
sys.exit(took_s > 14)
