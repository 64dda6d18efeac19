"""How many cores a process may use, and which. By those the leader can tell which nodes share theirs."""

import functools
import os
from pathlib import Path

from slicefarm.model.records import digest_of
from slicefarm.net import control_groups


def usable_cores(root: Path = Path("/")) -> int:
    """Within its container's limit. More threads would use that up early, and all stand still for the period's rest."""
    limits = control_groups.texts(root, "cpu", ["cpu.cfs_quota_us", "cpu.cfs_period_us"], ["cpu.max"])
    words = " ".join(limits).split()
    pairs = zip(words[::2], words[1::2], strict=True)
    allowed = [int(quota) // int(period) for quota, period in pairs if quota.isdigit()]
    return max(1, min([len(os.sched_getaffinity(0)), *allowed]))


def machine_boot() -> bytes:
    return Path("/proc/sys/kernel/random/boot_id").read_bytes()


@functools.cache
def own_cpus() -> tuple[str, int]:
    """A name for the set of them, and their number."""
    cpus = sorted(os.sched_getaffinity(0))
    return digest_of(machine_boot(), str(cpus).encode())[:12], len(cpus)
