"""What happens to frames on their way into a sum, whichever way that sum is kept."""

import abc
import functools
import itertools
import threading
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple, TypeVar

import numpy as np

from slicefarm.engine.bad_projections import FEWEST_ANGLES, Screen
from slicefarm.engine.beam_change import BeamChange, halfway, steady_factors, with_gains_of
from slicefarm.engine.flat_field import FlatField, flat_field, no_references
from slicefarm.engine.full_turn import View, is_one_sided
from slicefarm.engine.hindsight import Hindsight
from slicefarm.engine.lines import NONE, Lines
from slicefarm.engine.paganin import Filter, Retrieval
from slicefarm.engine.plan import Plan
from slicefarm.engine.resampling import Resampler
from slicefarm.engine.rings import Stripes
from slicefarm.engine.saturation import EVERY, clipped_pixels, declared_ceiling
from slicefarm.engine.sectors.noise import Noise, Samples
from slicefarm.engine.threads import Threads
from slicefarm.engine.verdicts import GOOD, listed
from slicefarm.engine.zingers import Zingers
from slicefarm.model import sectors
from slicefarm.model.engines import AsIn10
from slicefarm.model.errors import invalid
from slicefarm.model.recipe import Flaws
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings

_T = TypeVar("_T")


class Corrected(ScanSettings, frozen=True):
    """Those of a sum behind engine/steps. It takes line integrals, which have had any phase retrieval."""

    @functools.cached_property
    def phase_rows(self) -> int:
        return 0


class _Calibration(NamedTuple):
    field: FlatField
    change: BeamChange | None
    verdicts: dict[FrameKind, np.ndarray]
    saturated: np.ndarray
    """These two are of the own rows, and the others of all lines."""
    flats: np.ndarray


class LateLines(NamedTuple):
    """What closing flats and stripes add to every projection: a steady line, and its share of a changing one."""

    factors: np.ndarray
    """On the transmissions, as (2, sum, column)."""
    shares: np.ndarray
    counted: np.ndarray
    """(projection, sum): how many times each is in the sum."""


