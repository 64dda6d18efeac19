"""A node's entry in the configuration."""

import ipaddress
from typing import Annotated, ClassVar, Literal, TypeVar

import msgspec

from slicefarm.model.roles import Role

Placement = Literal["tier", "nodes"]
Positive = Annotated[float, msgspec.Meta(gt=0, le=1e15)]
Count = Annotated[int, msgspec.Meta(ge=1)]
Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]
Text = Annotated[str, msgspec.Meta(min_length=1)]


class Node(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """A node that listens and keeps files."""

    role: ClassVar[Role] = "coordinator"
    name: Text
    """One that no other node has."""
    host: str = "127.0.0.1"
    """The name or address that others dial."""
    listen: Text | None = None
    """The one that the node listens on, if that differs, as in a container or behind NAT. 0.0.0.0 means all."""
    port: Port
    """Its TCP port."""
    data_dir: Text
    """The absolute path of its own folder, on a local disk. The node locks it, and closes it to other users. It refuses
    an open one that is another user's, or is shared like `/tmp`."""
    rack: Text | None = None
    """Nodes that may fail together, as with one power supply or switch. Two copies go to two racks. See
    docs/deployment.md#racks."""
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
    role: ClassVar[Role] = "ledger"
    peer_port: Port | None = None
    """For traffic between ledger members. etcd needs it."""


class StoreNode(Node, frozen=True, kw_only=True):
    role: ClassVar[Role] = "store"
    machine: str | None = None
    """Stores on one machine never hold both copies of anything. Defaults to the host. For a store beside a worker, give
    the worker's name."""
    zone: Placement = "tier"
    """`nodes` for a store beside a worker."""
    disk_share: Positive = 1.0
    """The part of its file system that this store may count on, where several stores share one."""
    cores: Count | None = None
    """Those that admission counts on. Defaults to all that it may use, up to 16. Lower it on a shared machine."""
    view_cache_mb: Annotated[float, msgspec.Meta(ge=0)] | None = None
    """For decoded slices that viewers look at. Defaults to a quarter of the memory, shared among a host's stores."""


AnyNode = TypeVar("AnyNode", bound=Node)


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
