"""How far each projection's picture has moved. Settings are copied often, so all that takes a pass is done once."""

import functools
import itertools
import math
import operator
from array import array
from collections.abc import Iterable
from typing import Any

from slicefarm.model.errors import invalid

MOST_SHIFT = 16_384


class Shifts(tuple[tuple[float, float], ...]):
    """Pairs that have been checked: towards higher columns, and towards higher rows."""

    @classmethod
    def of(cls, given: Iterable[Any]) -> "Shifts":
        """A program may give any sequences."""
        if isinstance(given, Shifts):
            return given
        try:
            if not isinstance(given, tuple) or any(list(map(type, pair)) != [float, float] for pair in given[:1]):
                given = [(float(one), float(other)) for one, other in given]
            numbers = list(itertools.chain.from_iterable(given))
            is_near = math.hypot(*numbers) <= MOST_SHIFT  # A takeover loads many, so this is quick.
        except (TypeError, ValueError) as error:
            raise invalid(f"shifts_px must be two numbers for each projection: {error}.") from None
        for shift in () if is_near else (shift for shift in numbers if not abs(shift) <= MOST_SHIFT):
            raise invalid(f"A shift in shifts_px is {shift}, but must be from {-MOST_SHIFT} to {MOST_SHIFT}.")
        return cls(given)

    @functools.cached_property
    def spans(self) -> list[tuple[float, float]]:
        """The least and the most, across the axis and along it."""
        return [(min(some), max(some)) for some in map(self._side, range(2))]

    def drift(self, bin: int) -> bytes:
        """Those along the axis, as `Sights` takes them."""
        if bin not in (kept := vars(self).setdefault("drifts", {})):
            along = self._side(1) if bin == 1 else [shift / bin for shift in self._side(1)]
            kept[bin] = array("d", along).tobytes() if any(self.spans[1]) else b""
        return bytes(kept[bin])

    def _side(self, side: int) -> list[float]:
        return list(map(operator.itemgetter(side), self))
