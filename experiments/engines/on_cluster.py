"""Streams the same scan through a local cluster with each engine in turn, live and with the flats last.

Each worker has one core and eight rows, as each core has when 256 share the Kestrel scan. Every slice is checked
against the same engine on one machine. The integer engine needs AVX-512 VNNI. Other flags go to benchmarks.tail.
"""

import argparse
import itertools
import json
import os
import subprocess
import sys
from pathlib import Path

_TRAFFIC = ["--rows=64", "--columns=2048", "--angles=3000", "--fps=400", "--workers=8", "--worker-cores=1"]
_CASES = {"live": [], "flats last": ["--flats-last"]}
_HERE = Path(__file__).parent


def measure(name: str, flags: list[str]) -> dict:
    swap = {"RIVAL_ENGINE": name, "PYTHONPATH": f"{_HERE / 'swap'}:{_HERE.parents[1]}"} if name != "fourier" else {}
    command = [sys.executable, "-m", "benchmarks.tail", "--json", *_TRAFFIC, *flags]
    environment = os.environ | swap | {"OPENBLAS_NUM_THREADS": "1"}
    return json.loads(subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE).stdout)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--turns", type=int, default=3)
    own, others = parser.parse_known_args()
    for _, case, name in itertools.product(range(own.turns), _CASES, ["fourier", "float", "integer"]):
        seen = measure(name, [*_CASES[case], *others])["observed"]
        usage = seen["usage"]
        print(
            f"{case}, {name}: tail {seen['tail_s']:.2f} s, first look {seen['first_look_s']:.2f} s, "
            f"workers {usage['os_cpu_s']['worker']:.1f} core-s, returned {usage['returned_bytes'] / 1e6:.0f} MB, "
            f"load {os.getloadavg()[0]:.0f}",
            flush=True,
        )
