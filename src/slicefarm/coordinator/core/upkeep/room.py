"""How much of each store's free space the copies of upkeep may take.

Accepted scans come first: each store keeps its part of the room that admission has promised them. A copy that only
stands in for one on a silent store also stops at a high-water mark, so that an outage does not shut new scans out.
"""

from dataclasses import dataclass

from slicefarm.coordinator.core.admitting.reservations import reserved_in
from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet

_HIGH_WATER = 0.9


@dataclass(frozen=True)
class Space:
    spare_bytes: float = 0
    """Free, and not promised to any scan."""
    headroom_bytes: float = 0
    """Between the high-water mark and a full disk."""
    fill: float = 0
    """The used share of its disk."""

    def room_bytes(self, below_mark: bool) -> float:
        return self.spare_bytes - below_mark * self.headroom_bytes


def spaces_of(fleet: Fleet, catalog: Catalog) -> dict[str, Space]:
    """Of the stores in use in the tier.

    The mark is taken of what the cluster could use of a disk, since other programs may have filled most of it.
    """
    stores, reserved, spaces = fleet.tier_in_use(), reserved_in(catalog), {}
    promised_bytes, stored_bytes = reserved.running_bytes + reserved.stalled_bytes, sum(catalog.stored_bytes().values())
    room_bytes = fleet.room_bytes(spare=False)
    promised_share = min(1, promised_bytes / room_bytes) if room_bytes else 1
    for store in stores:
        if report := store.report:
            spare_bytes = store.free_bytes - min(promised_share * store.free_bytes, promised_bytes)
            spaces[store.node.name] = Space(
                spare_bytes=spare_bytes if report.takes_writes else 0,
                headroom_bytes=(1 - _HIGH_WATER) * min(report.total_bytes, report.free_bytes + stored_bytes),
                fill=1 - store.free_bytes / report.total_bytes if report.total_bytes else 0,
            )
    return spaces
