"""One detector row's line integrals, gathered as its frames arrive, and binned so that they stay small."""

import copy
import functools
import math
from collections.abc import Mapping

import numpy as np

from slicefarm.engine.center.search import WIDEST_GAP_DEG, view_choices
from slicefarm.engine.center.views import Opposites, meeting_directions
from slicefarm.engine.flat_field import FlatField, flat_field, no_references
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.model.sectors import late_flats

MOST_BINS = 256
_MOST_FLATS = 10
_UNEVEN = 1.5
_SEEKING_MARKS_DEG = 180, 205, 250
"""One direction is often too few to find the narrow overlap of a half acquisition."""


class Sinogram:
    """Feed it all darks, then all flats, then the projections in order, but only those that the settings use.

    The settings' `late_flats` may come after the projections. Either way they count only once all frames are in.
    """

    def __init__(self, settings: ScanSettings) -> None:
        self.numbers = settings.used("projections")
        """What the scan calls each projection here."""
        self.flat_numbers = settings.used("flats")
        self.skipped = len(settings.skip_flats) + len(settings.skip_projections)
        self._late_flats = (settings.chosen.closing_flats or 0) if late_flats(settings) else 0
        self.settings = settings = settings.chosen
        self.lit, self.beam = range(settings.columns), 0.0
        """The columns that the flats show to be lit, which are the only ones that are binned, and their counts."""
        self.bin = math.ceil(settings.columns / MOST_BINS)
        """Columns to a bin."""
        self.projections = 0
        self.absent: list[int] = []
        """Those that have not come, although later ones have. The next one stands in for each."""
        self._opposites = [
            _opposites(settings.angles_deg[:count], settings.columns) for count in (None, *milestones(settings)[::-1])
        ]
        """Those of the whole scan, and then those of ever shorter beginnings of it."""
        self.full_lines: dict[int, np.ndarray] = {}
        """ln T of every column, for the projections that `opposites` need."""
        self._wanted = {frame for some in self._opposites for choice in some for frame in choice.frames}
        self._lines = np.empty((0, 0), np.float32)
        self.all_flat_lines, self.flat_verdicts = self._lines, np.empty(0, np.uint8)
        """The flats, taken as projections, and what the engine says of each."""
        self._exposures = no_references(1, settings.columns)

    def add(self, kind: FrameKind, frames: np.ndarray) -> None:
        """Takes the row of the next frames of this kind, as (frame, 1, column)."""
        if kind == "projections":
            self._add_projections(frames)
        else:
            self._exposures[kind].append(frames.copy())
        has_all = self.projections == self.settings.angles
        if self._late_flats and has_all and sum(map(len, self._exposures["flats"])) == self.settings.flats:
            self._take_late_flats()

    def _add_projections(self, frames: np.ndarray) -> None:
        logarithms, first = self._field.logarithms(frames)[:, 0], self.projections
        for index in self._wanted.intersection(range(first, first + len(frames))):
            self.full_lines[index] = logarithms[index - first].copy()
        self._lines[first : first + len(frames)] = self._binned(logarithms)
        self.projections += len(frames)

    def _take_late_flats(self) -> None:
        """They change every line by the same amount. Copies from `so_far` keep their arrays."""
        darks, flats = map(np.concatenate, self._exposures.values())
        field, verdicts, _ = flat_field(self.settings, darks, flats)
        logarithms, self.flat_verdicts = field.logarithms(flats)[:, 0], verdicts["flats"][:, 0]
        change = np.median(logarithms - self._field.logarithms(flats)[:, 0], axis=0)
        self.full_lines = {index: line + change for index, line in self.full_lines.items()}
        self._lines, self.all_flat_lines = self._lines + self._binned(change[None]), self._binned(logarithms)
        self.beam, self._late_flats = float(field.beams()[0]), 0

    def so_far(self) -> "Sinogram":
        """A copy that another thread may read while this one grows."""
        frozen = copy.copy(self)
        frozen.full_lines = self.full_lines.copy()
        frozen._exposures = {kind: stacks.copy() for kind, stacks in self._exposures.items()}
        return frozen

    def add_with_gaps(self, frames: Mapping[int, np.ndarray]) -> None:
        """For a copy, which takes no more afterwards. The projections are by their places among the used ones."""
        places = sorted(frames)
        every, self._lines = range(self.projections, places[-1] + 1), self._lines.copy()
        self.absent = [place for place in every if place not in frames]
        self._add_projections(np.array([frames[places[next_one]] for next_one in np.searchsorted(places, every)]))

    @property
    def opposites(self) -> list[Opposites]:
        come = (some for some in self._opposites if all(max(choice.frames) < self.projections for choice in some))
        return next(come, self._opposites[-1])

    @property
    def lines(self) -> np.ndarray:
        """(projection, bin), so far."""
        return self._lines[: self.projections]

    @property
    def flat_lines(self) -> np.ndarray:
        """Enough of them to show how much the beam itself flickers and drifts."""
        return self.all_flat_lines[:: max(1, math.ceil(len(self.all_flat_lines) / _MOST_FLATS))]

    @property
    def dimness(self) -> np.ndarray | None:
        """How many times weaker the beam is in each bin than in a usual one. None if it is about even."""
        gain = self._field.gain[0, self.lit.start : self.lit.stop]
        if not len(good := np.flatnonzero(np.isfinite(gain))):
            return None
        gain = binned(np.interp(np.arange(len(gain)), good, gain[good])[None], self.bin)[0]
        return gain / usual if gain.max() > _UNEVEN * (usual := float(np.median(gain))) else None

    def column(self, bins: float) -> float:
        return self.lit.start + bins * self.bin + (self.bin - 1) / 2

    def _binned(self, logarithms: np.ndarray) -> np.ndarray:
        return -binned(logarithms[:, self.lit.start : self.lit.stop], self.bin)

    @functools.cached_property
    def _field(self) -> FlatField:
        darks, flats = map(np.concatenate, self._exposures.values())
        field, verdicts, _ = flat_field(self.settings, darks, flats := flats[: self.settings.flats - self._late_flats])
        self.lit, self.beam = field.lit()[0], float(field.beams()[0])
        self.bin = math.ceil(len(self.lit) / MOST_BINS)
        self._lines = np.empty((self.settings.angles, len(self.lit) // self.bin), np.float32)
        self.all_flat_lines = self._binned(field.logarithms(flats)[:, 0]) if len(flats) else self._lines[:0]
        self.flat_verdicts = verdicts["flats"][:, 0]
        return field


def milestones(settings: ScanSettings) -> list[int]:
    """The numbers of projections at which a scan has new opposite views to show its axis, in rising order."""
    turned_deg = np.abs(np.subtract(settings.angles_deg, settings.angles_deg[0]))
    marks_deg = _SEEKING_MARKS_DEG if settings.center is None and settings.is_full_turn else (180,)
    return [int(np.argmax(turned_deg >= mark)) + 1 for mark in marks_deg if turned_deg.max() >= mark]


def binned(lines: np.ndarray, size: int) -> np.ndarray:
    """Means of `size` neighbours. A remainder at the end is dropped."""
    bins = lines.shape[1] // size
    means = lines[:, : bins * size].reshape(-1, size) @ np.full(size, 1 / size, np.float32)
    return np.asarray(means.reshape(len(lines), bins))


@functools.lru_cache(maxsize=16)
def _opposites(angles_deg: tuple[float, ...], columns: int) -> list[Opposites]:
    directions, gap_deg = meeting_directions(angles_deg)
    return view_choices(angles_deg, directions, columns) if gap_deg <= WIDEST_GAP_DEG / 6 else []
