"""What the pixels of an unmarked series show of its kind. Pure."""

from collections.abc import Collection

import numpy as np

from slicefarm.bridges.pixels import Packed, UnusableError
from slicefarm.model.scan import FrameKind

_CONTRAST = 10
"""A detector that counts photons has far more between its darks and its flats."""
_DARK_SPREAD, _BEAM_DRIFT, _LEAST_SHADOW = 0.02, 0.1, 0.003


def level_of(packed: Packed) -> float | None:
    """The mean count, or None if the image is damaged. The two highest values mark gaps and bad pixels."""
    try:
        pixels = packed.unpack()
    except UnusableError:
        return None
    is_count = np.isfinite(pixels) if pixels.dtype.kind == "f" else pixels < np.iinfo(pixels.dtype).max - 1
    return float(pixels.mean(dtype=np.float64, where=is_count)) if is_count.any() else None


def may_close(kind: FrameKind, levels: Collection[float], projection: float | None) -> bool:
    """Whether a series after the projections has an image of this kind. The beam may have faded meanwhile."""
    if not levels or projection is None:
        return True
    return min(levels) < (1 - _BEAM_DRIFT) * projection if kind == "darks" else max(levels) >= projection / _CONTRAST


def is_mixed(levels: Collection[float], brightest: float) -> bool:
    """Whether some of a series' images have beam, and over a quarter have none. That shows no kind."""
    dark = sum(level < brightest / _CONTRAST for level in levels)
    return len(levels) > dark > len(levels) / 4


def dwarfs(level: float | None, other: float | None) -> bool:
    return level is not None and other is not None and other < level / _CONTRAST


class Brightness:
    """Of the unmarked series ahead of a scan, and of its first projection."""

    def __init__(self, levels: Collection[float], projection: float | None, has_darks: bool = True) -> None:
        every = [*levels] if projection is None else [*levels, projection]
        self._darkest, self._brightest = min(every, default=0), max(every, default=0)
        self._projection, self._can_compare = projection or 0, len(every) > 1
        self._has_darks = has_darks
        self._most_dark = self._darkest + _DARK_SPREAD * (self._brightest - self._darkest)
        if projection is not None:  # A long test exposure widens that range. The projection may have had no beam.
            has_beam = self._darkest < projection / _CONTRAST and projection > 1
            self._most_dark = min(self._most_dark, projection / 2 if has_beam else (1 + _DARK_SPREAD) * projection + 1)

    @property
    def is_clear(self) -> bool:
        """Whether some have beam and others have none."""
        return self._darkest < self._brightest / _CONTRAST

    def outshines_the_sample(self, level: float | None) -> bool:
        return level is not None and level > (1 + _LEAST_SHADOW) * self._projection

    def is_darkest(self, level: float | None) -> bool:
        return level is not None and level <= self._most_dark

    def allows(self, kind: FrameKind, level: float | None) -> bool:
        if level is None or not self._can_compare:
            return True
        is_darkest = self.is_darkest(level)
        if kind == "darks":
            return is_darkest and level < (1 - _BEAM_DRIFT) * self._brightest
        return level >= self._projection / 2 and not (self._has_darks and is_darkest and self.is_clear)
