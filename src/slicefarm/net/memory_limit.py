"""How much memory a node may take before it is killed."""

import math
import resource
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

import psutil


def allowed_bytes(root: Path = Path("/")) -> float:
    """What this process may still take under its container's or batch job's limit, and under its own. Or infinity."""
    used = psutil.Process().memory_info()
    own = (
        (resource.getrlimit(resource.RLIMIT_DATA)[0], used.data),
        (resource.getrlimit(resource.RLIMIT_AS)[0], used.vms),
    )
    left = [limit - taken for limit, taken in own if limit != resource.RLIM_INFINITY]
    return max(1, min([*left, *(limit - used.rss for limit in _control_group_limits(root))], default=math.inf))


def _control_group_limits(root: Path) -> Iterator[int]:
    """Of its own group and every one above it. A container sees only the upper part of that path."""
    for line in (root / "proc/self/cgroup").read_text().splitlines():
        _, controllers, group = line.split(":", 2)
        if controllers and "memory" not in controllers.split(","):
            continue
        mount, name = ("memory", "memory.limit_in_bytes") if controllers else ("", "memory.max")
        own = PurePosixPath(group).relative_to("/")
        for folder in (own, *own.parents):
            try:
                limit = (root / "sys/fs/cgroup" / mount / folder / name).read_text().strip()
            except FileNotFoundError:
                continue
            if limit != "max":
                yield int(limit)
