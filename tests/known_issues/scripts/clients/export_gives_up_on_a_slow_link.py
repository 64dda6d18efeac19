"""`export` of 2048-pixel slices gives up over a sound 8 Mbit/s link, on a healthy cluster.

Promises: C2 and C9 (the client needs no retries from its user; a command gives up only "if the cluster is unavailable
for
`--patience-s` seconds").
Trigger: an export from a machine behind an 8 Mbit/s link. No node fails. (Needs root, for two network namespaces and
`tc`.)
Options: `--mbit N`, and `--one-by-one`, which reads the same slices over the same link with `Client.slice`, one at a
time.
Right behaviour: it exits 0 after about 90 s. The control has a link of 200 Mbit/s.
"""

import subprocess
import sys
import time
from pathlib import Path

from common import CONTROL, cluster, sf, verdict
from slow_link import carried_mb, laptop  # First, since it changes the network.

ONE_BY_ONE = "from slicefarm import Client\nwith Client.from_file() as c: print(len([c.slice('g/a', row) for row in range(16)]), 'slices')"
mbit_s = 200 if CONTROL else int(sys.argv[sys.argv.index("--mbit") + 1]) if "--mbit" in sys.argv else 8
with cluster(), laptop(mbit_s) as there:
    sf("simulate", "--scan", "g/a", "--rows", 16, "--columns", 2048, "--angles", 40, "--deadline-s", 600, quiet=True)
    words = (
        [sys.executable, "-c", ONE_BY_ONE] if "--one-by-one" in sys.argv else ["slicefarm", "export", "g/a", "a.npy"]
    )
    began = time.monotonic()
    done = subprocess.run([*there, *words], capture_output=True, text=True, timeout=280)
    last = (done.stdout + done.stderr).strip().rpartition("\n")[2]
    print(f"exit {done.returncode} after {time.monotonic() - began:.0f} s: {last[:90]} ... {last[90:][-40:]}")
    kept = sum(path.read_bytes().count(b"\n") - 1 for path in Path().glob("a.npy.unfinished/progress.jsonl"))
    print(
        f"{carried_mb()[1]:.0f} MB crossed the link."
        + f" {kept} of 16 slices are kept for the next try." * bool(done.returncode)
    )
    print("Health:", sf("health", quiet=True, check=False).stdout.splitlines()[0])
verdict(done.returncode, "the export gave up on a healthy cluster while its bytes were flowing", "all slices came")
