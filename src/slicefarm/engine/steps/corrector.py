"""The seam for corrections: it stands in front of an ordinary sum, and hands that corrected transmissions.

Projections pass through the stages as they come. If a stage needs whole sinograms, they are held in front of it, and
go on with the last one. Bad projections are judged by what the detector measured, and not by what the steps made.
"""

import itertools
import math
from collections.abc import Sequence
from functools import partial
from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.engine.flat_field import no_references
from slicefarm.engine.resampling import Resampler
from slicefarm.engine.rounding import Rounded, rounded
from slicefarm.engine.running_sum import RunningSum
from slicefarm.engine.steps.detector import Detector, transmissions
from slicefarm.engine.steps.moving import Mover
from slicefarm.engine.steps.stages import OnProjections, Stage, called_once, remove_rings, rows_read, stages_for
from slicefarm.engine.summing import Summing
from slicefarm.engine.threads import Threads
from slicefarm.engine.verdicts import READING
from slicefarm.model.noise import follows_noise
from slicefarm.model.processing import CORRECTIONS
from slicefarm.model.recipe import Flaws
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings
from slicefarm.model.steps import at_stage, failed

_CACHED_PIXELS, _STRETCH_PIXELS = 1 << 18, 1 << 22
"""A core takes the first through all stages at once. Held projections go to the sum in stretches of the second."""


def behind_the_seam(settings: ScanSettings) -> ScanSettings:
    """Those of the sum. It still bins and tilts, as far as that places and scales its slices."""
    done: dict[str, Any] = dict.fromkeys(CORRECTIONS, UNSET) | {"paganin": None, "remove_zingers": False}
    done |= {"remove_rings": False, "ring_strength": None} if settings.removes_rings_first else {}
    tolerance = UNSET if follows_noise(settings) else settings.rms_tolerance
    return replace(
        settings,
        dtype="float32",
        darks=0,
        flats=min(2, max(1, settings.chosen.flats)),
        flat_value=None,
        saturation_value=None,
        closing_flats=None,
        skip_darks=(),
        skip_flats=(),
        tolerance=0 if at_stage(settings.own_steps, "slice") else tolerance,
        **done,
    )


