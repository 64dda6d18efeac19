"""One scan's previews: those that readers want, and those that a store holds. Sizes are pixels a side."""

from collections.abc import Collection
from typing import NamedTuple

from slicefarm.model.messages.work import Preview
from slicefarm.model.messages.workers import StandIns

FRESH_S = 1.0
KEPT_S = 5.0
_LEAST_SHARE, _BURST_S = 0.1, 0.5


def spare_bytes_per_s(link_bytes_per_s: float, used_bytes_per_s: float) -> float:
    """Previews get what is spare of the link, each way, and a tenth for as long as the scans on it can spare that."""
    return max(_LEAST_SHARE * link_bytes_per_s, link_bytes_per_s - used_bytes_per_s)


class _Wanted(NamedTuple):
    size: int
    since_s: float
    helper: str | None
    """The boot of the worker that is to make it, if none holds the row."""


class Allowance:
    """A token bucket for the pictures of all scans. Workers pace what they fetch for them."""

    def __init__(self) -> None:
        self._owed_bytes, self._burst_bytes = 0.0, 0.0

    @property
    def has_any(self) -> bool:
        return self._owed_bytes <= self._burst_bytes

    def take(self, size: int) -> bool:
        if allowed := self.has_any:
            self._owed_bytes += 4 * size**2
        return allowed

    def time_passed(self, elapsed_s: float, link_bytes_per_s: float, used_bytes_per_s: float) -> None:
        self._owed_bytes = max(0, self._owed_bytes - elapsed_s * spare_bytes_per_s(link_bytes_per_s, used_bytes_per_s))
        self._burst_bytes = _BURST_S * link_bytes_per_s


class Previews:
    def __init__(self) -> None:
        self._made: dict[int, tuple[Preview, float]] = {}
        """By row, with the time at which each arrived."""
        self._wanted: dict[int, _Wanted] = {}
        self.asked_s = 0.0
        """When one was last wanted while the scan was stalled."""
        self.stand_ins: StandIns | None = None
        """What earlier scans have to offer, once a reader has asked for a preview that may need it."""

    def latest(self, row: int, size: int, since_s: float) -> Preview | None:
        preview, at_s = self._made.get(row, (None, 0.0))
        return preview if preview and at_s > since_s and preview.size >= size else None

    @property
    def any_wanted(self) -> bool:
        return bool(self._wanted)

    def is_wanted(self, row: int, size: int) -> bool:
        return row in self._wanted and self._wanted[row].size >= size

    def want(self, row: int, size: int, now_s: float, helper: str | None = None) -> bool:
        """Returns whether that is news. However many readers ask, a row is previewed about once a second."""
        before = self._wanted.get(row, _Wanted(0, now_s, None))
        self._wanted[row] = _Wanted(max(size, before.size), before.since_s, helper)
        return self._wanted[row] != before

    def wanted(self, rows: Collection[int], boot: str) -> list[tuple[int, int]]:
        """From the worker that holds these rows. With their sizes, the longest wanted first."""
        return [(row, wanted.size) for row, wanted in self._wanted.items() if row in rows or wanted.helper == boot]

    def stored(self, preview: Preview, now_s: float) -> None:
        self._made[preview.row] = preview, now_s
        if preview.row in self._wanted and self._wanted[preview.row].size <= preview.size:
            del self._wanted[preview.row]

    def time_passed(self, now_s: float) -> None:
        self._wanted = {row: wanted for row, wanted in self._wanted.items() if now_s - wanted.since_s < KEPT_S}
