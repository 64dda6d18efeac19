"""Which nodes the cluster has.

The configuration lists them, but no role reads those lists. Each process has one `Membership`, and asks it whenever it
needs an answer, since nodes join and leave while it runs. See `changes`.
"""

import contextlib
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping

from slicefarm.model.changes import Changes
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import LedgerNode, Node, Placement, StoreNode

_MACHINES_FOR_THREE_COPIES = 6


class Membership(Mapping[str, StoreNode]):
    """The stores by name. One that has left can still be looked up, for the sake of work that began before."""

    def __init__(
        self,
        stores: Iterable[StoreNode],
        coordinators: Iterable[Node] = (),
        ledgers: Iterable[LedgerNode] = (),
        ended_copies: int | None = None,
    ) -> None:
        self._stores = {store.name: store for store in stores}
        self.coordinators, self.ledgers, self._ever = list(coordinators), list(ledgers), self._stores
        self._listed = list(self._stores.values()), self.coordinators, self.ledgers
        self.changes: Changes | None = None
        self.digest, self.relays = "", dict[str, str]()
        """Of those changes, and of the nodes that joined by them."""
        self.ended_copies = ended_copies
        """A leader sets it to what the coordinators agree on."""
        self._watchers: list[Callable[[], object]] = []

    def change(self, changes: Changes | None, among: Collection[Node] = ()) -> None:
        """None is no news. Changes that come from a disk were made `among` those nodes, if that is known."""
        if changes and among and self.is_elsewhere_than([*among, *changes.former.all]):
            changes = changes.without_joins()
        self.changes = changes or self.changes
        if changes and changes.digest != self.digest:
            (stores, coordinators, ledgers), joined = self._listed, changes.joined
            self._stores = {store.name: store for store in changes.laid_over(stores, joined.stores)}
            self.coordinators = changes.laid_over(coordinators, joined.coordinators)
            self.ledgers, self._ever = changes.laid_over(ledgers, joined.ledgers), self._ever | self._stores
            self.digest, self.relays = changes.digest, joined.relays
            for watcher in self._watchers:
                watcher()

    def under(self, changes: "Changes") -> "Membership":
        """The same file's, with these changes in place of those that it has heard of."""
        members = Membership(*self._listed, self.ended_copies)
        members.change(changes)
        return members

    def is_elsewhere_than(self, nodes: Collection[Node]) -> bool:
        """Whether the file has most of them where they never were, as that of a trial on their disks would."""
        names, known = {node.name for node in nodes}, {(node.name, node.host, node.port) for node in nodes}
        stayed = [(it.name, it.host, it.port) in known for role in self._listed for it in role if it.name in names]
        return bool(nodes) and 2 * sum(stayed) < max(1, len(stayed))

    def has_moved(self, entry: StoreNode) -> bool:
        """Whether that store has joined elsewhere since. Nobody asks for the copies of one that still runs there."""
        if entry.name not in self._stores or not (self.changes and self.changes.has_replaced(entry)):
            return False
        return (entry.url, entry.machine or entry.host) != (self[entry.name].url, self.machine_of(entry.name))

    def require_two_machines_without(self, leaving: Collection[str], draining: Iterable[str]) -> None:
        if self.machines({*self.in_zone("tier")}.difference(leaving, draining)) < 2:
            names = " and ".join(map(repr, leaving))
            detail = f"Without {names} the tier has no two machines for two copies. Add a store first."
            raise Problem(409, "conflict", detail)

    def news_for(self, digest: str) -> Changes | None:
        return None if digest == self.digest else self.changes

    @contextlib.contextmanager
    def watched(self, on_change: Callable[[], object]) -> Iterator[None]:
        self._watchers.append(on_change)
        try:
            yield
        finally:
            self._watchers.remove(on_change)

    @property
    def nodes(self) -> list[Node]:
        return [*self.ledgers, *self.coordinators, *self._stores.values()]

    def __getitem__(self, name: str) -> StoreNode:
        return self._ever[name]

    def __contains__(self, name: object) -> bool:
        return name in self._stores

    def __iter__(self) -> Iterator[str]:
        return iter(self._stores)

    def __len__(self) -> int:
        return len(self._stores)

    def in_zone(self, zone: Placement) -> list[str]:
        return [name for name, store in self._stores.items() if store.zone == zone]

    def machine_of(self, name: str) -> str:
        """Stores on one machine never hold two copies of anything."""
        store = self._ever[name]
        return store.machine or store.host

    def machines(self, names: Iterable[str]) -> int:
        """How many these are on. A record may name a store that has left, which does not count."""
        return len({self.machine_of(name) for name in names if name in self._stores})

    def copies(self, ended: bool) -> int:
        """How many a scan should have of each frame and slice."""
        machines = self.machines(self.in_zone("tier")) if ended else 0
        return max(2, min(machines, self.ended_copies or 2 + (machines >= _MACHINES_FOR_THREE_COPIES)))

    def rack_of(self, name: str) -> str:
        """Where no racks are named, each machine is one."""
        return self._ever[name].rack or self.machine_of(name)

    def racks(self, names: Iterable[str]) -> int:
        return len({self.rack_of(name) for name in names if name in self._stores})

    def check_racks(self) -> None:
        """Raises a `ValueError` unless they can be relied on."""
        on_machine, in_zone = dict[str, StoreNode](), dict[str, StoreNode]()
        for name, store in self._stores.items():
            if bool((other := in_zone.setdefault(store.zone, store)).rack) != bool(store.rack):
                raise ValueError(
                    f"Only one of {other.name} and {name} has a rack. Give all stores of a zone one, or none"
                )
            if store.rack and (other := on_machine.setdefault(self.machine_of(name), store)).rack != store.rack:
                raise ValueError(f"{other.name} and {name} are on one machine, so they must have the same rack")
