"""How much memory a process may take before it is killed or throttled."""

import math
import resource
from collections.abc import Iterator
from pathlib import Path

import psutil

from slicefarm.net import control_groups


def total_bytes() -> int:
    """The machine's memory, or the limit of the container or batch job if that is less."""
    return min([psutil.virtual_memory().total, *_control_group_limits(Path("/"))])


def free_bytes() -> float:
    return min(psutil.virtual_memory().available, allowed_bytes())


def allowed_bytes(root: Path = Path("/"), share: float = 1) -> float:
    """What this process may still take under its own limits, and of its `share` of its container's. Or infinity."""
    used = psutil.Process().memory_info()
    own = (
        (resource.getrlimit(resource.RLIMIT_DATA)[0], used.data),
        (resource.getrlimit(resource.RLIMIT_AS)[0], used.vms),
    )
    left = [limit - taken for limit, taken in own if limit != resource.RLIM_INFINITY]
    shared = [share * (limit - used.rss) for limit in _control_group_limits(root)]
    return max(1, min([*left, *shared], default=math.inf))


def oom_kills(root: Path = Path("/")) -> int:
    """How many processes of this one's control group the kernel has killed for lack of memory."""
    own = next(
        control_groups.texts(root, "memory", ["memory.oom_control"], ["memory.events.local", "memory.events"]), ""
    )
    return int(dict(line.split() for line in own.splitlines()).get("oom_kill", 0))


def _control_group_limits(root: Path) -> Iterator[int]:
    limits = control_groups.texts(root, "memory", ["memory.limit_in_bytes"], ["memory.max", "memory.high"])
    return (int(limit) for limit in limits if limit != "max")
