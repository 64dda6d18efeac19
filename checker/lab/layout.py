"""Which node runs on which machine."""

from dataclasses import dataclass, field
from typing import Literal

from slicefarm.model.nodes import Placement

Role = Literal["ledger", "coordinator", "store", "worker"]


@dataclass(frozen=True)
class Node:
    name: str
    role: Role
    machine: str
    zone: Placement = "tier"
    rack: str | None = None
    is_spare: bool = False
    """The others' file does not list it, and it runs only once it joins."""


@dataclass(frozen=True)
class Layout:
    etcd: bool = True
    placement: Placement = "tier"
    shared: bool = False
    """Each tier machine runs a ledger, a coordinator and a store, and the first has a second store."""
    one_disk: bool = False
    """On each of those machines, the stores keep their files on the ledger's file system."""
    workers: int = 3
    gups: float | None = None
    task_rows: int | None = None
    stall_after_s: float = 3.0
    ledger_dead_after_s: float = 60.0
    tls: bool = False
    """On loopback too. Machines with addresses of their own always use it."""
    cache_mb: float | None = field(default=None, repr=False)
    """For each worker's kept bands. Left out of the text, which seeds other choices."""
    in_racks: bool = field(default=False, repr=False)
    """A facility: seven stores in three racks, and two spare nodes. Left out of the text, which seeds other choices."""
    in_two_racks: bool = field(default=False, repr=False)
    """Only the stores have racks. The first has three, of which two share a machine, and the second has two."""

    def nodes(self) -> list[Node]:
        if self.in_racks:
            sizes: dict[Role, int] = {"ledger": 3, "coordinator": 3, "store": 7, "worker": self.workers}
            return [
                Node(f"{role}-{index}", role, f"{role}-{index}", rack=f"rack-{index % 3}", is_spare=index == size)
                for role, size in sizes.items()
                for index in range(size + (role in ("coordinator", "store")))
            ]
        counts: dict[Role, int] = {"ledger": 3 if self.etcd else 1, "coordinator": 2 if self.etcd else 1, "store": 3}
        nodes = [
            Node(f"{role}-{index}", role, f"tier-{index}" if self.shared else f"{role}-{index}")
            for role, count in counts.items()
            for index in range(count)
        ]
        if self.in_two_racks:
            nodes = [node for node in nodes if node.role != "store"]
            nodes += [Node(f"store-{n}", "store", f"store-{max(1, n)}", rack=f"rack-{n // 3}") for n in range(5)]
        if self.shared:
            nodes.append(Node("store-twin", "store", "tier-0"))
        for index in range(self.workers):
            nodes.append(Node(f"worker-{index}", "worker", f"worker-{index}"))
            if self.placement == "nodes":
                nodes.append(Node(f"store-near-{index}", "store", f"worker-{index}", zone="nodes"))
        return nodes