class Corrector:
    """Feed it as a sum of `rows`, with all flats first. `summing` has those rows, and settings `behind_the_seam`.

    Only `add` calls a beamline's steps.
    """

    def __init__(self, settings: ScanSettings, rows: range, threads: Threads, summing: Summing, center: float | None):
        """`center` is the one that stripes are told from true rings by."""
        for step in settings.own_steps:
            if step.found.fault:
                raise failed(step, step.found.fault)
        self._settings, self._rows, self._threads, self._sum, self._center = settings, rows, threads, summing, center
        self.band, lines = settings.with_margins(rows), rows_read(settings, rows)
        binning = replace(settings, tilt_deg=0) if settings.is_mapped else settings  # The map then has the tilt.
        self._resampler = Resampler(binning, lines, self.band)
        self._used = {kind: np.array(settings.used(kind), int) for kind in FRAME_KINDS}
        self._homes = Mover(settings, rows, lines).homes(self._used["projections"])
        """(projection, row): the line that speaks for each row."""
        self._given, self._seen = dict.fromkeys(FRAME_KINDS, 0), 0
        self._exposures = no_references(len(lines), self._resampler.settings.columns)
        self._readings = np.empty((settings.chosen.angles, len(lines)), READING)
        self._detector: Detector | None = None
        self._held: np.ndarray | None = None
        self.finals: list[Rounded] = []
        """If there are steps on slices, once every frame is in."""

    def add(self, kind: FrameKind, frames: np.ndarray) -> None:
        first, count, used = self._given[kind], len(frames), self._used[kind]
        wanted = used[slice(*np.searchsorted(used, [first, first + count]))] - first
        frames = self._resampler(frames if len(wanted) == count else frames[wanted])
        self._given[kind] += count
        if kind != "projections":
            self._exposures[kind].append(frames.copy())
        elif count:
            self._add_projections(frames, count)

    def flaws(self, row: int) -> Flaws:
        of_sum = self._sum.flaws(row)
        if not self._detector:
            return of_sum
        own = self._detector.flaws(self._homes[len(self._homes) // 2, row % len(self._rows)])
        left_out = (*own.left_out, *(some for some in of_sum.left_out if some.kind == "projections"))
        return replace(
            own, mended_samples=of_sum.mended_samples, left_out=left_out, continued_lines=of_sum.continued_lines
        )

    def _begin(self) -> Detector:
        assert self._given["flats"] == self._settings.flats, "Corrections need all flats first."
        lines = self._resampler.settings
        detector = Detector(lines, *map(np.concatenate, self._exposures.values()))
        centers = self._resampler.centers(np.array([self._center], float))
        rings = partial(remove_rings, lines.chosen, self._readings, centers, self._threads)
        stages = stages_for(self._settings, self._rows, detector.field, self._threads, rings)
        self._early = list(itertools.takewhile(lambda stage: isinstance(stage, OnProjections), stages))
        self._late, self._exposures = stages[len(self._early) :], {}
        flats = detector.flats(self._homes[len(self._homes) // 2], behind_the_seam(self._settings).flats)
        self._sum.add_lines("flats", flats, len(flats))
        return detector

    def _add_projections(self, frames: np.ndarray, count: int) -> None:
        """`count` includes those that are not used."""
        self._detector = detector = self._detector or self._begin()
        first, frames = self._seen, detector.cleaned(self._seen, frames) if len(frames) else frames
        self._seen += len(frames)

        def correct(some: slice) -> np.ndarray:
            lines, self._readings[first:][some] = detector.lines(first + some.start, frames[some])
            return _through(self._early, first + some.start, lines)

        pieces = self._pieces(frames)
        if self._late:
            for some, lines in zip(pieces, self._threads.map(correct, pieces), strict=True):
                self._hold(first + some.start, lines)
        else:
            ready = np.empty((len(frames), len(self._rows), frames.shape[2]), np.float32)
            self._threads.map(lambda some: transmissions(correct(some), ready[some]), pieces)
            self._sum.add_lines("projections", ready, count, self._readings_of(slice(first, self._seen)))
        if self._given["projections"] == self._settings.angles:
            self._finish()

    def _readings_of(self, some: slice) -> np.ndarray:
        return np.take_along_axis(self._readings[some], self._homes[some], axis=1)

    def _hold(self, first: int, lines: np.ndarray) -> None:
        self._held = self._room_for(lines) if self._held is None else self._held
        self._held[first : first + len(lines)] = lines

    def _room_for(self, lines: np.ndarray) -> np.ndarray:
        """For all projections. Each row's sinogram is in one piece."""
        return np.empty((lines.shape[1], len(self._readings), lines.shape[2]), np.float32).swapaxes(0, 1)

    def _finish(self) -> None:
        if (held := self._held) is not None:
            self._held = None
            for stage in self._late:
                held = self._on_all(stage, held)
            step = max(16, _STRETCH_PIXELS // held[0].size)
            for first in range(0, len(held), step):
                some = slice(first, first + step)
                given = self._used["projections"][first + step] if first + step < len(held) else self._settings.angles
                ready, readings = transmissions(held[some]), self._readings_of(some)
                self._sum.add_lines("projections", ready, int(given) - self._sum.projections, readings)
            del held
        if at_stage(self._settings.own_steps, "slice"):
            self.finals = self._threads.map(self._final, range(self._sum.count))

    def _on_all(self, stage: Stage, held: np.ndarray) -> np.ndarray:
        if not isinstance(stage, OnProjections):
            stage.run(held)
            return held
        first = stage.run(0, held[:1])
        out = held[:, : first.shape[1]] if first.shape[1] <= held.shape[1] else self._room_for(first)
        self._threads.map(lambda some: np.copyto(out[some], stage.run(some.start, held[some])), self._pieces(held))
        return out

    def _final(self, row: int) -> Rounded:
        assert isinstance(self._sum, RunningSum)
        image = self._sum.final(row).image
        for step in at_stage(self._settings.own_steps, "slice"):
            image = called_once(self._threads.hosts, step, row, image)
        return rounded(image, self._settings.rms_tolerance)

    def _pieces(self, frames: np.ndarray) -> list[slice]:
        step = max(1, min(_CACHED_PIXELS // math.prod(frames.shape[1:]), math.ceil(len(frames) / self._threads.count)))
        return [slice(start, min(start + step, len(frames))) for start in range(0, len(frames), step)]


def _through(stages: Sequence[Stage], first: int, lines: np.ndarray) -> np.ndarray:
    for stage in stages:
        assert isinstance(stage, OnProjections)
        lines = stage.run(first, lines)
    return lines
