"""The room on the stores that accepted scans are still to fill. Each keeps it until it ends.

A scan is admitted for its slices as pixels. Sectors take more, so they are sent only once that surplus is kept too.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.sectors import SECTORS_FACTOR, assumed_center, has_opposite_views


@dataclass(frozen=True)
class Reserved:
    """Of one copy."""

    running_bytes: float
    stalled_bytes: float
    surplus_bytes: float

    @property
    def all_bytes(self) -> float:
        return self.running_bytes + self.stalled_bytes + self.surplus_bytes


def reserved_in(catalog: Catalog) -> Reserved:
    """Scans that get nowhere count too, since they may go on at any time, and are not admitted again."""
    running = (*catalog.open.values(), *catalog.volumes.values())
    in_sectors = (scan for scan in running if isinstance(scan, Scan) and scan.parts.have_room)
    return Reserved(
        running_bytes=sum(scan.unwritten_bytes for scan in catalog.open.values()),
        stalled_bytes=sum(totals.reserved_bytes for totals in catalog.indexes.totals.values()),
        surplus_bytes=sum(map(_surplus_bytes, in_sectors)),
    )


def keep_room_for_sectors(queue: Iterable[Scan], reserved: Reserved, fleet: Fleet) -> None:
    """In the queue's order. A worker that has begun to send sectors may send them all, so room is never taken back."""
    wanting = [scan for scan in queue if scan.in_sectors and (scan.unsaved or scan.placing or scan.parts.in_order)]
    if wanting := [scan for scan in wanting if not scan.parts.have_room]:
        spare_bytes = (fleet.room_bytes(spare=True) or 0) - reserved.all_bytes
        for scan in wanting:
            scan.parts.have_room = _surplus_bytes(scan) <= spare_bytes or bool(scan.parts.in_order)
            spare_bytes -= scan.parts.have_room * _surplus_bytes(scan)


def _surplus_bytes(scan: Scan) -> float:
    """The two halves of a full turn are kept apart if it was summed without its centre."""
    settings = scan.settings
    if not (scan.in_sectors and settings.knows_slice_columns):  # Until then it has room for four times the pixels.
        return 0
    halves = 1 + (has_opposite_views(settings) and assumed_center(settings) is not None)
    return len(scan.unpublished) * (halves * SECTORS_FACTOR - 1) * settings.packed_slice_bytes
