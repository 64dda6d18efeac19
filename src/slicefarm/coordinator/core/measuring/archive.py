"""How fast the archive gives frames, going by a probe before each re-run and by the re-runs that wait for it."""

import math
from collections.abc import Mapping

from slicefarm.model.messages.work import Task

_BAND_BYTES = 1 << 18
"""What opening a file and seeking count as."""
_EVIDENCE_S = 5.0
_RECOVERING_S = 300.0
"""A refused re-run makes no traffic, so a reading of that doubles in this time unless it recurs."""


def reading_bytes(bands: float, band_bytes: float) -> float:
    return bands * (band_bytes + _BAND_BYTES)


class ArchiveSpeed:
    def __init__(self) -> None:
        self._seen_rate = self._probed_rate = math.inf
        self._read: Mapping[tuple[str, Task], float] = {}
        self._passed_s = self._waited_s = self._bytes = 0.0
        """In the present reading."""
        self._last_rate = math.inf

    @property
    def rate(self) -> float:
        """In `reading_bytes` a second."""
        return min(self._seen_rate, self._probed_rate)

    def probed(self, rate: float) -> None:
        self._probed_rate = rate

    def observe(self, elapsed_s: float, read: Mapping[tuple[str, Task], float], is_limit: bool) -> None:
        """`read` is how much each worker's task has had from the archive.

        Any traffic raises the rate. It takes two readings in a row to lower it, since one may have met a standstill.
        """
        self._bytes += sum(max(0, total - self._read.get(key, total)) for key, total in read.items())
        self._passed_s, self._waited_s = self._passed_s + elapsed_s, self._waited_s + elapsed_s * is_limit
        recovered = self._seen_rate * 2 ** (elapsed_s / _RECOVERING_S)
        self._read, self._seen_rate = read, max(recovered, self._bytes / max(1, self._passed_s))
        if not read:
            self._last_rate = math.inf
        elif self._waited_s > _EVIDENCE_S and self._bytes:
            rate = self._bytes / self._waited_s
            self._seen_rate, self._last_rate = min(self._seen_rate, max(rate, self._last_rate)), rate
        else:
            return
        self._passed_s = self._waited_s = self._bytes = 0
