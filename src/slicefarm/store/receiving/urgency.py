"""Which scans a store serves first. It is pure: time comes in as an argument."""

import sys
from collections.abc import Sequence

from slicefarm.blobs.protocol import Priority
from slicefarm.model.scan import ScanSettings
from slicefarm.model.segments import outer_id

LAST = sys.maxsize
_AHEAD_BY_S = 1.0
"""Detectors and their bridges send in bursts."""
_MOST_UNLISTED = 1024


class Urgency:
    """The leader's order comes first. Scans that it has not named follow by their headers, so no leader is needed."""

    def __init__(self) -> None:
        self._listed: dict[str, int] = {}
        self._orders: dict[str, int] = {}

    def hear(self, scan_ids: Sequence[str]) -> None:
        self._listed = {scan_id: rank for rank, scan_id in enumerate(scan_ids)}

    def is_listed(self, scan_id: str) -> bool:
        """Whether the leader last named it among the active scans."""
        return outer_id(scan_id) in self._listed

    def meet(self, scan_id: str, order: int) -> None:
        self._orders[scan_id] = order
        if len(self._orders) > _MOST_UNLISTED:
            del self._orders[next(iter(self._orders))]

    def rank(self, scan_id: str) -> int:
        """Lower goes first."""
        scan_id = outer_id(scan_id)
        if (rank := self._listed.get(scan_id)) is not None:
            return rank
        return len(self._listed) + self._orders[scan_id] if scan_id in self._orders else LAST


class Timetable:
    """Tells when a detector outruns its declared rate. It goes by frames' numbers, since a store sees only a share."""

    def __init__(self, settings: ScanSettings) -> None:
        self._fps = settings.fps
        self._began_s: dict[str, float] = {}
        """By kind, since flats and darks may come before the projections or after them."""

    def priority(self, kind: str, index: int, now_s: float, age_s: float = 0) -> Priority:
        """`age_s` is the scan's. The first frame that this store sees may be an old one, and so proves too little."""
        began_s = now_s - index / self._fps
        is_ahead = began_s < self._began_s.setdefault(kind, began_s) - _AHEAD_BY_S
        return Priority.BULK if is_ahead and index / self._fps > age_s + _AHEAD_BY_S else Priority.LIVE
