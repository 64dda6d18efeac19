"""Which cores a process runs on, so that the leader can tell which nodes share theirs."""

import functools
import os
from pathlib import Path

from slicefarm.model.records import digest_of


def machine_boot() -> bytes:
    return Path("/proc/sys/kernel/random/boot_id").read_bytes()


@functools.cache
def own_cpus() -> tuple[str, int]:
    """A name for the set of them, and their number."""
    cpus = sorted(os.sched_getaffinity(0))
    return digest_of(machine_boot(), str(cpus).encode())[:12], len(cpus)