class Summing(abc.ABC):
    """The sums of `rows` consecutive slices, from the one numbered `first` on.

    Feed it all darks, then all flats, then the projections, each with the rows `band` of the detector.
    The settings' `late_flats` may also come after the projections. Some rows may then need another pass.
    With several `centers`, it has one row's sums about each of those, all as wide as the settings say.
    """

    _noise: Noise | None

    def __init__(
        self,
        settings: ScanSettings,
        rows: int,
        threads: Threads,
        first: int,
        centers: Sequence[float],
    ) -> None:
        if not (rows >= 1 and 0 <= first <= settings.slices - rows):
            raise invalid(f"A sum of this scan holds 1 to {settings.slices} rows, not {rows} from row {first} on.")
        self.band, self._raw = settings.with_margins(range(first, first + rows)), settings
        self._filter = Filter.of(settings)
        margin = settings.phase_rows
        lines = range(max(0, first - margin), min(settings.slices, first + rows + margin))
        self._own = slice(first - lines.start, first - lines.start + rows)
        """Among the lines, which also have the margins that phase retrieval needs."""
        self._resampler = Resampler(settings, lines, self.band)
        self._centers = self._resampler.centers(np.array(centers, float))
        """(centre, line)"""
        settings = self._resampler.settings
        self._retrieval: Retrieval | None = None
        self._zingers: Zingers | None = None
        self._band_change: BeamChange | None = None
        self._steady = NONE
        """What turns transmissions by the opening flats into those of the scan's middle."""
        self._hindsight: Hindsight | None = None
        self._is_behind_the_seam = False
        self._told: _Calibration | None = None
        self._judging: FlatField | None = None
        """The field by which lines are judged, if it is not the one that they are summed with."""
        self._watched: Stripes | None = None
        """Stripes that are left for the `LateLines`."""
        self._declared, self._given = settings, dict.fromkeys(FRAME_KINDS, 0)
        self._used = {kind: np.array(settings.used(kind), int) for kind in FRAME_KINDS}
        settings = settings.chosen  # Frames that are not used are dropped as they come in.
        self._settings, self._rows, self._threads = settings, rows, threads
        self._summed, self._measured = 0, NONE
        self._exposures = no_references(len(lines), settings.columns)
        self._field: FlatField | None = None
        self._verdicts: dict[FrameKind, np.ndarray] = {}
        self._saturated = np.zeros(rows, int)
        self._clipped = {kind: np.zeros((settings.count(kind), rows), np.uint16) for kind in FRAME_KINDS[1:]}
        self._first, self._late_flats = first, sectors.late_flats(self._raw)
        self._stripes = Stripes(settings, len(lines)) if settings.remove_rings else None
        self._count = rows * len(self._centers)
        self._continued = np.zeros(self._count, int)
        self._hopeless = np.zeros(self._count, bool)
        """Sums that need another pass, with all flats and the centre first."""
        self._changing = threading.Lock()

    @abc.abstractmethod
    def _arrange(self, views: list[View], flats: np.ndarray) -> list[Plan]:
        """Weighs each sum's columns and angles, and returns their plans. The flats have all the lines."""

    @abc.abstractmethod
    def _spread(self, lines: Lines) -> np.ndarray:
        """Returns their readings."""

    def _spread_and_total(self, lines: Lines, stripes: Stripes) -> np.ndarray | None:
        """Like `_spread`, if it can add the good lines to the stripes' `room` on the way. Else it does nothing."""
        return None

    @abc.abstractmethod
    def _clear(self) -> None:
        """The opening is about to be spread again."""

    @abc.abstractmethod
    def _watch(self, raw: np.ndarray, frames: np.ndarray, field: FlatField) -> None:
        """Sees each projection once, before and after phase retrieval. It is spread, and not yet counted."""

    @abc.abstractmethod
    def _cancel(self, stripes: Stripes, field: FlatField) -> FlatField:
        """Once the stripes have been watched. Returns the field for the projections to come."""

    @abc.abstractmethod
    def _stretch_added(self, field: FlatField) -> None: ...

    @abc.abstractmethod
    def _all_added(self, field: FlatField) -> None: ...

    @property
    def _defers_flats(self) -> bool:
        """Whether the projections are summed as if there were only the opening flats."""
        return self._given["flats"] < self._raw.flats

    @property
    def _is_whole(self) -> bool:
        return all(count == self._raw.count(kind) for kind, count in self._given.items())

    def _until_next_stop(self) -> int:
        """Whatever changes the sums besides a projection happens at a fixed one, wherever chunks end."""
        return self._screen.opening_lacks or (self._stripes.wanted if self._stripes else self._settings.angles)

    def _views(self, lit: list[range], centers: np.ndarray) -> list[View]:
        """One for each sum, once the flats have shown which columns of each row are lit."""
        settings = self._settings
        pairs = list(zip(centers[:, self._own].ravel().tolist(), lit * len(centers), strict=True))
        one_sided = {pair: is_one_sided(settings, *pair) for pair in set(pairs)}
        return [(center, span if one_sided[center, span] else None) for center, span in pairs]

    @property
    def projections(self) -> int:
        """How many it was given, with those that are not used."""
        return self._given["projections"]

    def add(self, kind: FrameKind, frames: np.ndarray) -> None:
        """Takes the next frames of this kind, (frame, row, column). A refused call changes nothing."""
        with self._changing:
            self._check(kind, frames)
            first, count, used = self._given[kind], len(frames), self._used[kind]
            wanted = used[slice(*np.searchsorted(used, [first, first + count]))] - first
            frames = frames if len(wanted) == count else frames[wanted]
            if self._raw.bin > 1 and kind != "darks":
                self._count_clipped_before_binning(kind, int(np.searchsorted(used, first)), frames)
            self._take(kind, self._resampler(frames), count)

    def expect_lines(self, gain: np.ndarray, flats: np.ndarray, unit: float, samples: Samples) -> None:
        """For `Corrected` settings, in place of darks and flats. Nothing here is judged again.

        `gain` is 1, or NaN where columns are to be filled. The `flats` are lines that hold only the real ones' noise.
        The projections will come divided by `unit`.
        """
        verdicts: dict[FrameKind, np.ndarray] = {"flats": np.full(flats.shape[:2], GOOD, np.uint8)}
        self._told = _Calibration(FlatField.of_lines(gain), None, verdicts, self._saturated, flats)
        self._given["flats"] = len(flats)
        self._resampler.scale *= unit
        if self._noise:
            self._noise.go_by(samples)

    def add_lines(self, kind: FrameKind, lines: np.ndarray, count: int, readings: np.ndarray = NONE) -> None:
        """For engine/steps, in place of `add`: of the next `count` frames those that are used, already resampled.

        Projections are judged by these `readings`, (projection, row), and not by their own.
        """
        with self._changing:
            self._is_behind_the_seam = True
            if readings.size:
                self._measured = np.concatenate([self._measured, readings]) if self._measured.size else readings
            self._take(kind, lines, count)

    def expect_less_noise(self, share: float) -> None:
        """For engine/steps: later lines may have only this share of the first ones' variance."""
        if self._noise:
            self._noise.least_share = share

    def add_change(self, steady: np.ndarray, changing: np.ndarray) -> None:
        """For engine/steps, in place of closing flats: factors as in `LateLines`. A row with NaN needs another pass."""
        with self._changing:
            self._hopeless |= np.resize(np.isnan(steady + changing).any(axis=1), self._count)
            shares = ((self._used["projections"] + 0.5) / self._raw.angles - 0.5).astype(np.float32)
            self._steady, changing = np.nan_to_num([steady, changing], nan=1)
            self._band_change, self._given["flats"] = BeamChange.of(changing, shares), self._raw.flats
            if self._watched:
                self._watched.correct(self._steady, self._band_change)
            assert self._field and self._is_whole
            self._all_added(self._field)

    def _take(self, kind: FrameKind, frames: np.ndarray, count: int) -> None:
        if kind == "projections":
            self._add_projections(frames)
        elif len(frames):
            self._exposures[kind].append(frames.copy())
        self._given[kind] += count
        if count and self._field and self._is_whole:
            self._take_closing_flats()
            self._all_added(self._field)

    @property
    def count(self) -> int:
        """Of its sums."""
        return self._count

    def hopeless_rows(self) -> list[int]:
        """Those that are known so far to need another pass."""
        return list(np.flatnonzero(self._hopeless).tolist())

    def _count_clipped_before_binning(self, kind: FrameKind, first: int, frames: np.ndarray) -> None:
        """Sums do not pile up at a full scale."""
        every, ceiling = EVERY if kind == "projections" else 1, declared_ceiling(self._raw)
        size = self._raw.bin
        own = frames[:, self._first * size - self.band.start :: size][:, : self._rows]
        self._clipped[kind][first:][: len(frames)] = clipped_pixels(first, own, ceiling, every) // size

    def flaws(self, row: int) -> Flaws:
        """What was mended and left out so far."""
        self._check_row(row)
        if not self._field:
            return Flaws()
        bad_pixels = np.isnan(self._field.gain[row]).sum()
        own = row % self._rows
        verdicts = {kind: some[:, own] for kind, some in self._verdicts.items()}
        verdicts["projections"] = self._screen.verdicts[:, row]
        left_out = (some for kind in verdicts for some in listed(kind, verdicts[kind], self._used[kind]))
        continued = int(self._continued[row])
        saturated = self._saturated[own]
        for kind, clipped in self._clipped.items():
            saturated = clipped[: len(verdicts[kind]), own].max(initial=int(saturated), where=verdicts[kind] == GOOD)
        return Flaws(int(bad_pixels), self._screen.mended(row), int(saturated), tuple(left_out), continued)

    def _check_row(self, row: int) -> None:
        if not 0 <= row < self._count:
            raise invalid(f"This sum holds rows 0 to {self._count - 1}, not {row}.")

    def _check(self, kind: FrameKind, frames: np.ndarray) -> None:
        settings = self._raw
        if kind not in FRAME_KINDS:
            raise invalid(f"Frames are {', '.join(FRAME_KINDS)}, not {kind!r}.")
        if frames.shape[1:] != (len(self.band), settings.columns) or frames.dtype != settings.dtype:
            raise invalid(
                f"Expected {settings.dtype} frames shaped (frame, {len(self.band)}, {settings.columns}), "
                f"but got {frames.dtype} shaped {frames.shape}."
            )
        for earlier in FRAME_KINDS[: FRAME_KINDS.index(kind)]:
            if self._given[earlier] < (needed := settings.count(earlier) - self._late_flats * (earlier == "flats")):
                raise invalid(f"Add all {needed} {earlier} before any {kind}.")
        if self._given[kind] + len(frames) > settings.count(kind):
            raise invalid(f"The scan has {settings.count(kind)} {kind}, not {self._given[kind] + len(frames)}.")

    def _calibration(self, unused: int) -> _Calibration:
        """Without so many of the last flats."""
        if self._told:
            return self._told
        darks, flats = map(np.concatenate, self._exposures.values())
        flats, change = flats[: self._settings.flats - unused], None
        field, verdicts, saturated = flat_field(self._settings, darks, flats)
        if self._settings.closing_flats and not unused:
            field, change = halfway(self._declared, field, flats, verdicts["flats"] == GOOD)
        verdicts = {kind: some[:, self._own] for kind, some in verdicts.items()}
        return _Calibration(field, change, verdicts, saturated[self._own], flats)

    def _begin(self) -> FlatField:
        """Returns the sums' field."""
        closing, defers = self._settings.closing_flats or 0, self._defers_flats
        field, self._band_change, self._verdicts, self._saturated, flats = self._calibration(closing * defers)
        self._true_field = self._deciding = field
        """Wide scans decide what is a stripe or a zinger by their opening flats, whenever the others come.
        So no last bit can make two ways of summing decide otherwise."""
        if self._band_change and self._settings.columns >= sectors.least_columns(self._settings):
            self._deciding = with_gains_of(self._calibration(closing).field, field)
            self._steady = steady_factors(field, self._deciding)
            if sectors.has_linear_flats(self._raw):
                self._judging, field = field, self._deciding
        self._zingers = Zingers(self._deciding) if self._settings.remove_zingers else None
        looks_back = defers and not self._is_behind_the_seam
        self._hindsight = Hindsight(field, self._own, self._settings, self._count) if looks_back else None
        if self._filter.decay and not self._told:
            self._retrieval = Retrieval(self._filter, field, self._own, self._threads)
            field = self._retrieval.field
        self._screen = Screen(self._settings, self._arrange(self._views(field.lit(), self._centers), flats))
        self._exposures = self._exposures if defers else {}
        count = len(self._centers)
        return FlatField(*(np.repeat(table, count, axis=0) for table in field)) if count > 1 else field

    @np.errstate(all="ignore")
    def _take_closing_flats(self) -> None:
        if hindsight := self._hindsight:
            self._true_field, self._band_change, self._verdicts, self._saturated, _ = self._calibration(0)
            self._steady, self._hindsight = steady_factors(self._true_field, self._deciding), None
            self._hopeless |= hindsight.has_other_pixels(self._true_field, self._filter.margin)
            if not self._settings.keep_bad_frames and self._summed >= FEWEST_ANGLES:
                self._hopeless |= hindsight.has_other_verdicts(self._steady, self._screen.verdicts)
        if self._watched and self._band_change:
            self._watched.correct(self._steady, self._band_change)

    def _of_sums(self, factors: np.ndarray) -> np.ndarray:
        """What factors on the frames' rows amount to."""
        return np.repeat(self._retrieval.blurred(factors) if self._retrieval else factors, len(self._centers), axis=0)

    def _beam_lines(self, field: FlatField) -> LateLines:
        """Without the stripes."""
        factors, shares = np.stack([field.gain * 0 + 1] * 2), np.zeros(self._summed, np.float32)
        if change := self._band_change:
            factors, shares = factors * [self._of_sums(self._steady), self._of_sums(change.factors)], change.shares
        return LateLines(factors, shares, self._screen.counted())

    def _add_stripes(self, late: LateLines, centers: np.ndarray) -> None:
        if self._watched:
            found, self._watched = self._watched.factors(centers, self._threads), None
            late.factors[0] *= self._retrieval.blurred(found) if self._retrieval else found[0]

    def _add_projections(self, frames: np.ndarray) -> None:
        self._field = self._field or self._begin()
        self._add_stretches(self._zingers.removed(frames) if self._zingers else frames, self._field)

    def _add_stretches(self, frames: np.ndarray, field: FlatField) -> None:
        while len(frames):
            count = self._until_next_stop()
            self._field = field = self._add_stretch(frames[:count], field)
            frames = frames[count:]

    def _add_stretch(self, frames: np.ndarray, field: FlatField) -> FlatField:
        """Returns the field for the projections to come."""
        screen, opening = self._screen, self._screen.opening_lacks
        ceiling = self._retrieval.ceiling if self._retrieval else field.ceiling[: self._rows]
        clipped = clipped_pixels(self._summed, frames[:, self._own], ceiling)
        change = None if self._steady.size else self._band_change
        if self._stripes and self._retrieval:  # The filter would blur them. Margins have no verdicts.
            every = np.ones((self._summed + len(frames), frames.shape[1]), bool)
            self._stripes.watch(frames, self._deciding, every, change)
        raw = frames
        frames, readings = self._retrieval.filtered(frames) if self._retrieval else (frames, NONE)
        readings = self._judging.readings(frames) if self._judging else readings
        if self._measured.size:
            readings, self._measured = np.split(self._measured, [len(frames)])
            readings = np.repeat(readings, len(self._centers), axis=1)
        lines, totalled = Lines(frames, self._summed, field, NONE, screen.histories, readings), None
        if self._stripes and field is self._deciding and not (opening or change):
            totalled = self._spread_and_total(lines, self._stripes)
        screen.note(frames, readings := self._spread(lines) if totalled is None else totalled)
        if self._hindsight:
            self._hindsight.watch(self._summed, raw, readings)
        counted = self._clipped["projections"][self._summed :][: len(frames)]
        np.maximum(counted, clipped, out=counted)
        self._watch(raw, frames, field)
        self._summed += len(frames)
        if screen.opening_lacks:
            return field
        if opening:
            frames = screen.judge_opening()
            if not (good := screen.good).all():
                self._clear()
                self._spread(Lines(frames, 0, field, good))
        if self._stripes and totalled is not None:
            self._stripes.count(len(frames), screen.verdicts)
        elif self._stripes and not self._retrieval:
            self._stripes.watch(frames, self._deciding, screen.good[:, : self._rows], change)
        if (stripes := self._stripes) and not stripes.wanted:
            self._stripes = None
            if self._retrieval and not isinstance(self._raw, AsIn10):  # With margins it is too much for the tail.
                stripes.survey(self._threads)
            if self._hindsight or self._judging or (self._is_behind_the_seam and self._late_flats):
                self._watched = stripes
            else:
                if self._band_change and not change:
                    stripes.correct(self._steady, self._band_change)
                field = self._cancel(stripes, field)
        self._stretch_added(field)
        return field


def equal_runs(items: Iterable[_T]) -> Iterator[tuple[slice, _T]]:
    """The places of each run of equal items."""
    stop = 0
    for item, run in itertools.groupby(items):
        yield slice(stop, stop := stop + len(list(run))), item
