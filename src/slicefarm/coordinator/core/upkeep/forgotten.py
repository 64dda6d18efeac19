"""Which stores may hold folders of scans that a restored ledger has forgotten.

No audit can move those, so a drain hands them over. A store that is down cannot say what it holds, so the ledger does.
"""

from collections.abc import Collection, Mapping

import msgspec

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.writes import Write
from slicefarm.model.old_formats import FORGOTTEN_KEY
from slicefarm.model.records import UNKNOWN_PREFIX


class Forgotten:
    def __init__(self, catalog: Catalog, stores: Collection[str]) -> None:
        self._holders, self._writes, self._stores = catalog.forgotten, catalog.writes, stores
        if catalog.forgotten_in_one_key:
            for scan_id, holders in catalog.forgotten_in_one_key.items():
                self._save(scan_id, holders)
            self._writes.append(Write({}, [FORGOTTEN_KEY]))

    def on(self, store: str) -> list[str]:
        return sorted(scan_id for scan_id, holders in self._holders.items() if store in holders)

    def holders_of(self, scan_id: str) -> set[str]:
        return self._holders.get(scan_id, set())

    def listed(self, ids_by_store: Mapping[str, set[str]]) -> None:
        """These stores hold just those. One that was not seen before may be on any other too, until that is listed."""
        for scan_id in set(self._holders).union(*ids_by_store.values()):
            unlisted = set(self._holders.get(scan_id, self._stores)) - ids_by_store.keys()
            self._save(scan_id, unlisted | {store for store, ids in ids_by_store.items() if scan_id in ids})

    def _save(self, scan_id: str, holders: set[str]) -> None:
        key = f"{UNKNOWN_PREFIX}{scan_id}/"
        if not holders:
            del self._holders[scan_id]
            self._writes.append(Write({}, [key]))
        elif holders != self._holders.get(scan_id):
            self._holders[scan_id] = holders
            self._writes.append(Write({key: msgspec.msgpack.encode(holders)}))
