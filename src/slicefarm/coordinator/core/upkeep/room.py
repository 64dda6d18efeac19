"""How much of each store's free space the copies of upkeep may take.

Running scans come first: each store keeps its part of the room that admission has promised them. What else a copy must
leave depends on its purpose. A high-water mark keeps an outage or a drain from shutting new scans out.
"""

import enum
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from slicefarm.coordinator.core.admitting.reservations import reserved_in
from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet

_HIGH_WATER = 0.9
UNEVEN, EVEN, MUCH_FULLER = 0.1, 0.06, 0.03
"""Differences in fill. Data begins to move at the first, and stops at the second.

A surplus copy leaves the fullest store from the third on. Below that, new holders are not worth a new manifest.
"""


class Purpose(enum.Enum):
    REPLACE = enum.auto()
    """A copy is gone. It may take the room of stalled scans, or an abandoned one would keep data on one machine."""
    STAND_IN = enum.auto()
    """The same, for a copy on a silent store. That may well come back, so it stops at the high-water mark."""
    SPREAD = enum.auto()
    """A third copy or one in a second rack that leaves room for repairs. It stops at the mark during an outage."""
    MOVE = enum.auto()
    """No copy is lacking. It stops at the mark, and leaves stalled scans their room."""

    @property
    def can_wait(self) -> bool:
        """The blob is on two machines."""
        return self in (Purpose.SPREAD, Purpose.MOVE)


@dataclass(frozen=True)
class Space:
    room_bytes: Mapping[Purpose, float]
    fill: float = 0
    """The used share of its disk."""
    total_bytes: float = 0


def openings(spaces: Mapping[str, Space], sizes_bytes: Iterable[float]) -> set[tuple[str, Purpose, float]]:
    """Which stores have room for one blob of which size, and for what."""
    return {
        (store, purpose, size_bytes)
        for size_bytes in sizes_bytes
        for store, space in spaces.items()
        for purpose, room_bytes in space.room_bytes.items()
        if room_bytes >= size_bytes
    }


def spaces_of(fleet: Fleet, catalog: Catalog) -> dict[str, Space]:
    """Of the stores in use in the tier.

    The mark is taken of what the cluster could use of a disk, since other programs may have filled most of it.
    """
    reserved, stored_bytes = reserved_in(catalog), sum(catalog.stored_bytes().values())
    room_for_scans_bytes, spaces = fleet.room_bytes(spare=False), {}
    is_outage = not all(map(fleet.is_up, {*fleet.members.in_zone("tier")} - fleet.draining))

    def left_by(promised_bytes: float, free_bytes: float) -> float:
        share = min(1, promised_bytes / room_for_scans_bytes) if room_for_scans_bytes else 1
        return free_bytes - min(share * free_bytes, promised_bytes)

    for store in fleet.tier_in_use():
        if report := store.report:
            free_bytes = store.free_bytes * report.takes_writes
            above_mark_bytes = (1 - _HIGH_WATER) * min(report.total_bytes, report.free_bytes + stored_bytes)
            unpromised_bytes = left_by(reserved.running_bytes + reserved.stalled_bytes, free_bytes)
            room_bytes = {
                Purpose.REPLACE: (spare_bytes := left_by(reserved.running_bytes, free_bytes)),
                Purpose.STAND_IN: spare_bytes - above_mark_bytes,
                Purpose.SPREAD: unpromised_bytes - is_outage * above_mark_bytes,
                Purpose.MOVE: unpromised_bytes - above_mark_bytes,
            }
            fill = 1 - store.free_bytes / report.total_bytes if report.total_bytes else 0
            spaces[store.node.name] = Space(room_bytes, fill, report.total_bytes)
    return spaces
