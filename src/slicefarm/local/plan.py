"""What a local cluster is to consist of."""

import math
from dataclasses import dataclass
from pathlib import Path

from slicefarm.model.config import GROUP_SHARE, Capacities, WorkerSettings
from slicefarm.model.errors import invalid
from slicefarm.model.nodes import Placement

MAX_NODES_IN_A_ROLE = 1024
_STORES_A_WORKER = 2
_CORES_A_NODE = 4
"""A worker's one event loop can feed about this many."""
_MEMORY_BYTES_A_NODE = 8e9
"""A worker's half of this holds a task of the widest scan."""


@dataclass(frozen=True, kw_only=True)
class LocalPlan:
    """The flags of `slicefarm up`, followed by settings for benchmarks and tests."""

    workers: int = 2
    tier_workers: int = 0
    """How many of those are on the stores' side of the link."""
    worker_cores: int | None = None
    """Defaults to an even share of the machine's."""
    stores: int = 3
    """In the tier. Three keep taking frames while one is down."""
    coordinators: int = 1
    racks: int | None = None
    """Each role's nodes are dealt to so many in turn."""
    placement: Placement = "tier"
    link_mb_s: float | None = None
    gups: float | None = None
    archive_dir: Path | str | None = None
    s3_access: Path | str | None = None
    """These two default to those that the cluster had before, if any."""

    shared_link: bool = False
    """Whether `link_mb_s` caps the sum of both directions, rather than each."""
    worker_settings: WorkerSettings | None = None
    """Where it leaves cores, memory or gups open, they follow from the fields above and the machine."""
    store_cores: int | None = None
    """Defaults to an even share of the machine's."""
    view_cache_mb: float | None = None
    capacities: Capacities | None = None
    task_rows: int | None = None
    stall_after_s: float | None = None
    archive_after_s: float | None = None
    delete_after_s: float | None = None
    group_share: float = GROUP_SHARE
    tls: bool = False
    """Uses TLS although every node is on loopback."""

    def __post_init__(self) -> None:
        for field, least in {"workers": 1, "stores": 2, "coordinators": 1}.items():
            if not least <= (count := getattr(self, field)) <= MAX_NODES_IN_A_ROLE:
                raise invalid(f"--{field} is {count}, but must be from {least} to {MAX_NODES_IN_A_ROLE}.")
        if not 0 <= self.tier_workers <= self.workers:
            raise invalid(f"--tier-workers is {self.tier_workers}, but must be from 0 to the {self.workers} workers.")
        for field in ("racks", "worker_cores", "link_mb_s", "gups"):
            if (value := getattr(self, field)) is not None and not 0 < value < math.inf:
                raise invalid(f"--{field.replace('_', '-')} is {value}, but must be a finite number above 0.")

    def rack_of(self, name: str) -> str | None:
        """A node's name ends in its number."""
        return f"rack-{int(name.rpartition('-')[2]) % self.racks}" if self.racks else None


def workers_for(cores: int, memory_bytes: int, worker_cores: int | None) -> int:
    """The default of `up` on a machine of this size."""
    return max(LocalPlan.workers, _nodes_for(cores, memory_bytes, worker_cores or 0))


def stores_for(cores: int, memory_bytes: int, directory: Path) -> int:
    """Likewise, but a folder that is reopened keeps the stores that it has."""
    had = len(list(directory.glob("store-[0-9]*")))
    return max(LocalPlan.stores, had or _STORES_A_WORKER * _nodes_for(cores, memory_bytes))


def _nodes_for(cores: int, memory_bytes: int, cores_each: int = 0) -> int:
    return min(cores // max(_CORES_A_NODE, cores_each), int(memory_bytes / _MEMORY_BYTES_A_NODE))
