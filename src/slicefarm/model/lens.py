"""A lens's radial distortion, in the form that Discorpy measures it."""

import functools
import itertools
import math

import msgspec

from slicefarm.model.errors import invalid

MOST_FACTORS = 10
_RADII = 256


class Lens(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What belongs at r pixels from the centre is seen at r (factor0 + factor1 r + factor2 r^2 + ...)."""

    xcenter: float
    ycenter: float
    factors: tuple[float, ...]

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "factors", tuple(map(float, self.factors)))
        if not 1 <= len(self.factors) <= MOST_FACTORS:
            raise invalid(f"distortion has {len(self.factors)} factors, but takes 1 to {MOST_FACTORS}.")
        if not all(abs(number) <= 1e6 for number in (self.xcenter, self.ycenter, *self.factors)):
            raise invalid("Each number in distortion must be from -1e6 to 1e6.")

    def stretch(self, radius: float) -> float:
        return sum(factor * radius**power for power, factor in enumerate(self.factors))

    def row_seen(self, row: float, column: float) -> float:
        return self.ycenter + (row - self.ycenter) * self.stretch(math.hypot(row - self.ycenter, column - self.xcenter))

    @functools.lru_cache(64)  # noqa: B019
    def bows(self, rows: tuple[float, ...], columns: tuple[float, ...]) -> tuple[float, float]:
        """The least and the most by which it moves any of these places towards higher rows."""
        moves = [self.row_seen(row, column) - row for row in rows for column in columns]
        return min(0, *moves), max(0, *moves)

    def binned(self, size: int) -> "Lens":
        xcenter, ycenter = ((center - (size - 1) / 2) / size for center in (self.xcenter, self.ycenter))
        binned = Lens(xcenter, ycenter, (1,))
        factors = tuple(factor * size**power for power, factor in enumerate(self.factors))
        msgspec.structs.force_setattr(binned, "factors", factors)  # They may be beyond what a user can give.
        return binned

    def require_unfolded(self, radius: float) -> None:
        """Up to that far from its centre."""
        radii = [radius * step / _RADII for step in range(_RADII + 1)]
        for inner, outer in itertools.pairwise(radii):
            if not 1 / 4 < (outer * self.stretch(outer) - inner * self.stretch(inner)) / (outer - inner) < 4:
                raise invalid(
                    f"distortion folds the picture, or scales it by over 4, at {outer:.0f} pixels from its centre. "
                    "Was it measured with another detector, binning or region?"
                )
