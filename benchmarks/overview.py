"""How soon after a scan's last frame the overview is whole, and what looking at it does to the tail.

Run `python -m benchmarks.overview CLUSTER.json [ROWS COLUMNS ANGLES]` against a running cluster.
"""

import secrets
import subprocess
import sys
import time

import numpy as np

from slicefarm import Client, Problem

KINDS = {"warm": [], "closing flats": ["--flats-last"], "no centre": ["--find-center"]}


def measure(client: Client, cluster: str, shape: list[str], flags: list[str], looks: bool) -> str:
    scan, seed = f"overview/{secrets.token_hex(4)}", str(secrets.randbelow(10**6))
    sizes = [f"--{name}={size}" for name, size in zip(("rows", "columns", "angles"), shape, strict=True)]
    command = ["slicefarm", "simulate", "--cluster", cluster, "--scan", scan, "--seed", seed, "--no-wait"]
    with subprocess.Popen([*command, *sizes, *flags], stdout=subprocess.DEVNULL) as detector:
        while detector.poll() is None and not _is_saved(client, scan):
            time.sleep(0.02)
        began, seen = time.monotonic(), client.overview(scan) if looks else None
        took_s, tail_s = time.monotonic() - began, client.wait(scan).tail_s
    told = f"tail {tail_s:.2f} s"
    if seen:
        final = client.overview(scan).image
        error = np.linalg.norm(seen.image - final) / np.linalg.norm(final)
        told += f", overview after {took_s:.2f} s, {error:.1%} off the final one"
    client.delete(scan)
    return told


def _is_saved(client: Client, scan: str) -> bool:
    try:
        return client.status(scan).state != "acquiring"
    except Problem:
        return False


if __name__ == "__main__":
    cluster, *shape = sys.argv[1:]
    with Client.from_file(cluster) as client:
        for kind in [*KINDS] * 3:
            for looks in (False, True):
                print(
                    f"{kind}: {measure(client, cluster, shape or ['512', '1024', '1000'], KINDS[kind], looks)}",
                    flush=True,
                )
