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

    def rack_of(self, name: str) -> str:
        """Where no racks are named, each machine is one."""
        return self._stores[name].rack or self.machine_of(name)

    def racks(self, names: Iterable[str]) -> int:
        return len({self.rack_of(name) for name in names if name in self._stores})

    def check_racks(self) -> None:
        """Raises a `ValueError` unless they can be relied on."""
        on_machine, in_zone = dict[str, "StoreNode"](), dict[str, "StoreNode"]()
        for name, store in self._stores.items():
            if bool((other := in_zone.setdefault(store.zone, store)).rack) != bool(store.rack):
                raise ValueError(
                    f"Only one of {other.name} and {name} has a rack. Give all stores of a zone one, or none"
                )
            if store.rack and (other := on_machine.setdefault(self.machine_of(name), store)).rack != store.rack:
                raise ValueError(f"{other.name} and {name} are on one machine, so they must have the same rack")
