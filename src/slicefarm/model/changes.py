"""The nodes that have joined, moved or left while the cluster ran. The ledger keeps this, and the leader spreads it.

Each node lays it over the lists in its own file. Where the file lists a node, the file is right, unless that very entry
has been replaced. A file with new addresses for most nodes takes over no join at all. So a copy of the cluster that
is given other addresses does not call the original's nodes.
A join replaces every other entry that the node is known to have had in any file.
"""

import functools
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from slicefarm.model.nodes import AnyNode, LedgerNode, Node, StoreNode
from slicefarm.model.records import digest_of

MEMBERS_KEY, PLACES_KEY = "members", "places"


class Nodes(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """As in the configuration. It is the body of `POST /v1/cluster/members`."""

    ledgers: list[LedgerNode] = []
    coordinators: list[Node] = []
    stores: list[StoreNode] = []
    relays: dict[str, str] = {}

    @classmethod
    def of(cls, nodes: Sequence[Node], relays: Mapping[str, str] = {}) -> "Nodes":
        return cls(
            [node for node in nodes if isinstance(node, LedgerNode)],
            [node for node in nodes if node.role == "coordinator"],
            [node for node in nodes if isinstance(node, StoreNode)],
            {node.url: relays[node.url] for node in nodes if node.url in relays},
        )

    @classmethod
    def places_in(cls, values: Mapping[str, bytes]) -> "Nodes":
        """Every entry that a leader has seen in a file."""
        return msgspec.msgpack.decode(values[PLACES_KEY], type=cls) if PLACES_KEY in values else cls()

    @property
    def all(self) -> list[Node]:
        return [*self.ledgers, *self.coordinators, *self.stores]


class Members(msgspec.Struct, frozen=True):
    """The answer to `GET /v1/cluster/members`."""

    nodes: Nodes
    left: list[str]
    """The names of those that have left, whichever files still list them."""


class Changes(msgspec.Struct, frozen=True, dict=True):
    joined: Nodes = msgspec.field(default_factory=Nodes)
    former: Nodes = msgspec.field(default_factory=Nodes)
    """Entries that hold no more, since their nodes have moved or left."""

    @classmethod
    def found_in(cls, values: Mapping[str, bytes]) -> "Changes":
        return msgspec.msgpack.decode(values[MEMBERS_KEY], type=cls) if MEMBERS_KEY in values else cls()

    def without_joins(self) -> "Changes":
        left = self.left
        return Changes(former=Nodes.of([node for node in self.former.all if node.name in left]))

    @functools.cached_property
    def digest(self) -> str:
        return digest_of(msgspec.msgpack.encode(self))[:12] if self.joined.all or self.former.all else ""

    @property
    def left(self) -> set[str]:
        return _names(self.former.all) - _names(self.joined.all)

    @functools.cached_property
    def _void(self) -> set[tuple[object, ...]]:
        return set(map(place_of, self.former.all))

    def laid_over(self, listed: Sequence[AnyNode], joined: Sequence[AnyNode]) -> list[AnyNode]:
        """The nodes of one role. One that has moved keeps its place in the list."""
        left, newer = self.left, {node.name: node for node in joined}
        nodes = {it.name: newer.get(it.name, it) if self.has_replaced(it) else it for it in listed}
        return [node for name, node in (nodes | newer | nodes).items() if name not in left]

    def has_replaced(self, entry: Node) -> bool:
        return place_of(entry) in self._void

    def replacing(self, old: Sequence[Node], new: Nodes) -> "Changes":
        staying = [node for node in self.joined.all if node.name not in _names([*old, *new.all])]
        former = {place_of(node): node for node in (*self.former.all, *old)}
        for node in new.all:
            former.pop(place_of(node), None)
        return Changes(Nodes.of([*staying, *new.all], self.joined.relays | new.relays), Nodes.of([*former.values()]))


def place_of(node: Node) -> tuple[object, ...]:
    """All that other nodes act on."""
    return node.name, node.url, node.rack, *(getattr(node, field, None) for field in ("peer_port", "machine", "zone"))


def digest_of_places(nodes: Iterable[Node]) -> str:
    return digest_of(msgspec.msgpack.encode([place_of(node) for node in sorted(nodes, key=lambda it: it.name)]))[:12]


def _names(nodes: Iterable[Node]) -> set[str]:
    return {node.name for node in nodes}
