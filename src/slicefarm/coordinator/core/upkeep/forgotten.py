"""Which stores may hold folders of scans that a restored ledger has forgotten.

No audit can move those, so a drain waits for them. A store that is down cannot say what it holds, so the ledger does.
"""

from collections.abc import Iterable, Mapping

import msgspec

from slicefarm.coordinator.core.catalog import Catalog, Write
from slicefarm.model.records import FORGOTTEN_KEY

_SAVED_A_STORE = 50
"""One is enough to hold up its drain, and all of them might not fit a transaction."""


class Forgotten:
    def __init__(self, catalog: Catalog, stores: Iterable[str]) -> None:
        self._catalog = catalog
        self._ids = {store: set[str]() for store in stores} | {s: set(ids) for s, ids in catalog.forgotten.items()}

    def on(self, store: str) -> list[str]:
        return sorted(self._ids[store])

    def listed(self, ids_by_store: Mapping[str, set[str]]) -> None:
        """These stores hold just those. One that was not seen before may be on any other too, until that is listed."""
        news = set[str]().union(*ids_by_store.values()).difference(*self._ids.values())
        self._ids = {store: ids_by_store.get(store, ids | news) for store, ids in self._ids.items()}
        saved = {store: self.on(store)[:_SAVED_A_STORE] for store, ids in self._ids.items() if ids}
        if saved != self._catalog.forgotten:
            self._catalog.forgotten = saved
            self._catalog.writes.append(Write({FORGOTTEN_KEY: msgspec.msgpack.encode(saved)}))
