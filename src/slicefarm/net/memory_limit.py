"""How much memory a process may take before it is killed or throttled."""

import itertools
import math
import resource
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

import psutil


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
    own = next(_control_group_files(root, ["memory.oom_control"], ["memory.events.local", "memory.events"]), "")
    return int(dict(line.split() for line in own.splitlines()).get("oom_kill", 0))


def _control_group_limits(root: Path) -> Iterator[int]:
    limits = _control_group_files(root, ["memory.limit_in_bytes"], ["memory.max", "memory.high"])
    return (int(limit) for limit in limits if limit != "max")


def _control_group_files(root: Path, in_v1: list[str], in_v2: list[str]) -> Iterator[str]:
    """Of its own group and every one above it. A container sees only the upper part of that path."""
    for line in (root / "proc/self/cgroup").read_text().splitlines():
        _, controllers, group = line.split(":", 2)
        if controllers and "memory" not in controllers.split(","):
            continue
        mount, names = ("memory", in_v1) if controllers else ("", in_v2)
        own = PurePosixPath(group).relative_to("/")
        for folder, name in itertools.product((own, *own.parents), names):
            try:
                text = (root / "sys/fs/cgroup" / mount / folder / name).read_text().strip()
            except FileNotFoundError:
                continue
            yield text
