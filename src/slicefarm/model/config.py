"""The cluster's configuration: one TOML file, which each role gets with its own keys in place of the secret."""

import difflib
import functools
import ipaddress
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec

from slicefarm.model.buckets import check_archive_settings
from slicefarm.model.credentials import Credentials, Keys
from slicefarm.model.errors import invalid
from slicefarm.model.membership import Membership
from slicefarm.model.nodes import AnyNode, Count, LedgerNode, Node, Placement, Positive, StoreNode, Text, is_loopback

Secret = Annotated[str, msgspec.Meta(min_length=32)]

CLUSTER_VARIABLE = "SLICEFARM_CLUSTER"
"""Names the cluster.json of clients that are given none."""
GROUP_SHARE = 0.5


class WorkerSettings(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """Defaults for every worker. Workers listen on no port and need not be listed."""

    zone: Placement = "nodes"
    """`tier` for a worker on the stores' side of the link. In scaled runs, one such worker cut a re-run from 17 s to 5
    s. It is off because compute nodes are usually beyond the link. Turn it on for spare cores in the tier, if re-runs
    or cold scans wait for the link. Admission does not count on it. See journal/layers.md."""
    rack: Text | None = None
    """Admission and health allow for the loss of all workers in one rack."""
    ephemeral: bool = False
    """It may end at any time, so nobody misses it. It is off because a machine of one's own should be missed. Turn it
    on for batch jobs and preemptible machines. See journal/health.md."""
    cores: Count | None = None
    """Defaults to all that it may use."""
    memory_mb: Positive | None = None
    """For running sums. Defaults to half of the machine's memory. A container's or a batch job's limit lowers this and
    `staging_mb`. See docs/engine.md#the-largest-scans."""
    limit_share: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0
    """The part of a container's memory limit that a worker may count on, where several nodes share the container."""
    reserve_mb: Annotated[float, msgspec.Meta(ge=0)] | None = None
    """How much of `memory_mb` is claimed at the start, to speed up the first scan. Defaults to 600 a core, or 0 under
    `up`. The system may take it back while the worker is idle. Up to half as much again is kept for buffers."""
    staging_mb: Positive = 600
    """For frames that are fetched and not yet computed."""
    cache_mb: Annotated[float, msgspec.Meta(ge=0)] | None = None
    """The most for frames that are kept in case they are needed again. Defaults to 1,000 a core. They only borrow
    what running scans leave of `memory_mb` and `staging_mb`."""
    gups: Positive | None = None
    """Caps the worker at this many 10^9 updates a second, by burning CPU. That makes a small run compute-bound. It is
    off because it only slows the work, so set it only in tests and benchmarks. See journal/when-to-fetch.md."""
    chunk_angles: Count | None = None
    """How many projections it fetches at a time: by default about 8 MB and at least 64, or fewer on a slow link or with
    little memory. Fewer need less memory and cost more computing, so set it only to measure another engine or network.
    See journal/task-and-chunk-sizes.md."""
    prefetch_chunks: Annotated[int, msgspec.Meta(ge=0)] | None = None
    """How far fetching may run ahead of computing. A limit saves memory, but cost up to 5 s of tail with flats last,
    so by default there is only `staging_mb`. Set it to compare ways of staging. See journal/task-and-chunk-sizes.md."""


class Capacities(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What the leader plans with, in place of anything that it could measure. Stores count with all their cores."""

    link_mb_s: Positive
    """The cluster's own `link_mb_s` overrides this."""
    disk_mb_s: Positive
    """For each store."""
    core_megapixels_s: Positive
    """Millions of detector pixels that one core of a worker adds in a second."""


class ClusterConfig(
    msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True, dict=True
):
    secret: Secret = ""
    """At least 32 characters, as from `openssl rand -hex 32`. Every token and certificate is derived from it. Of the
    nodes, only coordinators need it."""
    next_secret: Secret = ""
    """While the secret is being changed, nodes also accept what is derived from this. See
    docs/access.md#change-the-secret."""
    previous_secret: Secret = ""
    """Likewise."""
    ledgers: list[LedgerNode]
    """Three or five nodes, for etcd. A single one uses SQLite, and all nodes must then have the same `host`."""
    coordinators: list[Node]
    """One leads, and the others stand by."""
    stores: list[StoreNode]
    """They need at least two machines of the tier.

    For all three lists, roles ask `membership` instead."""
    tls: bool | None = None
    """Turns TLS on or off for every node. See docs/access.md#tls."""
    authority: str | None = None
    """A PEM file with the root that signed the facility's certificates."""
    workers: WorkerSettings = WorkerSettings()
    """The table with the keys of all workers."""
    least_workers: Count = 1
    """Health warns while fewer can take work."""
    placement: Placement = "tier"
    """`nodes` first saves slices beside the workers, which cut the tail of unrounded slices from 25 s to 2 s. It is off
    because it needs stores there on two machines, and a reader of the whole volume waited twice as long. Turn it on if
    people look at a few slices and move on, or if the link is shared. See journal/placement.md."""
    link_mb_s: Positive | None = None
    """What the link between the workers and the tier carries each way. It takes the place of the first probe, and real
    traffic corrects it. It is no cap. See docs/architecture.md#admission."""
    link_shared: bool = False
    """Whether the link's two directions share `link_mb_s`, so that admission adds up their traffic from the start. It
    is off because most links are duplex, and a probe finds the others. Turn it on with `link_mb_s` for such a link.
    See journal/placement.md."""
    capacities: Capacities | None = None
    """Makes admission the same however busy the machine is. It is off because a cluster that is slower than stated
    accepts scans that will be late. Set it to test software against a cluster. See journal/steady-tests.md."""
    task_rows: Count | None = None
    """The most rows in a lease. Fewer return a cold scan's first slices sooner, and cost the stores more reads. It is
    off because the scheduler sizes tasks for each scan, so set it only in tests and to measure that choice.
    See journal/task-and-chunk-sizes.md."""
    ledger_dead_after_s: Positive = 60.0
    """An etcd member that has been away for so long loses its vote, until it rejoins. See
    docs/backup.md#what-the-ledger-survives."""
    stall_after_s: Positive = 15.0
    """A scan is stalled after so long without a frame, or after three of its frame intervals if that is longer."""
    repair_after_s: Positive = 600.0
    """How long a store may be silent before its copies of ended scans are made again. Running scans do not wait."""
    ended_copies: Literal[2, 3] | None = None
    """Of a scan that has ended. By default three if the tier has six machines or more, and otherwise two."""
    archive_dir: Text | None = None
    """A folder on the facility's file system that every store of the tier has mounted, or s3://BUCKET/PREFIX. See
    docs/archive.md."""
    s3_access: Text | None = None
    """For an archive on S3, a file on those stores with the endpoint and the keys. See docs/archive.md#on-s3."""
    archive_after_s: Positive | None = None
    """Ended scans are archived this long after they were accepted. By default, only when someone asks."""
    delete_after_s: Positive | None = None
    """Scans are deleted this long after they ended, unless they are kept. By default none is. See
    docs/retention.md#expiry."""
    group_share: Annotated[float, msgspec.Meta(gt=0, le=1)] = GROUP_SHARE
    """The part of capacity and disk that one group may take while others use the cluster. It is above 0, and at most 1.
    See docs/retention.md#shares."""
    viewers_url: Annotated[str, msgspec.Meta(pattern=r"^https?://([\w.-]+|\[[0-9a-fA-F:]+\])(:\d+)?\Z")] | None = None
    """One address for all coordinators, such as a name in DNS with each one's address. Viewers' links then name it."""
    relays: dict[str, str] = {}
    """Maps a node's URL to the URL by which it is reached from the other side of the link. Both must have the same
    scheme."""
    keys: Keys | None = None
    """Only in a role's file, where they stand in for the secret."""

    def __post_init__(self) -> None:
        if bool(self.secret) == bool(self.keys):
            raise ValueError("Give either `secret` or, in a file from `slicefarm roles`, its keys")
        if self.next_secret and self.previous_secret:
            raise ValueError("Finish one change of the secret first: take out previous_secret, and restart every node")
        if len(set(self.secrets)) < len(self.secrets) or (self.keys and self.secrets):
            raise ValueError("next_secret and previous_secret each need a secret beside them, and must differ from it")
        if self.tls is not None:
            for role in ("ledgers", "coordinators", "stores"):
                told = [msgspec.structs.replace(node, tls=self.tls) for node in getattr(self, role)]
                msgspec.structs.force_setattr(self, role, told)
        nodes = [*self.ledgers, *self.coordinators, *self.stores]
        if repeated := [name for name, count in Counter(node.name for node in nodes).items() if count > 1]:
            raise ValueError(f"Every node needs a name of its own, but several have the name {repeated[0]!r}")
        if not self.coordinators:
            raise ValueError("A cluster needs a coordinator, but coordinators is empty")
        if len(self.ledgers) not in (1, 3, 5):
            raise ValueError("List one ledger (SQLite, for one machine), or three or five (etcd), in ledgers")
        if self.uses_etcd and (lacking := [member.name for member in self.ledgers if member.peer_port is None]):
            raise ValueError(f"Each etcd member needs a peer_port, but {lacking[0]} has none")
        if not self.uses_etcd and len({node.host for node in nodes}) > 1:
            raise ValueError("A SQLite ledger dies with its disk, so a cluster of several machines needs three ledgers")
        if self.archive_after_s and not self.archive_dir:
            raise ValueError("archive_after_s needs an archive_dir")
        check_archive_settings(self.archive_dir, self.s3_access)
        for zone in {"tier", self.placement}:
            if self.membership.machines(self.membership.in_zone(zone)) < 2:
                raise ValueError(f"Two copies need stores on two machines in the zone {zone!r}: see host and machine")
        self.membership.check_racks()

    @functools.cached_property
    def membership(self) -> Membership:
        return Membership(self.stores, self.coordinators, self.ledgers, self.ended_copies)

    @property
    def slices_reach_tier(self) -> bool:
        """Whether a slice crosses the link before it is published. One copy does if it needs a second rack there."""
        members = self.membership
        return self.placement == "tier" or members.racks(members.in_zone("nodes")) < 2

    @property
    def secrets(self) -> list[str]:
        """From the oldest to the newest. A role's file has none."""
        return [secret for secret in (self.previous_secret, self.secret, self.next_secret) if secret]

    @property
    def credentials(self) -> list[Credentials]:
        """All that are accepted. Clients get their tokens from the last, so that those outlast a change."""
        return [Credentials(secret) for secret in self.secrets or [self.secret]]

    @property
    def nodes(self) -> list[Node]:
        return self.membership.nodes

    @property
    def uses_tls(self) -> bool:
        return any(node.uses_tls for node in self.nodes)

    def aliases(self, node: Node) -> list[str]:
        """The other hosts by which `node` is dialled."""
        urls = self.relays.get(node.url), self.viewers_url if node.role == "coordinator" else None
        return [urlsplit(url).hostname or "" for url in urls if url]

    @property
    def uses_etcd(self) -> bool:
        return len(self.ledgers) > 1

    def url(self, node: Node, seen_from: Placement) -> str:
        """Where to reach `node` from one side of the link. Clients and coordinators are on the tier's side."""
        zone = node.zone if isinstance(node, StoreNode) else "tier"
        return (
            node.url
            if zone == seen_from
            else self.relays.get(node.url) or self.membership.relays.get(node.url, node.url)
        )


def node_named(nodes: list[AnyNode], name: str) -> AnyNode:
    for node in nodes:
        if node.name == name:
            return node
    raise invalid(f"The configuration has no such node as {name!r}. It lists {', '.join(n.name for n in nodes)}.")


def load_config(path: Path) -> ClusterConfig:
    try:
        config = msgspec.toml.decode(path.read_text("utf-8-sig"), type=ClusterConfig)
    except (OSError, UnicodeError, RecursionError, msgspec.DecodeError) as error:
        raise invalid(f"Cannot use the configuration {path}: {error}{_advice(str(error))}") from error
    if mistakes := mistakes_in(config):
        raise invalid(f"Cannot use the configuration {path}: {' '.join(mistakes)}")
    return config


def mistakes_in(config: ClusterConfig) -> list[str]:
    return [*_mistakes_in_nodes(config), *_mistakes_in_relays(config)]


def _advice(error: str) -> str:
    if unknown := re.search("unknown field `(.*?)`", error):
        kinds: list[type[msgspec.Struct]] = [ClusterConfig, WorkerSettings, LedgerNode, StoreNode]
        if unknown[1] in ClusterConfig.__struct_fields__:
            return ". That key belongs at the top of the file, before any [table]."
        keys = {key for kind in kinds for key in kind.__struct_fields__} - {unknown[1]}
        return "".join(f". Did you mean `{key}`?" for key in difflib.get_close_matches(unknown[1].lower(), keys, n=1))
    return ". Make one with: openssl rand -hex 32" if "secret`" in error else ""


def _mistakes_in_nodes(config: ClusterConfig) -> Iterator[str]:
    several_machines = len({node.host for node in config.nodes if not is_loopback(node.host)}) > 1
    users: dict[tuple[str, object], str] = {}
    for node in config.nodes:
        if not _can_be_dialled(node.host):
            yield f"The host of {node.name} must be a name or address that others can dial, not {node.host!r}."
        if several_machines and is_loopback(node.host):
            yield f"The host of {node.name} is {node.host}, which other machines cannot reach. Give its own."
        if node.private_key and not node.certificate:
            yield f"{node.name} has a private_key but no certificate."
        if node.certificate and not config.authority:
            yield f"{node.name} has a certificate, so authority must name the PEM file of the root that signed it."
        peer_port = node.peer_port if isinstance(node, LedgerNode) else None
        for key, value in (("port", node.port), ("peer_port", peer_port), ("data_dir", Path(node.data_dir))):
            user = f"the {key} of {node.name}"
            if value and (first := users.setdefault((node.host, value), user)) != user:
                yield f"On {node.host}, {value} is both {first} and {user}."


def _mistakes_in_relays(config: ClusterConfig) -> Iterator[str]:
    urls = [node.url for node in config.nodes]
    for url, relay in config.relays.items():
        if url not in urls:
            yield f"relays lists {url}, which is no node's URL. Those are like {urls[0]}."
        elif not _is_origin(relay, urlsplit(url).scheme):
            yield f"relays maps {url} to {relay!r}, but must keep its scheme, and give a host and a port."


def _is_origin(url: str, scheme: str) -> bool:
    found = re.fullmatch(rf"{scheme}://(?:([\w.-]+)|\[([0-9a-fA-F]*:[0-9a-fA-F:]+)\]):\d+", url, re.ASCII)
    return bool(found and (found[1] or _can_be_dialled(found[2])))


def _can_be_dialled(host: str) -> bool:
    try:
        return not ipaddress.ip_address(host).is_unspecified
    except ValueError:
        return bool(re.fullmatch(r"[\w-]{1,63}(\.[\w-]{1,63})*", host, re.ASCII))
