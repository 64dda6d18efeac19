"""Stripes that the sum behind the seam could not find by itself, because a stage blurs or moves them."""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from slicefarm.engine.bad_projections import FEWEST_ANGLES, verdicts_on
from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.opening import longest_run
from slicefarm.engine.rings import Stripes, Wander
from slicefarm.engine.steps.closing_flats import SAMPLED
from slicefarm.engine.steps.detector import line_integrals, transmissions
from slicefarm.engine.steps.moving import Mover
from slicefarm.engine.threads import Threads
from slicefarm.engine.verdicts import GOOD
from slicefarm.model.engines import AsIn11
from slicefarm.model.scan import ScanSettings

_FRAMES_AT_ONCE = 32


class Moves(NamedTuple):
    """Of the sample over the lines that are still to be mapped."""

    mover: Mover
    numbers: np.ndarray
    """Of the projections that are used."""
    rows: list[int]
    """The lines' binned rows on the detector."""


class Finder:
    """Finds stripes as a sum would. The settings and the `centers` are the lines' own.

    With `moves`, the sample's round parts wander over the columns, and may linger like stripes. So they are looked for
    where they stand still about the centre, and are spared wherever they pass.
    """

    def __init__(
        self, settings: ScanSettings, readings: np.ndarray, centers: np.ndarray, threads: Threads, moves: Moves | None
    ) -> None:
        self._settings, self._readings, self._centers, self._threads = settings, readings, centers, threads
        self._moves = moves

    def remove(self, lines: np.ndarray) -> None:
        stripes, factors = self._found(lines)
        for first, some in stripes.by_projection(factors) if len(factors) > 1 else ():
            lines[first : first + len(some)] += line_integrals(some)
        lines[stripes.needed if len(factors) > 1 else 0 :] += line_integrals(stripes.to_come(factors)[None])

    def steady(self, lines: np.ndarray) -> np.ndarray:
        """What stripes add to every line. It may be given only the first projections."""
        if isinstance(self._settings, AsIn11):
            return -self._watched(lines).without_center(self._threads)
        return np.asarray(-line_integrals(self._found(lines)[1])[0])

    def _found(self, lines: np.ndarray) -> tuple[Stripes, np.ndarray]:
        stripes = self._watched(lines)
        if not self._moves or isinstance(self._settings, AsIn11):
            return stripes, stripes.factors(self._centers, self._threads)
        wander = self._wander(lines, stripes.survey(self._threads)[0][0], self._moves)
        return stripes, stripes.factors(np.median(wander.axes, axis=0)[None], self._threads, wander)

    def _wander(self, lines: np.ndarray, found: np.ndarray, moves: Moves) -> Wander:
        """`found` is what stands out on the detector."""
        (mover, numbers, rows), (centers,), width = moves, self._centers, lines.shape[2]

        def unmoved(some: slice) -> np.ndarray:
            each = self._threads.map(lambda k: mover.sideways(numbers[some], rows[k], lines[some, k]), range(len(rows)))
            return np.stack(each, axis=1)

        still = self._watched(lines, unmoved)
        watched = numbers[: still.needed]
        axes = np.concatenate([mover.sources(watched, row, centers[k : k + 1]) for k, row in enumerate(rows)], axis=1)
        usual = watched[np.argsort(axes, axis=0, kind="stable")[len(axes) // 2]]
        places = [mover.sources(usual[k : k + 1], row, np.arange(width))[0] for k, row in enumerate(rows)]
        elsewhere = np.take_along_axis(found, np.rint(places).clip(0, width - 1).astype(int), axis=1)
        rings = still.true_rings(centers, elsewhere, self._threads)
        for row, own in zip(rows, rings, strict=True):
            columns = np.flatnonzero(own)
            shares, lefts = np.modf(mover.sources(watched, row, columns).clip(0, width - 1))
            sides = (lefts.astype(int), 1 - shares), (lefts.astype(int) + 1, shares)
            totals = sum(np.bincount(at.ravel(), (own[columns] * part).ravel(), width + 1) for at, part in sides)
            own[:] = np.asarray(totals)[:width] / len(watched)
        return Wander(rings, axes)

    def _watched(self, lines: np.ndarray, instead: Callable[[slice], np.ndarray] | None = None) -> Stripes:
        settings, readings = _first(self._settings, len(lines)), self._readings[: len(lines)]
        good = np.ones(readings.shape, bool)
        if settings.angles >= FEWEST_ANGLES and not settings.keep_bad_frames:
            good = verdicts_on(readings, longest_run(settings)) == GOOD
        stripes, ones = Stripes(settings, lines.shape[1]), np.ones_like(lines[0])
        for first in range(0, stripes.needed, _FRAMES_AT_ONCE):
            some = slice(first, min(first + _FRAMES_AT_ONCE, stripes.needed))
            if isinstance(settings, AsIn11):
                stripes.watch(transmissions(lines[some]), FlatField.of_gain(ones), good, None)
            else:
                stripes.watch(instead(some) if instead else lines[some], FlatField.of_lines(ones), good, None)
        return stripes


def _first(settings: ScanSettings, count: int) -> ScanSettings:
    """The scan of so many projections. The settings use all of theirs."""
    if count == settings.angles:
        return settings
    unmoved: dict[str, Any] = {"shifts_px": None, "helical_rows_per_turn": None, "pick_projections": (), "turn": None}
    return replace(settings, angles_deg=settings.angles_deg[:count], **unmoved)


def steadied_after(projections: int) -> int:
    """The rest of the scan leaves the time to catch up with so many, and to return their sectors."""
    return max(min(2, projections), projections // 2)


class Steadier:
    """A stripe stays on its detector column, and so wanders once the shifts are undone.

    This takes it out in front of the map, and puts its mean back behind. The sum then removes that as any stripe.
    """

    def __init__(self, finder: Finder) -> None:
        self._finder = finder
        self.stripes = self.mean = np.zeros((), np.float32)

    def learn(self, mover: Mover, numbers: np.ndarray, lines: np.ndarray) -> None:
        """From the first of the projections with these numbers."""
        self.stripes = self._finder.steady(lines)
        some = numbers[:: -(-len(numbers) // SAMPLED)]
        total = sum(mover.moved([number], self.stripes[None])[0].astype(float) for number in some.tolist())
        self.mean = np.asarray(total / len(some), np.float32)
