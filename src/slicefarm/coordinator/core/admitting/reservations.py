"""The room on the stores that accepted scans are still to fill. Each keeps it until it ends."""

from dataclasses import dataclass

from slicefarm.coordinator.core.catalog import Catalog


@dataclass(frozen=True)
class Reserved:
    """Of one copy."""

    running_bytes: float
    stalled_bytes: float


def reserved_in(catalog: Catalog) -> Reserved:
    """Scans that get nowhere count too, since they may go on at any time, and are not admitted again."""
    return Reserved(
        running_bytes=sum(scan.unwritten_bytes for scan in catalog.open.values()),
        stalled_bytes=sum(totals.reserved_bytes for totals in catalog.indexes.totals.values()),
    )
