"""Stripes that the sum behind the seam could not find by itself, because a stage blurs or moves them."""

import numpy as np
from msgspec.structs import replace

from slicefarm.engine.bad_projections import FEWEST_ANGLES, verdicts_on
from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.opening import longest_run
from slicefarm.engine.rings import Stripes
from slicefarm.engine.steps.closing_flats import SAMPLED
from slicefarm.engine.steps.detector import line_integrals, transmissions
from slicefarm.engine.steps.moving import Mover
from slicefarm.engine.threads import Threads
from slicefarm.engine.verdicts import GOOD
from slicefarm.model.scan import ScanSettings

_FRAMES_AT_ONCE = 32


def remove_rings(
    settings: ScanSettings, readings: np.ndarray, centers: np.ndarray, threads: Threads, lines: np.ndarray
) -> None:
    """As a sum would. The settings are the lines' own."""
    stripes, watched = _watched(settings, readings, lines)
    factors = stripes.factors(centers, threads)
    for first, some in stripes.by_projection(factors) if len(factors) > 1 else ():
        lines[first : first + len(some)] += line_integrals(some)
    lines[watched if len(factors) > 1 else 0 :] += line_integrals(stripes.to_come(factors)[None])


def steadied_after(projections: int) -> int:
    """The rest of the scan leaves the time to catch up with so many, and to return their sectors."""
    return max(min(2, projections), projections // 2)


class Steadier:
    """A stripe stays on its detector column, and so wanders once the shifts are undone.

    This takes it out in front of the map, and puts its mean back behind. The sum then removes that as any stripe,
    or keeps it as a true ring, which takes the centre to tell.
    """

    def __init__(self, settings: ScanSettings, readings: np.ndarray, threads: Threads) -> None:
        """The settings are the lines' own."""
        self._count = count = steadied_after(settings.angles)
        first_half = {"angles_deg": settings.angles_deg[:count], "shifts_px": None, "helical_rows_per_turn": None}
        self._settings, self._readings, self._threads = replace(settings, **first_half), readings[:count], threads
        self.stripes = self.mean = np.zeros((), np.float32)

    def learn(self, mover: Mover, numbers: np.ndarray, lines: np.ndarray) -> None:
        """From the first of the projections with these numbers."""
        self.stripes = -_watched(self._settings, self._readings, lines)[0].without_center(self._threads)
        some = numbers[:: -(-len(numbers) // SAMPLED)]
        total = sum(mover.moved([number], self.stripes[None])[0].astype(float) for number in some.tolist())
        self.mean = np.asarray(total / len(some), np.float32)


def _watched(settings: ScanSettings, readings: np.ndarray, lines: np.ndarray) -> tuple[Stripes, int]:
    """With the number of projections that they go by."""
    good = np.ones(readings.shape, bool)
    if settings.angles >= FEWEST_ANGLES and not settings.keep_bad_frames:
        good = verdicts_on(readings, longest_run(settings)) == GOOD
    stripes, field = Stripes(settings, lines.shape[1]), FlatField.of_gain(np.ones_like(lines[0]))
    watched = stripes.wanted
    for first in range(0, watched, _FRAMES_AT_ONCE):
        stripes.watch(transmissions(lines[:watched][first:][:_FRAMES_AT_ONCE]), field, good, None)
    return stripes, watched
