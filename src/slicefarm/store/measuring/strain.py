"""Whether a store's process is short of CPU.

Its share of a core cannot tell, since a quota or a crowded machine may allow it very little. A late event loop does.
"""

from collections.abc import Callable

_STRAINED_S, _MOST_LATE_S, _LOOKS = 0.007, 0.04, 8
"""Neither a single stall nor the wait for another thread is taken for strain."""


class Strain:
    """It is pure."""

    def __init__(self, has_a_spare_core: Callable[[], bool] = lambda: False) -> None:
        self._late_s, self.has_a_spare_core = 0.0, has_a_spare_core

    def note(self, late_s: float) -> None:
        """By how much the loop has just missed a timer."""
        self._late_s += (min(late_s, _MOST_LATE_S) - self._late_s) / _LOOKS

    @property
    def late_s(self) -> float:
        """The loop's usual lateness, or 0 if that is too little to matter."""
        return self._late_s if self._late_s > _STRAINED_S else 0
