"""Local clusters that are short of one resource other than cores."""

import contextlib
import tempfile
from collections.abc import Iterator
from pathlib import Path

from benchmarks.shift.slow_cores import stores_on_few_cores
from benchmarks.shift.slow_disk import stores_on_a_slow_disk
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.config import WorkerSettings

_STORES = 3
_LINK_MB_S, _DISK_BYTES_PER_S = 2.5, 8e6
GUPS_BESIDE_MEMORY = 0.05
_MEMORY_MB = 2
"""All workers together have room for the sums of about one scan."""
_STORES_CORES = 0.15


@contextlib.contextmanager
def short_of(resource: str, workers: int, scratch: Path) -> Iterator[Path]:
    """Yields the cluster.json. The disk and the stores need root and cgroup v1."""
    plan = LocalPlan(
        workers=workers,
        worker_cores=1,
        stores=_STORES,
        link_mb_s=_LINK_MB_S if resource == "link" else None,
        gups=GUPS_BESIDE_MEMORY if resource == "memory" else None,
        worker_settings=WorkerSettings(memory_mb=_MEMORY_MB) if resource == "memory" else None,
    )
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="checker-", dir=scratch)))
        if resource == "disk":
            stack.enter_context(stores_on_a_slow_disk(folder, _STORES, _DISK_BYTES_PER_S))
        cluster_file = stack.enter_context(local_cluster(folder / "farm", plan))
        if resource == "stores":  # After the probes, so only traffic can tell.
            stack.enter_context(stores_on_few_cores(cluster_file, _STORES_CORES))
        yield cluster_file
