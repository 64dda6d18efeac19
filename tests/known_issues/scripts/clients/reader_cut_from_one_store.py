"""A reader that cannot reach ONE store cannot get the volume, although every slice has a copy on a store that it
reaches.

Promise: C2 (the client needs no retries from its user, and moves on after a second of silence), C6, X1, and the brief's
"every later read returns it", "checkable from outside during crashes, pauses and partitions".
Trigger: the link between the reader's machine and one of three stores is cut; each store has its turn. The nodes still
reach each other. (Needs root: it runs in a network namespace of its own, and drops the reader's packets to that store.)
Right behaviour: `slicefarm export`, `export --frames` and `Client.volume` read the other copy, as `Client.slice` does.
"""

import os
import sys

if "IN_OWN_NETWORK" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"IN_OWN_NETWORK": "1"})

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, cluster, sf, verdict

READER_GID, PATIENCE_S = 4242, 60 if "--default-patience" in sys.argv else 25
CLIENT = f"from slicefarm import Client\nwith Client.from_file(patience_s={PATIENCE_S}) as client: print(%s)"


def read(name, words):
    began = time.monotonic()
    done = subprocess.run(words, group=READER_GID, capture_output=True, text=True, timeout=280)
    last = (done.stderr if done.returncode else done.stdout).strip().splitlines()[-1]
    print(f"    {name}: exit {done.returncode} after {time.monotonic() - began:.0f} s: {last[:125]}")
    return done.returncode


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
failed = []
with cluster():
    sf("simulate", "--scan", "g/a", "--rows", 128, "--columns", 256, "--angles", 200, "--fps", 200, quiet=True)
    from slicefarm import Client

    with Client.from_file() as client:
        links = [client.run(lambda c: c.frame_link("g/a", "projections", index)) for index in range(200)]
    for port in sorted({re.search(r":(\d+)/", link)[1] for link in links}):
        if not CONTROL:
            rules = f"""flush ruleset
            table inet clicut {{ chain out {{ type filter hook output priority 0;
                meta skgid {READER_GID} tcp dport {port} drop; }}; }}"""
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        print("Nothing is cut." if CONTROL else f"The reader cannot reach the store at port {port}.")
        export = ["slicefarm", "export", "g/a", "--patience-s", str(PATIENCE_S)]
        readers = {
            "slice": [sys.executable, "-c", CLIENT % "len([client.slice('g/a', row) for row in range(0, 128, 16)])"],
            "volume": [sys.executable, "-c", CLIENT % "client.volume('g/a').shape"],
            "export": [*export, f"{port}.npy"],
            "export --frames": [*export, f"{port}.h5", "--frames"],
        }
        with ThreadPoolExecutor(4) as pool:
            failed += [
                name for name, code in zip(readers, pool.map(read, readers, readers.values()), strict=False) if code
            ]
    print("Health:", sf("health", quiet=True, check=False).stdout.splitlines()[0])
verdict(
    failed, f"with one of three stores out of the reader's reach, these gave up: {failed}", "every reader got its data"
)
