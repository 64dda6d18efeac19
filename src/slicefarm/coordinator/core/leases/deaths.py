"""Telling a scan whose work kills its workers from one whose workers are lost, when nobody is left to report it.

A container dies with its witness, and then looks like any lost machine. So it takes a long run of deaths on one row,
with no slice in between. Half way the scan is a suspect, and for a short while gets its workers to itself.
"""

import math
from collections.abc import Set
from typing import NamedTuple

_TO_AVOID, _TO_SUSPECT, _TO_CONVICT, _NAMES = 3, 6, 12, 3
_TRIAL_S = 15.0
"""Of work with no death. Other scans may be waiting meanwhile."""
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
        self._latest_s, self._trial_s = -math.inf, 0.0

    @property
    def is_suspect(self) -> bool:
        return self._trial_s > 0

    @property
    def avoids_some(self) -> bool:
        return len(self._by_boot) >= _TO_AVOID

    def count(self, name: str) -> int:
        return sum(death.name == name for death in self._by_boot.values()) if self.avoids_some else 0

    def add(self, boot: str, name: str, rows: Set[int], alone: bool, all_workers: Set[str], now_s: float) -> str | None:
        """Returns the verdict, if this death settles it."""
        if now_s - self._latest_s < _ONE_LOSS_S:
            return None
        self._by_boot[boot], self._latest_s = _Death(name, rows, alone), now_s

        def is_enough(names: list[str], least: int) -> bool:
            return len(names) >= least and (len(set(names)) >= _NAMES or all_workers <= set(names))

        for row in sorted(rows):
            deaths = [death for death in self._by_boot.values() if row in death.rows]
            if is_enough([death.name for death in deaths], _TO_SUSPECT):
                self._trial_s = _TRIAL_S
            if is_enough(names := [death.name for death in deaths if death.alone], _TO_CONVICT):
                return (
                    f"Workers died {len(names)} times in a row while they computed slice {row}, on "
                    f"{', '.join(sorted(set(names)))}. See whether they were killed for lack of memory, and re-run it."
                )
        return None

    def was_worked_on(self, elapsed_s: float) -> None:
        self._trial_s = max(0, self._trial_s - elapsed_s)

    def worker_returned(self, boot: str) -> None:
        """It was only paused or cut off."""
        self._by_boot.pop(boot, None)

    def slice_published(self) -> None:
        self._by_boot, self._trial_s = {}, 0
