"""The seam for corrections: it stands in front of an ordinary sum, and hands that corrected transmissions.

Projections pass through the stages as they come. If a stage needs whole sinograms, they are held in front of it, and
go on with the last one. Bad projections are judged by what the detector measured, and not by what the steps made.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.engine.rounding import Rounded, rounded
from slicefarm.engine.running_sum import RunningSum
from slicefarm.engine.steps.detector import Calibration, Detector, resampler_of, transmissions
from slicefarm.engine.steps.moving import Mover
from slicefarm.engine.steps.stages import OnProjections, Stage, called_once, remove_rings, rows_read, stages_for, within
from slicefarm.engine.summing import Summing
from slicefarm.engine.threads import Threads
from slicefarm.engine.verdicts import READING
from slicefarm.model.bands import Bands
from slicefarm.model.noise import follows_noise
from slicefarm.model.processing import CORRECTIONS
from slicefarm.model.recipe import Flaws
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings
from slicefarm.model.sectors import as_summed
from slicefarm.model.steps import at_stage, failed

_CACHED_PIXELS, _STRETCH_PIXELS = 1 << 18, 1 << 22
"""A core takes the first through all stages at once. Held projections go to the sum in stretches of the second."""


def behind_the_seam(settings: ScanSettings) -> ScanSettings:
    """Those of the sum. It still bins and tilts, as far as that places and scales its slices."""
    done: dict[str, Any] = dict.fromkeys(CORRECTIONS, UNSET) | {"paganin": None, "remove_zingers": False}
    done |= {"remove_rings": False, "ring_strength": None} if settings.removes_rings_first else {}
    done |= {"rows": settings.volume_rows, "helical_slices": UNSET}
    tolerance = UNSET if follows_noise(settings) else settings.rms_tolerance
    return replace(
        settings,
        dtype="float32",
        darks=0,
        flats=_made_up_flats(settings),
        flat_value=None,
        saturation_value=None,
        closing_flats=None,
        skip_darks=(),
        skip_flats=(),
        tolerance=0 if at_stage(settings.own_steps, "slice") else tolerance,
        **done,
    )


def _made_up_flats(settings: ScanSettings) -> int:
    return min(2, max(1, len(settings.used("flats"))))


def storeys_of(settings: ScanSettings, rows: range) -> Iterator[tuple[range, ScanSettings]]:
    """Runs of these rows that are summed together, each with the settings that pick its projections."""
    if not (helix := settings.helix):
        yield rows, settings
        return
    width = as_summed(settings).unbinned_slice_columns
    for some, window in helix.storeys(rows):
        changes: dict[str, Any] = {"pick_projections": tuple(settings.used_within(window)), "slice_width": width}
        if len({settings.angles_deg[number] for number in changes["pick_projections"]}) < 2:
            blanks = {*settings.blank_projections} if settings.blank_projections else set()  # Those are then left out.
            changes |= {"skip_projections": (), "blank_projections": UNSET}
            changes["pick_projections"] = tuple(sorted({*changes["pick_projections"], *blanks.intersection(window)}))
        yield some, replace(settings, **changes)


def calibration_for(settings: ScanSettings, rows: range) -> Calibration:
    band = settings.with_margins(rows)
    lines = (
        range(band.start // settings.bin, band.stop // settings.bin) if settings.helix else rows_read(settings, rows)
    )
    return Calibration(settings, lines, band)


class Corrector:
    """Feed it as a sum of `rows`, with all flats first. `summing` has those rows, and settings `behind_the_seam`.

    In a helix, the rows are of one storey, and the settings pick its projections. Only `add` calls a beamline's steps.
    """

    def __init__(
        self,
        settings: ScanSettings,
        rows: range,
        threads: Threads,
        summing: Summing,
        center: float | None,
        calibration: Calibration,
    ):
        """`center` is the one that stripes are told from true rings by."""
        for step in settings.own_steps:
            if step.found.fault:
                raise failed(step, step.found.fault)
        self._settings, self._rows, self._threads, self._sum, self._center = settings, rows, threads, summing, center
        self._calibration, lines = calibration, rows_read(settings, rows)
        self._band = (
            range(settings.bin * lines.start, settings.bin * lines.stop) if settings.helix else calibration.band
        )
        self._resampler, self._used = resampler_of(settings, lines, self._band), np.array(settings.used("projections"))
        mover = Mover(settings, rows, lines)
        self._homes, self._places = mover.homes(self._used), mover.places(self._used)
        """(projection, row): the line that speaks for each row. (projection, line): its binned row on the detector."""
        self._given, self._seen = dict.fromkeys(FRAME_KINDS, 0), 0
        self._readings = np.empty((len(self._used), len(lines)), READING)
        self._detector: Detector | None = None
        self._held: np.ndarray | None = None
        self.finals: list[Rounded] = []
        """If there are steps on slices, once every frame is in."""

    def add(self, kind: FrameKind, frames: np.ndarray, bands: Bands) -> None:
        """The frames have the rows that `bands` give them."""
        first, count = self._given[kind], len(frames)
        self._given[kind] += count
        if kind != "projections":
            self._calibration.add(kind, first, frames[:, within(self._calibration.band, bands.rows)])
        elif count:
            numbers = self._used[self._seen : self._used.searchsorted(first + count)]
            self._add_projections(self._resampler(self._cut(frames, first, numbers, bands)), count)

    def flaws(self, row: int) -> Flaws:
        of_sum = self._sum.flaws(row)
        if not self._detector:
            return of_sum
        own = self._detector.flaws(self._homes[len(self._homes) // 2, row % len(self._rows)])
        left_out = (*own.left_out, *(some for some in of_sum.left_out if some.kind == "projections"))
        return replace(
            own, mended_samples=of_sum.mended_samples, left_out=left_out, continued_lines=of_sum.continued_lines
        )

    def _cut(self, frames: np.ndarray, first: int, numbers: np.ndarray, bands: Bands) -> np.ndarray:
        """Its own rows of those projections."""
        if bands.starts is None:
            frames = frames[:, within(self._band, bands.rows)]
            return frames if len(numbers) == len(frames) else frames[numbers - first]
        size, starts = self._settings.bin, np.array([bands.starts[number] for number in numbers.tolist()], int)
        rows = (size * self._places[self._seen :][: len(numbers)]).repeat(size, axis=1) - starts[:, None]
        return np.asarray(frames[(numbers - first)[:, None], rows + np.arange(len(self._band)) % size])

    def _begin(self) -> Detector:
        lines = self._resampler.settings
        detector = Detector(lines, self._calibration, self._places - self._calibration.lines.start)
        centers = self._resampler.centers(np.array([self._center], float))
        rings = partial(remove_rings, lines.chosen, self._readings, centers, self._threads)
        stages = stages_for(self._settings, self._rows, detector.field, self._threads, rings)
        self._early = list(itertools.takewhile(lambda stage: isinstance(stage, OnProjections), stages))
        self._late = stages[len(self._early) :]
        flats = detector.flats(self._homes[len(self._homes) // 2], _made_up_flats(self._settings))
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
        if self._late and first < len(self._used):
            for some, lines in zip(pieces, self._threads.map(correct, pieces), strict=True):
                self._hold(first + some.start, lines)
            if self._seen == len(self._used):
                self._pass_on_the_held()
        else:
            ready = np.empty((len(frames), len(self._rows), frames.shape[2]), np.float32)
            self._threads.map(lambda some: transmissions(correct(some), ready[some]), pieces)
            self._sum.add_lines("projections", ready, count, self._readings_of(slice(first, self._seen)))
        if self._given["projections"] == self._settings.angles and at_stage(self._settings.own_steps, "slice"):
            self.finals = self._threads.map(self._final, range(self._sum.count))

    def _readings_of(self, some: slice) -> np.ndarray:
        return np.take_along_axis(self._readings[some], self._homes[some], axis=1)

    def _hold(self, first: int, lines: np.ndarray) -> None:
        self._held = self._room_for(lines) if self._held is None else self._held
        self._held[first : first + len(lines)] = lines

    def _room_for(self, lines: np.ndarray) -> np.ndarray:
        """For all projections. Each row's sinogram is in one piece."""
        return np.empty((lines.shape[1], len(self._readings), lines.shape[2]), np.float32).swapaxes(0, 1)

    def _pass_on_the_held(self) -> None:
        held, self._held = self._held, None
        assert held is not None
        for stage in self._late:
            held = self._on_all(stage, held)
        step = max(16, _STRETCH_PIXELS // held[0].size)
        for first in range(0, len(held), step):
            some = slice(first, first + step)
            given = self._used[first + step] if first + step < len(held) else self._given["projections"]
            ready, readings = transmissions(held[some]), self._readings_of(some)
            self._sum.add_lines("projections", ready, int(given) - self._sum.projections, readings)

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
