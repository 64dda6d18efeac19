"""The seam for corrections: it stands in front of an ordinary sum, and hands that corrected line integrals.

Projections pass through the stages as they come. If a stage needs whole sinograms, they are held in front of it, and
go on with the last one. Pixels and frames are judged once, by what the detector measured. The sum takes what the stages
made of them as it is.
"""

import itertools
import math
from collections import deque
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.rounding import Rounded, rounded
from slicefarm.engine.running_sum import RunningSum
from slicefarm.engine.sectors.noise import Samples
from slicefarm.engine.steps import as_in_11
from slicefarm.engine.steps.closing_flats import ClosingFlats
from slicefarm.engine.steps.detector import Calibration, Detector, resampler_of, transmissions
from slicefarm.engine.steps.moving import Mover
from slicefarm.engine.steps.own import slope_of, unit_of
from slicefarm.engine.steps.stages import OnProjections, Stage, called_once, rows_read, stages_for, within
from slicefarm.engine.steps.stripes import steadied_after
from slicefarm.engine.storeys import storeys_of
from slicefarm.engine.summing import Corrected, Summing
from slicefarm.engine.threads import Threads
from slicefarm.engine.verdicts import READING
from slicefarm.model.bands import Bands
from slicefarm.model.engines import AsIn11
from slicefarm.model.noise import can_measure_noise, follows_noise, least_noise_share
from slicefarm.model.processing import CORRECTIONS
from slicefarm.model.recipe import Flaws
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.model.sectors import late_flats
from slicefarm.model.steps import at_stage, failed

_CACHED_PIXELS, _STRETCH_PIXELS = 1 << 18, 1 << 22
"""A core takes the first through all stages at once. Held projections go to the sum in stretches of the second."""
_FEW_ROWS = 4


def behind_the_seam(settings: ScanSettings) -> ScanSettings:
    """Those of the sum. It still bins and tilts, as far as that places and scales its slices."""
    done: dict[str, Any] = dict.fromkeys(CORRECTIONS, UNSET) | {"remove_zingers": False}
    done |= {} if can_measure_noise(settings) else {"paganin": None}  # The filter only tells the sum about the noise.
    done |= {"remove_rings": False, "ring_strength": None} if settings.removes_rings_first else {}
    done |= {"rows": settings.volume_rows, "helical_slices": UNSET}
    tolerance = UNSET if follows_noise(settings) else settings.rms_tolerance
    summed = replace(
        settings,
        dtype="float32",
        darks=0,
        flats=_flats_for_noise(settings) + (is_late := bool(late_flats(settings))),
        flat_value=None,
        saturation_value=None,
        closing_flats=int(is_late) or None,
        skip_darks=(),
        skip_flats=(),
        tolerance=0 if at_stage(settings.own_steps, "slice") else tolerance,
        **done,
    )
    plain = {name: getattr(summed, name) for name in Corrected.__struct_fields__}  # Without a storey's place.
    return summed if isinstance(settings, AsIn11) else Corrected(**plain)


def _flats_for_noise(settings: ScanSettings) -> int:
    chosen = settings.chosen
    return min(2, max(1, chosen.flats - (chosen.closing_flats or 0) * bool(late_flats(settings))))


def _gain_behind(settings: ScanSettings, field: FlatField) -> np.ndarray:
    """The sum fills the columns behind slits, and also bad pixels, unless a stage may have moved others there."""
    if not (settings.is_mapped or settings.steps):
        return np.asarray(field.gain * 0 + 1)
    gain = np.full_like(field.gain, np.nan)
    for row, lit in zip(gain, field.lit(), strict=True):
        row[lit.start : lit.stop] = 1
    return gain


def _is_put_off(settings: ScanSettings) -> bool:
    """Held sinograms are worked on a few rows at a time, as their slices are asked for.

    The first ones can then cross the link meanwhile. But each few would repeat any margins.
    """
    return settings.holds_sinograms and not (settings.steps or settings.margin_rows)


def runs_of_rows(
    settings: ScanSettings, rows: range, cores: int, lit: range | None
) -> Iterator[tuple[range, ScanSettings]]:
    """Runs of these rows that are summed together, each with its settings."""
    if settings.helix:
        return storeys_of(settings, rows, lit)
    step = _FEW_ROWS * math.ceil(cores / _FEW_ROWS) if _is_put_off(settings) else len(rows)
    return ((rows[start : start + step], settings) for start in range(0, len(rows), step))


