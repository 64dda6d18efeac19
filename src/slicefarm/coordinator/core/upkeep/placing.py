"""Gives each running scan its *homes*: as few pairs of stores as its rate needs, so its cost does not grow with them.

The pairs are those of `pairs_of`, which stores work out for themselves. This only steers: any store takes any frame,
and a new leader begins from where the scan's latest frames went.
"""

import itertools
import math
import random
from collections import defaultdict
from dataclasses import dataclass, field

from slicefarm.coordinator.core.catalog_view import CatalogView
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.measuring.meters import serving_s
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.stored import Stored
from slicefarm.model.api import Accepted
from slicefarm.model.placement import LISTED_STORES, pairs_of
from slicefarm.model.segments import is_inner, outer_id

_BUSY_SHARE = 0.5
"""Of a store's time and of its free space, a scan's homes are planned to need no more."""
_FRAMES_WITHIN_S, _SLICES_WITHIN_S = 10.0, 5.0
"""A file is sent, and a re-run fetched, faster than any declared rate. Slices may all come after the last frame."""
_STORE_CORE_BYTES_PER_S = 150e6
_SCANS_REMEMBERED = 1000


@dataclass
class Placing:
    _catalog: CatalogView
    _fleet: Fleet
    closing: set[str] = field(default_factory=set)
    """The stores of scans that are about to get their last frame, or have just got it."""
    _demands: dict[str, float] = field(default_factory=dict)
    """By scan, how many stores it keeps busy."""
    _usable: set[str] = field(default_factory=set)

    def ingest(self, scan: Stored | None) -> Accepted:
        """Its homes come first, and then those that can stand in. A scan that does not run has no homes."""
        fleet = self._fleet
        names = [name for name in fleet.members.in_zone("tier") if name not in fleet.draining]
        homes = self._place(scan) if isinstance(scan, Queued) and scan.id in self._catalog.open else []
        if len(fleet.members.in_zone("tier")) > LISTED_STORES:
            spares = itertools.chain(*self._ranked(scan.id if scan else "", self._usable_stores()), names)
            names = list(dict.fromkeys([*homes, *spares]))[: max(LISTED_STORES, len(homes))]
        names.sort(key=lambda name: name not in homes and not fleet.is_up(name))
        return Accepted([fleet.members[name].url for name in names], preferred=len(homes) or None)

    def time_passed(self) -> None:
        fleet, catalog = self._fleet, self._catalog
        scans = {outer_id(scan.id): scan for scan in (*catalog.open.values(), *catalog.leasable.values())}
        for scan_id in fleet.homes.keys() - scans.keys():
            del fleet.homes[scan_id], self._demands[scan_id]
        if scans:
            before, self._usable = self._usable, self._usable_stores()
            for scan_id in scans if self._usable != before else scans.keys() - fleet.homes.keys():
                self._place(self._catalog.open.get(scan_id, scans[scan_id]))
        closing = (scan_id for scan_id, scan in scans.items() if self._is_closing(scan))
        self.closing = {store for scan_id in closing for store in fleet.homes[scan_id] or fleet.stores}

    def _is_closing(self, scan: Queued) -> bool:
        """Not for long, or a queue of scans would keep each other's third copies away."""
        if scan.origin or scan.declared.is_series or is_inner(scan.id):
            return False
        return len(scan.unsaved) <= scan.declared.fps and self._fleet.now_s - scan.silent_since_s < _SLICES_WITHIN_S

    def _place(self, scan: Queued) -> list[str]:
        """Keeps the homes that it has, as far as they are usable, and adds pairs until they are enough."""
        fleet, scan_id, usable = self._fleet, outer_id(scan.id), self._usable_stores()
        self._demands[scan_id] = demand = self._demand_of(scan)
        latest = (store for record in itertools.islice(reversed(scan.records.values()), 64) for store in record.holders)
        homes = [name for name in dict.fromkeys(fleet.homes.get(scan_id) or latest) if name in usable]
        if len(fleet.members.in_zone("tier")) <= LISTED_STORES:
            fleet.homes[scan_id] = []
            return []
        for pair in self._ranked(scan_id, usable):
            has_room = _BUSY_SHARE * sum(fleet.stores[name].free_bytes for name in homes) >= 2 * scan.unwritten_bytes
            if has_room and len(homes) >= max(2, demand / _BUSY_SHARE):
                break
            homes += [name for name in pair if name not in homes]
        fleet.homes[scan_id], fleet.written_to[scan_id] = homes, fleet.written_to.pop(scan_id, set()).union(homes)
        if len(fleet.written_to) > _SCANS_REMEMBERED:
            del fleet.written_to[next(iter(fleet.written_to))]
        return homes

    def _ranked(self, scan_id: str, usable: set[str]) -> list[list[str]]:
        """Whole pairs with time to spare come first. Among equals, each is drawn in proportion to its free space."""
        fleet, draw, loads = self._fleet, random.Random(scan_id), defaultdict[str, float](float)
        for other, homes in fleet.homes.items():
            for name in homes:
                loads[name] += self._demands[other] / len(homes)

        def rank(pair: list[str]) -> tuple[int, int, float]:
            weight = math.prod(fleet.stores[name].free_bytes for name in pair)
            return -len(pair), int(4 * max(loads[name] for name in pair) / _BUSY_SHARE), draw.expovariate(weight)

        pairs = ([name for name in pair if name in usable] for pair in pairs_of(fleet.members, scan_id))
        return sorted(filter(None, pairs), key=rank)

    def _usable_stores(self) -> set[str]:
        able = (it for it in self._fleet.tier_in_use() if it.report and it.report.takes_writes and it.free_bytes)
        return {store.node.name for store in able if self._fleet.is_up(store.node.name)}

    def _demand_of(self, scan: Queued) -> float:
        settings, meters, cores = scan.volume_settings, self._fleet.meters, min(self._fleet.store_cores(), default=1)
        fps = 0 if scan.origin else max(settings.fps, settings.frames / _FRAMES_WITHIN_S)
        volumes_per_s = fps / scan.declared.windowing.stride * scan.declared.is_series + 1 / _SLICES_WITHIN_S
        bytes_per_s = fps * settings.frame_bytes + volumes_per_s * settings.slices * settings.packed_slice_bytes
        store_bytes_per_s = min(meters.disk.rate, cores * meters.store_cores.rate * _STORE_CORE_BYTES_PER_S)
        return 2 * bytes_per_s / store_bytes_per_s + serving_s(fps, 0, 0) / meters.store_cores.rate
