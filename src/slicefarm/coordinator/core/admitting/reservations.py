"""The room on the stores that accepted scans are still to fill."""

from collections.abc import Mapping
from dataclasses import dataclass

from slicefarm.coordinator.core.admitting.outlook import unwritten_bytes
from slicefarm.coordinator.core.scan import Scan

_KEPT_S = 600.0
"""For a stalled scan. Nothing tells a pause from an end, and abandoned scans must not keep others out for good."""


@dataclass(frozen=True)
class Reserved:
    """Of one copy."""

    running_bytes: float
    stalled_bytes: float


class Reservations:
    def __init__(self) -> None:
        self._stalled: dict[str, tuple[float, float]] = {}
        """Bytes, and until when they are kept. By id, since such a scan may leave memory."""

    def scan_stalled(self, scan: Scan, now_s: float) -> None:
        self._stalled = {scan_id: kept for scan_id, kept in self._stalled.items() if now_s < kept[1]}
        self._stalled[scan.id] = unwritten_bytes(scan), now_s + _KEPT_S

    def release(self, scan_id: str) -> None:
        self._stalled.pop(scan_id, None)

    def beside(self, running: Mapping[str, Scan], now_s: float) -> Reserved:
        """`running` is by id. Those that get nowhere count too, since they may go on at any time."""
        stalled = (kept for scan_id, kept in self._stalled.items() if scan_id not in running)
        return Reserved(
            running_bytes=sum(map(unwritten_bytes, running.values())),
            stalled_bytes=sum(size_bytes for size_bytes, until_s in stalled if now_s < until_s),
        )
