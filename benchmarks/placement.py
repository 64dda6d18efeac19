"""Measures the CPU that one small scan costs a cluster of so many stores, with its audits and any third copies."""

import json
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.flags import chosen, flag, parser_for, run
from benchmarks.repair import cpu_s_by_role
from slicefarm.client import Client
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.config import Capacities


@dataclass(frozen=True, kw_only=True)
class Placement:
    stores: int = flag(64, "stores, each a machine")
    scans: int = flag(10, "scans, one after another")
    shape: str = flag("--rows 64 --columns 256 --angles 300 --fps 1000", "flags for `slicefarm simulate`")


def measure(plan: Placement) -> dict[str, float]:
    stated = Capacities(link_mb_s=1000, disk_mb_s=500, core_megapixels_s=50)  # Or probes would count as its cost.
    layout = LocalPlan(workers=2, worker_cores=1, stores=plan.stores, store_cores=1, capacities=stated)
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as folder,
        local_cluster(Path(folder), layout) as file,
        Client.from_file(file) as client,
    ):
        nodes, readings = json.loads(file.read_text())["nodes"], []
        for names in (["warm"], [], range(plan.scans)):
            for name in names:
                flags = f"simulate --cluster {file} --scan g/{name} {plan.shape}".split()
                subprocess.run([sys.executable, "-m", "slicefarm", *flags], check=True, capture_output=True)
            time.sleep(0 if names else 10)
            while client.cluster().audits_pending:
                time.sleep(0.2)
            readings.append([time.monotonic(), *(roles := cpu_s_by_role(nodes)).values()])
    (idle_s, *idle), (busy_s, *busy) = np.diff(readings, axis=0).tolist()
    figures = {}
    for role, at_rest, at_work in zip(roles, idle, busy, strict=True):
        figures[f"{role}_idle_cores"] = round(at_rest / idle_s, 3)
        figures[f"{role}_core_s_a_scan"] = round((at_work - at_rest * busy_s / idle_s) / plan.scans, 3)
    return figures


if __name__ == "__main__":
    run(parser_for(__doc__, Placement), lambda flags: measure(chosen(Placement, flags)))
