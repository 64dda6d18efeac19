"""The cluster's configuration: one TOML file that every node reads."""

import ipaddress
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Annotated, Literal, TypeVar
from urllib.parse import urlsplit

import msgspec

from slicefarm.model.errors import invalid

Placement = Literal["tier", "nodes"]
Positive = Annotated[float, msgspec.Meta(gt=0)]
Count = Annotated[int, msgspec.Meta(ge=1)]

GROUP_SHARE = 0.5


class Node(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """A node that listens and keeps files."""

    name: str
    host: str = "127.0.0.1"
    """The name or address that others dial, and the node listens on."""
    port: int
    data_dir: str
    tls: bool | None = None
    """By default every node uses TLS unless its host is loopback. The cluster's `tls` overrides this."""
    certificate: str | None = None
    """A PEM file from the facility, to show instead of the cluster's own certificate."""
    private_key: str | None = None
    """Its key, if that is in a file of its own."""

    @property
    def uses_tls(self) -> bool:
        return not is_loopback(self.host) if self.tls is None else self.tls

    @property
    def address(self) -> str:
        """The host as a URL has it."""
        return f"[{self.host}]" if ":" in self.host else self.host

    @property
    def url(self) -> str:
        return f"{'https' if self.uses_tls else 'http'}://{self.address}:{self.port}"


class LedgerNode(Node, frozen=True, kw_only=True):
    peer_port: int | None = None
    """For traffic between etcd members."""


class StoreNode(Node, frozen=True, kw_only=True):
    machine: str | None = None
    """Stores on one machine never hold both copies of anything. Defaults to the host."""
    zone: Placement = "tier"
    """In the storage tier, or beside a worker."""
    disk_share: Positive = 1.0
    """The part of its file system that this store may count on, where several stores share one."""

    @property
    def failure_domain(self) -> str:
        return self.machine or self.host


class WorkerSettings(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """Defaults for every worker. Workers listen on no port and need not be listed."""

    cores: Count | None = None
    """Defaults to all that the process may use."""
    memory_mb: Positive | None = None
    """For running sums. Defaults to half of the machine's memory."""
    staging_mb: Positive = 600
    """For frames that are fetched and not yet computed."""
    gups: Positive | None = None
    """Caps the worker at this many 10^9 updates a second, by burning CPU."""
    chunk_angles: Count = 64
    prefetch_chunks: Annotated[int, msgspec.Meta(ge=0)] | None = None
    """How far fetching may run ahead of computing. By default only `staging_mb` limits it."""


class ClusterConfig(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    secret: Annotated[str, msgspec.Meta(min_length=32)]
    """Every token and certificate is derived from it."""
    ledgers: list[LedgerNode]
    """One is a SQLite ledger. Three are etcd members."""
    coordinators: list[Node]
    stores: list[StoreNode]
    tls: bool | None = None
    """Turns TLS on or off for every node."""
    authority: str | None = None
    """A PEM file with the root that signed the facility's certificates."""
    workers: WorkerSettings = WorkerSettings()
    placement: Placement = "tier"
    link_mb_s: Positive | None = None
    """What the link between the workers and the tier carries each way. Admission uses it until it has measured."""
    link_shared: bool = False
    """Whether the link's two directions share `link_mb_s`."""
    task_rows: Count | None = None
    """Rows in a lease. By default they follow from the scan and the cluster."""
    stall_after_s: Positive = 15.0
    archive_dir: str | None = None
    """A folder on the facility's file system that every store of the tier has mounted."""
    archive_after_s: Positive | None = None
    """Scans are archived by themselves this long after they end. By default, only when someone asks."""
    group_share: Annotated[float, msgspec.Meta(gt=0, le=1)] = GROUP_SHARE
    """The part of capacity and disk that one group may take while others use the cluster."""
    relays: dict[str, str] = {}
    """Maps a node's URL to the URL by which it is reached from the other side of the link."""

    def __post_init__(self) -> None:
        if self.tls is not None:
            for role in ("ledgers", "coordinators", "stores"):
                told = [msgspec.structs.replace(node, tls=self.tls) for node in getattr(self, role)]
                msgspec.structs.force_setattr(self, role, told)
        nodes = self.nodes
        if len({node.name for node in nodes}) < len(nodes):
            raise ValueError("Every node needs a name of its own")
        if not self.coordinators:
            raise ValueError("A cluster needs a coordinator")
        if len(self.ledgers) not in (1, 3):
            raise ValueError("List one ledger (SQLite, for one machine) or three (etcd)")
        if self.uses_etcd and any(member.peer_port is None for member in self.ledgers):
            raise ValueError("Each etcd member needs a peer_port")
        if not self.uses_etcd and len({node.host for node in nodes}) > 1:
            raise ValueError("A SQLite ledger dies with its disk, so a cluster of several machines needs three ledgers")
        if self.archive_after_s and not self.archive_dir:
            raise ValueError("archive_after_s needs an archive_dir")
        for zone in {"tier", self.placement}:
            if len({store.failure_domain for store in self.stores if store.zone == zone}) < 2:
                raise ValueError(f"Two copies need stores on two machines in the zone {zone!r}")

    @property
    def nodes(self) -> list[Node]:
        return [*self.ledgers, *self.coordinators, *self.stores]

    @property
    def uses_tls(self) -> bool:
        return any(node.uses_tls for node in self.nodes)

    def aliases(self, node: Node) -> list[str]:
        """The other host by which `node` is dialled, if it has a relay."""
        return [urlsplit(self.relays[node.url]).hostname or ""] if node.url in self.relays else []

    @property
    def uses_etcd(self) -> bool:
        return len(self.ledgers) > 1

    def url(self, node: Node, seen_from: Placement) -> str:
        """Where to reach `node` from one side of the link. Clients and coordinators are on the tier's side."""
        zone = node.zone if isinstance(node, StoreNode) else "tier"
        return node.url if zone == seen_from else self.relays.get(node.url, node.url)


AnyNode = TypeVar("AnyNode", bound=Node)


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def node_named(nodes: list[AnyNode], name: str) -> AnyNode:
    for node in nodes:
        if node.name == name:
            return node
    raise invalid(f"The configuration has no such node as {name!r}. It lists {', '.join(n.name for n in nodes)}.")


def one_a_machine(names: Iterable[str], stores: Mapping[str, StoreNode]) -> list[str]:
    """The first of these stores on each machine, in the order given."""
    by_machine: dict[str, str] = {}
    for name in names:
        by_machine.setdefault(stores[name].failure_domain, name)
    return list(by_machine.values())


def load_config(path: Path) -> ClusterConfig:
    try:
        return msgspec.toml.decode(path.read_text("utf-8-sig"), type=ClusterConfig)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise invalid(f"Cannot use the configuration {path}: {error}") from error
