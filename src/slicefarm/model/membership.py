"""Which stores the cluster has.

The configuration lists them, but no role reads that list. Each process has one `Membership`, and asks it whenever it
needs an answer. So the list can come from elsewhere, and change, without its users knowing.
"""

from collections.abc import Iterable, Iterator, Mapping
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from slicefarm.model.config import Placement, StoreNode


class Membership(Mapping[str, "StoreNode"]):
    """The stores by name."""

    def __init__(self, stores: Iterable["StoreNode"]) -> None:
        self._stores = {store.name: store for store in stores}

    def __getitem__(self, name: str) -> "StoreNode":
        return self._stores[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._stores)

    def __len__(self) -> int:
        return len(self._stores)

    def in_zone(self, zone: "Placement") -> list[str]:
        return [name for name, store in self._stores.items() if store.zone == zone]

    def machine_of(self, name: str) -> str:
        """Stores on one machine never hold two copies of anything."""
        store = self._stores[name]
        return store.machine or store.host

    def machines(self, names: Iterable[str]) -> int:
        """How many these are on. A record may name a store that has left, which does not count."""
        return len({self.machine_of(name) for name in names if name in self._stores})
