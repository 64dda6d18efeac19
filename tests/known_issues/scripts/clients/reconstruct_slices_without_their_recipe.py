"""`reconstruct` replaces the slices first and the recipe later, so an interruption leaves new slices with the OLD
recipe.

Promise: I3 (the slices and OUT.recipe.json appear whole or not at all).
Triggers: (1) Ctrl-C just as a second `reconstruct`, with another centre, has replaced OUT.npy. (2) A disk that holds
the slices but not the recipe (needs root, for a small tmpfs in a mount namespace of its own; skipped otherwise).
Right behaviour: (1) the recipe describes the slices beside it. (2) Nothing is left, and the command works once there is
room.
"""

import os
import sys

if os.geteuid() == 0 and "IN_OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"IN_OWN_MOUNTS": "1"})

import json
import signal
import subprocess
import time
from pathlib import Path

import numpy as np
from common import CONTROL, folder, rod, save, sf, verdict

with folder():
    angles, mismatched, stuck = np.arange(180.0), 0, False
    save("scan.h5", rod(angles, rows=32, columns=256), angles)
    for center in (120, 129.25):
        sf("reconstruct", "scan.h5", "--center", center, "--out", f"at-{center}.npy", "--threads", 2, quiet=True)
    for _ in range(5):
        sf("reconstruct", "scan.h5", "--center", 120, "--out", "out.npy", "--threads", 2, quiet=True)
        before = os.stat("out.npy").st_ino
        words = ["slicefarm", "reconstruct", "scan.h5", "--center", "129.25", "--out", "out.npy", "--threads", "2"]
        second = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while second.poll() is None and os.stat("out.npy").st_ino == before:
            time.sleep(0.0002)
        if not CONTROL:
            second.send_signal(signal.SIGINT)
        code, said = second.wait(), json.loads(Path("out.recipe.json").read_text())["settings"]["center"]
        (true,) = [c for c in (120, 129.25) if Path(f"at-{c}.npy").read_bytes() == Path("out.npy").read_bytes()]
        print(f"exit {code}: the slices have the centre {true:g}, and their recipe says {said:g}")
        mismatched += true != said
    if os.geteuid() == 0:
        os.mkdir("small")
        pages = -(-os.stat("out.npy").st_size // 4096) + 100 * CONTROL
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={4096 * pages}", "clismall", "small"], check=True)
        again = ["reconstruct", "scan.h5", "--center", 129.25, "--out", "small/out.npy", "--threads", 2]
        sf(*again, check=False)
        print("    left:", os.listdir("small"))
        subprocess.run(["mount", "-o", "remount,size=100m", "small"], check=True)
        stuck = bool(sf(*again, check=False).returncode)
        subprocess.run(["umount", "small"], check=True)
verdict(
    mismatched or stuck,
    f"{mismatched} of 5 interrupted runs left slices with another run's recipe; a full disk left slices alone: {stuck}",
    "slices and recipe always belong together",
)
