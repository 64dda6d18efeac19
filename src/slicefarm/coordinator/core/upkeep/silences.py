"""How much of its grace each silent store has used, so that a takeover does not begin the wait again.

The ledger has seconds and no dates, since the time for which the whole cluster is stopped must not count.
"""

import msgspec

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.writes import Write
from slicefarm.model.records import SILENCES_KEY

_SAVE_EVERY_S = 1.0


class Silences:
    def __init__(self, catalog: Catalog, fleet: Fleet, grace_s: float) -> None:
        self._catalog, self._fleet, self._grace_s, self._saved_s = catalog, fleet, grace_s, 0.0
        for name, store in fleet.stores.items():
            store.silent_before_s = catalog.silences_s.get(name, 0)

    def time_passed(self) -> None:
        catalog, fleet = self._catalog, self._fleet
        silent = (name for name, store in fleet.stores.items() if store.lost or store.silent_before_s)
        silences_s = {name: min(fleet.silent_s(name), self._grace_s) for name in silent}
        if silences_s != catalog.silences_s and fleet.now_s - self._saved_s >= _SAVE_EVERY_S:
            catalog.silences_s, self._saved_s = silences_s, fleet.now_s
            catalog.writes.append(Write({SILENCES_KEY: msgspec.msgpack.encode(silences_s)}))
