"""Which stores may hold folders of scans that a restored ledger has forgotten.

No audit can move those, so a drain waits for them. A store that is down cannot say what it holds, so the ledger does.
"""

import hashlib
from collections.abc import Iterable, Mapping

import msgspec

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.writes import Write
from slicefarm.model.records import FORGOTTEN_KEY

_SAVED_A_STORE = 50
"""One is enough to hold up its drain, and all of them might not fit a transaction. A digest stands for them all."""


class Forgotten:
    def __init__(self, catalog: Catalog, stores: Iterable[str]) -> None:
        self._catalog = catalog
        self._ids = {store: set[str]() for store in stores}
        self._ids |= {store: set(some) for store, (some, _) in catalog.forgotten.items()}

    def on(self, store: str) -> list[str]:
        return sorted(self._ids[store])

    def listed(self, ids_by_store: Mapping[str, set[str]]) -> None:
        """These stores hold just those. One that was not seen before may be on any other too, until that is listed."""
        saved = dict(self._catalog.forgotten)
        # A new leader has loaded only some. It knows the rest again by their digest.
        self._ids |= {s: ids for s, ids in ids_by_store.items() if s in self._ids and saved.get(s) == _record(ids)}
        news = set[str]().union(*ids_by_store.values()).difference(*self._ids.values())
        self._ids = {store: ids_by_store.get(store, ids | news) for store, ids in self._ids.items()}
        saved = {s: _record(ids) if news or s in ids_by_store else saved[s] for s, ids in self._ids.items() if ids}
        if saved != self._catalog.forgotten:
            self._catalog.forgotten = saved
            self._catalog.writes.append(Write({FORGOTTEN_KEY: msgspec.msgpack.encode(saved)}))


def _record(ids: set[str]) -> tuple[list[str], str]:
    ordered = sorted(ids)
    return ordered[:_SAVED_A_STORE], hashlib.sha256(" ".join(ordered).encode()).hexdigest()