def calibration_for(settings: ScanSettings, rows: range, is_exact: bool) -> Calibration:
    band, size = settings.with_margins(rows), settings.bin
    lines = range(band.start // size, band.stop // size) if settings.helix else rows_read(settings, rows)
    return Calibration(settings, lines, band, late_flats(settings), is_exact)


class Corrector:
    """Feed it as a sum of `rows`. `summing` has those rows, and settings `behind_the_seam`.

    In a helix, the rows are of one storey, with settings of its own. Only `add` calls a beamline's steps.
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
        summing.expect_less_noise(least_noise_share(settings))
        self._calibration, lines, size = calibration, rows_read(settings, rows), settings.bin
        self._band = range(size * lines.start, size * lines.stop) if settings.helix else settings.with_margins(rows)
        self._resampler, self._used = resampler_of(settings, lines, self._band), np.array(settings.used("projections"))
        mover = Mover(settings, rows, lines)
        self._homes, self._places = mover.homes(self._used), mover.places(self._used)
        """(projection, row): the line that speaks for each row. (projection, line): its binned row on the detector."""
        self._unit = unit_of(settings.beam_hardening or (1,))
        self._usual_homes = self._homes[len(self._homes) // 2]
        self._given, self._seen = dict(calibration.given), 0
        self._readings = np.empty((len(self._used), len(lines)), READING)
        self._detector: Detector | None = None
        self._closing: ClosingFlats | None = None
        self._holding = len(self._used) if settings.holds_sinograms else 0
        """So many of the first projections are held."""
        self._holding = self._holding or steadied_after(len(self._used)) * settings.steadies_stripes
        self._held: np.ndarray | None = None
        self._put_off: deque[np.ndarray] | None = deque() if _is_put_off(settings) else None
        self.finals: list[Rounded] = []
        """If there are steps on slices, once every frame is in."""

    def add(self, kind: FrameKind, frames: np.ndarray, bands: Bands) -> None:
        """The frames have the rows that `bands` give them."""
        first, count = self._given[kind], len(frames)
        self._given[kind] += count
        if kind != "projections":
            self._calibration.add(kind, first, frames[:, within(self._calibration.band, bands.rows)])
        elif count:
            own = self._cut(frames, first, slice(*self._used.searchsorted([first, first + count])), bands)
            self._add_projections(own) if self._put_off is None else self._put_off.append(own.copy())
        if count and self._is_whole:
            self._all_added()

    @property
    def has_put_off(self) -> bool:
        return self._put_off is not None

    def catch_up(self) -> None:
        """Before a slice is closed."""
        while self._put_off:
            self._add_projections(self._put_off.popleft())
        self._put_off = None

    def flaws(self, row: int) -> Flaws:
        of_sum = self._sum.flaws(row)
        if not self._detector:
            return of_sum
        own = self._detector.flaws(self._usual_homes[row % len(self._rows)], self._is_whole)
        left_out = (*own.left_out, *(some for some in of_sum.left_out if some.kind == "projections"))
        return replace(
            own, mended_samples=of_sum.mended_samples, left_out=left_out, continued_lines=of_sum.continued_lines
        )

    @property
    def _is_whole(self) -> bool:
        return all(count == self._settings.count(kind) for kind, count in self._given.items())

    def _cut(self, frames: np.ndarray, first: int, used: slice, bands: Bands) -> np.ndarray:
        """Its own rows of those projections."""
        numbers = self._used[used]
        if bands.starts is None:
            frames = frames[:, within(self._band, bands.rows)]
            return frames if len(numbers) == len(frames) else frames[numbers - first]
        size, starts = self._settings.bin, np.array([bands.starts[number] for number in numbers.tolist()], int)
        rows = (size * self._places[used]).repeat(size, axis=1) - starts[:, None]
        return np.asarray(frames[(numbers - first)[:, None], rows + np.arange(len(self._band)) % size])

    def _begin(self) -> Detector:
        settings = self._settings
        detector = Detector(self._resampler.settings, self._calibration, self._places - self._calibration.lines.start)
        curve, unit = (not settings.steps and settings.beam_hardening) or (1,), np.float32(self._unit)
        samples = Samples(lambda lines: slope_of(lines, curve) / unit)
        self._stages = stages_for(
            settings, self._rows, detector, self._threads, self._readings, self._center, samples, self._homes
        )
        self._early = list(itertools.takewhile(lambda stage: isinstance(stage, OnProjections), self._stages))
        if late_flats(settings):
            self._closing = ClosingFlats(detector.shares, detector.late_change, partial(_through, self._stages))
        homes, count = self._usual_homes, _flats_for_noise(settings)
        if isinstance(settings, AsIn11):
            self._sum.add_lines("flats", as_in_11.made_up_flats(detector, homes, count), count)
        else:
            noise, gain = detector.noise(homes), _gain_behind(settings, detector.field.part(homes))
            self._sum.expect_lines(gain, np.stack([noise, -noise][:count]), self._unit, samples)
        return detector

    def _add_projections(self, frames: np.ndarray) -> None:
        """Only those that are used."""
        self._detector = detector = self._detector or self._begin()
        frames = self._resampler(frames)
        frames = detector.cleaned(self._seen, frames) if len(frames) else frames
        to_hold, frames = np.split(frames, [max(0, self._holding - self._seen)])
        if len(to_hold):
            pieces, first = self._pieces(to_hold), self._seen
            corrected = self._threads.map(
                lambda some: _through(self._early, *self._lines(detector, to_hold, some)), pieces
            )
            for some, lines in zip(pieces, corrected, strict=True):
                self._held = self._room_for(lines) if self._held is None else self._held
                self._held[first:][some] = lines
            self._seen += len(to_hold)
        if self._held is not None and self._seen == self._holding:
            self._pass_on_the_held()
        if self._seen >= self._holding:
            ready = np.empty((len(frames), len(self._rows), frames.shape[2]), np.float32)
            self._threads.map(
                lambda some: self._finish(*self._lines(detector, frames, some), ready[some]), self._pieces(frames)
            )
            self._seen += len(frames)
            self._pass_on(self._seen - len(frames), ready)

    def _lines(self, detector: Detector, frames: np.ndarray, some: slice) -> tuple[int, np.ndarray]:
        """Of some of the next projections, with the number of the first."""
        first = self._seen + some.start
        lines, self._readings[self._seen :][some] = detector.lines(first, frames[some])
        if self._closing:
            self._closing.watch(first, lines)
        return first, lines

    def _finish(self, first: int, lines: np.ndarray, ready: np.ndarray, stages: slice = slice(None)) -> None:
        lines = _through(self._stages[stages], first, lines)
        if isinstance(self._settings, AsIn11):
            transmissions(lines, ready)
        else:
            np.multiply(lines, np.float32(1 / self._unit), out=ready)

    def _pass_on(self, first: int, ready: np.ndarray) -> None:
        """The sum also counts the projections that are not used."""
        some, given = slice(first, first + len(ready)), self._given["projections"]
        given = min(given, int(self._used[some.stop])) if some.stop < len(self._used) else given
        readings = np.take_along_axis(self._readings[some], self._homes[some], axis=1)
        self._sum.add_lines("projections", ready, given - self._sum.projections, readings)

    def _room_for(self, lines: np.ndarray) -> np.ndarray:
        """Each row's sinogram is in one piece."""
        return np.empty((lines.shape[1], self._holding, lines.shape[2]), np.float32).swapaxes(0, 1)

    def _pass_on_the_held(self) -> None:
        held, self._held = self._held, None
        assert held is not None
        done = 1 + max(place for place, stage in enumerate(self._stages) if not isinstance(stage, OnProjections))
        for stage in self._stages[len(self._early) : done]:
            held = self._on_all(stage, held)
        for first in range(0, len(held), step := max(16, _STRETCH_PIXELS // held[0].size)):
            self._pass_on(first, self._finished(first, held[first : first + step], slice(done, None)))

    def _finished(self, first: int, lines: np.ndarray, stages: slice) -> np.ndarray:
        ready = np.empty((len(lines), len(self._rows), lines.shape[2]), np.float32)
        self._threads.map(
            lambda some: self._finish(first + some.start, lines[some], ready[some], stages), self._pieces(lines)
        )
        return ready

    def _all_added(self) -> None:
        if self._closing:
            factors = self._closing.factors()
            self._sum.add_change(*(np.nan_to_num(factors, nan=1) if self._calibration.is_exact else factors))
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
    """Any others have seen the projections that were held, and need no more."""
    for stage in stages:
        lines = stage.run(first, lines) if isinstance(stage, OnProjections) else lines
    return lines
