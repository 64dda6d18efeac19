"""Stores that are short of CPU. It needs root, and cgroup v1's cpu."""

import contextlib
import json
import os
from collections.abc import Iterator
from pathlib import Path

import psutil

_CPU = Path("/sys/fs/cgroup/cpu")
_PERIOD_US = 20_000


@contextlib.contextmanager
def stores_on_few_cores(cluster: Path, cores: float) -> Iterator[None]:
    """The stores of this running cluster share so many cores."""
    pids = [node["pid"] for node in json.loads(cluster.read_text())["nodes"] if node["role"] == "store"]
    pids += [helper.pid for pid in pids for helper in psutil.Process(pid).children(recursive=True)]
    own = next(
        line for line in Path("/proc/self/cgroup").read_text().splitlines() if "cpu" in line.split(":")[1].split(",")
    )
    parent = _CPU / own.split(":")[2].lstrip("/")
    (group := parent / f"slicefarm-{os.getpid()}").mkdir()
    try:
        (group / "cpu.cfs_period_us").write_text(str(_PERIOD_US))
        (group / "cpu.cfs_quota_us").write_text(str(round(cores * _PERIOD_US)))
        for pid in pids:
            (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        for member in (group / "cgroup.procs").read_text().split():
            (parent / "cgroup.procs").write_text(member)
        group.rmdir()
