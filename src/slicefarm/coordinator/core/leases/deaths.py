"""Telling a scan whose work kills its workers from one whose workers are lost, when nobody is left to report it.

A container dies with its witness, and then looks like any lost machine. So it takes a long run of deaths on one row,
with no slice in between. After the first few the scan is a suspect, and gets its workers to itself.
"""

import math
from collections.abc import Set
from typing import NamedTuple

_TO_SUSPECT, _TO_CONVICT, _NAMES = 3, 12, 3
_ONE_LOSS_S = 3.0
"""Workers that go silent within this time count once, since a rack or the leader's own network may have failed."""


class _Death(NamedTuple):
    name: str
    rows: Set[int]
    alone: bool
    """The worker held no other scan's rows."""


class Deaths:
    """Of the workers that held one scan's rows, since its latest slice."""

    def __init__(self) -> None:
        self._by_boot: dict[str, _Death] = {}
        self._latest_s = -math.inf

    @property
    def is_suspect(self) -> bool:
        return len(self._by_boot) >= _TO_SUSPECT

    def count(self, name: str) -> int:
        return sum(death.name == name for death in self._by_boot.values()) if self.is_suspect else 0

    def add(self, boot: str, name: str, rows: Set[int], alone: bool, all_workers: Set[str], now_s: float) -> str | None:
        """Returns the verdict, if this death settles it."""
        if now_s - self._latest_s < _ONE_LOSS_S:
            return None
        self._by_boot[boot], self._latest_s = _Death(name, rows, alone), now_s
        for row in sorted(rows):
            names = [death.name for death in self._by_boot.values() if death.alone and row in death.rows]
            if len(names) >= _TO_CONVICT and (len(set(names)) >= _NAMES or all_workers <= set(names)):
                return (
                    f"Workers died {len(names)} times in a row while they computed slice {row}, on "
                    f"{', '.join(sorted(set(names)))}. See whether they were killed for lack of memory, and re-run it."
                )
        return None

    def worker_returned(self, boot: str) -> None:
        """It was only paused or cut off."""
        self._by_boot.pop(boot, None)

    def slice_published(self) -> None:
        self._by_boot.clear()
