"""Slices that grow as frames arrive."""

import itertools
import math
import threading
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, TypeVar

import numpy as np

from slicefarm.engine import _native
from slicefarm.engine.bad_projections import Screen
from slicefarm.engine.beam_change import BeamChange, halfway
from slicefarm.engine.drift import Drift
from slicefarm.engine.flat_field import FlatField, flat_field, no_references, readable
from slicefarm.engine.full_turn import column_shares, is_one_sided
from slicefarm.engine.grid import floats_per_sum
from slicefarm.engine.paganin import Retrieval
from slicefarm.engine.plan import Plan, plan_for
from slicefarm.engine.ramp import response
from slicefarm.engine.resampling import Resampler
from slicefarm.engine.rings import PARTS, SPLITS, Stripes
from slicefarm.engine.rounding import Rounded, rounded
from slicefarm.engine.saturation import EVERY, clipped_pixels, declared_ceiling
from slicefarm.engine.threads import Threads
from slicefarm.engine.unseen_rays import STEP_PIXELS, UnseenRays
from slicefarm.engine.verdicts import GOOD, READING, listed
from slicefarm.engine.zingers import Zingers
from slicefarm.model.errors import invalid
from slicefarm.model.phase import decay_pixels, phase_margin
from slicefarm.model.recipe import Flaws
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings

PASS_PIXELS = 1 << 22
"""Projections are filtered and summed in passes of about this many pixels, which bounds the scratch memory."""
CACHE_LINE_FLOATS = 16
_NONE = np.empty((0, 0))
_T = TypeVar("_T")


def sum_bytes(settings: ScanSettings, rows: int) -> int:
    """The memory that a `RunningSum` holds: each row's grid, dark, gain and verdicts, and the centre's tables."""
    tables = 8 + 8 * PARTS * SPLITS * settings.remove_rings
    row_bytes = 4 * floats_per_sum(settings.slice_columns) + tables * settings.columns + 6 * settings.angles
    return rows * row_bytes + 20 * settings.slice_columns


class RunningSum:
    """The sums of `rows` consecutive slices, from the one numbered `first` on.

    Feed it all darks, then all flats, then the projections, each with the rows `band` of the detector.
    With `centers`, it has one row's sums about each of those instead, all as wide as the settings say.
    """

    def __init__(
        self, settings: ScanSettings, rows: int, threads: Threads, first: int = 0, centers: Sequence[float] = ()
    ) -> None:
        if not (rows >= 1 and 0 <= first <= settings.slices - rows):
            raise invalid(f"A sum of this scan holds 1 to {settings.slices} rows, not {rows} from row {first} on.")
        self.band, self._raw = settings.with_margins(range(first, first + rows)), settings
        self._decay = decay_pixels(settings) / settings.bin
        margin = phase_margin(self._decay)
        lines = range(max(0, first - margin), min(settings.slices, first + rows + margin))
        self._own = slice(first - lines.start, first - lines.start + rows)
        """Among the lines, which also have the margins that phase retrieval needs."""
        self._resampler = Resampler(settings, lines, self.band)
        self._centers = self._resampler.centers(np.array(centers if len(centers) else [settings.known_center], float))
        """(centre, line)"""
        settings = self._resampler.settings
        self._retrieval: Retrieval | None = None
        self._zingers: Zingers | None = None
        self._band_change: BeamChange | None = None
        self._change: BeamChange | None = None
        """The first is that of the frames' rows, and this that of the sums."""
        self._declared, self._given = settings, dict.fromkeys(FRAME_KINDS, 0)
        self._used = {kind: np.array(settings.used(kind), int) for kind in FRAME_KINDS}
        settings = settings.chosen  # Frames that are not used are dropped as they come in.
        self._settings, self._rows, self._threads = settings, rows, threads
        self._summed = 0
        self._exposures = no_references(len(lines), settings.columns)
        self._field: FlatField | None = None
        self._verdicts: dict[FrameKind, np.ndarray] = {}
        self._saturated = np.zeros(rows, int)
        self._clipped = {kind: np.zeros((settings.count(kind), rows), np.uint16) for kind in FRAME_KINDS[1:]}
        self._first = first
        self._stripes = Stripes(settings, len(lines)) if settings.remove_rings else None
        count = rows * len(self._centers)
        self._continued = np.zeros(count, int)
        self._sums = threads.memory.zeros(count * floats_per_sum(settings.slice_columns)).reshape(count, -1)
        self._changing = threading.Lock()

    def _arrange(self, lit: list[range]) -> None:
        """Weighs each sum's columns and angles, once the flats have shown which columns of each row are lit."""
        settings, columns = self._settings, self._settings.columns
        pairs = list(zip(self._centers[:, self._own].ravel().tolist(), lit * len(self._centers), strict=True))
        one_sided = {pair: is_one_sided(settings, *pair) for pair in set(pairs)}
        views = [(center, span if one_sided[center, span] else None) for center, span in pairs]
        self._plans: list[Plan] = []
        self._off_middle: list[tuple[slice, Drift, UnseenRays | None, np.ndarray]] = []
        """Sums of one centre and one span, with what watches them and their filter's response."""
        tables = {}
        for sums, (center, span) in _runs(views):
            plan, rows = plan_for(columns, settings.slice_columns, settings.angles_deg, bool(span)), len(views[sums])
            shares = column_shares(columns, center, span) if span else np.ones(columns, np.float32)
            own = response(settings.filter, settings.sharp, settings.slice_columns, center)
            tables[center, span] = own, shares
            self._plans += [plan] * rows
            if span:
                unseen = UnseenRays(settings, center, span, plan, shares, rows) if plan.unpaired.any() else None
                self._off_middle.append((sums, Drift(plan, shares, rows), unseen, own))
        self._alike = []
        """Sums of one plan, with a response and shares for all of them or for each."""
        for sums, plan in _runs(self._plans):
            some = views[sums] if len(set(views[sums])) > 1 else views[sums][:1]
            self._alike.append((sums, plan, [np.stack(each) for each in zip(*map(tables.get, some), strict=True)]))
        self._screen = Screen(settings, self._plans)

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
            frames = self._resampler(frames)
            if kind == "projections":
                self._add_projections(frames)
            elif len(frames):
                self._exposures[kind].append(frames.copy())
            self._given[kind] += count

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
            saturated = clipped[:, own].max(initial=int(saturated), where=verdicts[kind] == GOOD)
        return Flaws(int(bad_pixels), self._screen.mended(row), int(saturated), tuple(left_out), continued)

    def slice(self, row: int) -> np.ndarray:
        """The final slice once every projection is in. Until then a preview, which waits for a running `add`."""
        if self.projections == self._declared.angles:
            return self.final(row).image
        return rounded(self.preview(row)[0], self._settings.tolerance).image

    def final(self, row: int) -> Rounded:
        """The slice with its step, once every projection is in."""
        return rounded(self._invert(row), self._settings.tolerance)

    def preview(self, row: int) -> tuple[np.ndarray, int]:
        """The slice so far, unrounded, and the number of projections in it."""
        with self._changing:
            return self._invert(row), self.projections

    def estimate(self, row: int) -> Rounded:
        """What the projections so far add to the slice, without making up for those to come."""
        with self._changing:
            image = self._invert(row, scale=1.0)
        return rounded(image, self._settings.tolerance)

    def _invert(self, row: int, scale: float | None = None) -> np.ndarray:
        self._check_row(row)
        shape = (self._settings.slice_columns,) * 2
        if not self._summed:
            return np.zeros(shape, np.float32)
        plan = self._plans[row]
        image, workspace = np.empty(shape, np.float32), _aligned(_native.workspace_floats(plan.native))
        scale = (scale or plan.scale(self._summed, self._screen.lost_weight(row))) * self._resampler.scale
        _native.invert(self._threads.instruction_set, plan.native, self._sums[row], scale, image, workspace)
        return image

    def _check_row(self, row: int) -> None:
        if not 0 <= row < len(self._sums):
            raise invalid(f"This sum holds rows 0 to {len(self._sums) - 1}, not {row}.")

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
            if self._given[earlier] < settings.count(earlier):
                raise invalid(f"Add all {settings.count(earlier)} {earlier} before any {kind}.")
        if self._given[kind] + len(frames) > settings.count(kind):
            raise invalid(f"The scan has {settings.count(kind)} {kind}, not {self._given[kind] + len(frames)}.")

    def _add_projections(self, frames: np.ndarray) -> None:
        if self._field is None:
            darks, flats = map(np.concatenate, self._exposures.values())
            field, verdicts, saturated = flat_field(self._settings, darks, flats)
            if self._settings.closing_flats:
                field, self._band_change = halfway(self._declared, field, flats, verdicts["flats"] == GOOD)
            self._zingers = Zingers(field) if self._settings.remove_zingers else None
            if self._decay:
                self._retrieval = Retrieval(self._decay, field, self._own, self._threads)
                field, saturated = self._retrieval.field, saturated[self._own]
                verdicts = {kind: some[:, self._own] for kind, some in verdicts.items()}
            if change := self._band_change:
                factors = self._retrieval.blurred(change.factors) if self._retrieval else change.factors
                self._change = BeamChange.of(np.repeat(factors, len(self._centers), axis=0), change.shares)
            self._arrange(field.lit())
            self._field = FlatField(*(np.repeat(table, len(self._centers), axis=0) for table in field))
            self._verdicts, self._saturated, self._exposures = verdicts, saturated, {}
        frames = self._zingers.removed(frames) if self._zingers else frames
        while len(frames):
            # Whatever changes the sums besides a projection happens at a fixed one, wherever chunks end.
            count = self._screen.opening_lacks or (self._stripes.wanted if self._stripes else len(frames))
            self._field, frames = self._add_stretch(frames[:count], self._field), frames[count:]

    def _add_stretch(self, frames: np.ndarray, field: FlatField) -> FlatField:
        """Returns the field for the projections to come."""
        screen, opening = self._screen, self._screen.opening_lacks
        ceiling = self._retrieval.ceiling if self._retrieval else field.ceiling[: self._rows]
        clipped = clipped_pixels(self._summed, frames[:, self._own], ceiling)
        if self._stripes and self._retrieval:  # The filter would blur them. Margins have no verdicts.
            every = np.ones((self._summed + len(frames), frames.shape[1]), bool)
            self._stripes.watch(frames, self._retrieval.raw_field, every, self._band_change)
        frames, readings = self._retrieval.filtered(frames) if self._retrieval else (frames, _NONE)
        screen.note(frames, self._spread(frames, self._summed, field, histories=screen.histories, measured=readings))
        counted = self._clipped["projections"][self._summed :][: len(frames)]
        np.maximum(counted, clipped, out=counted)
        self._watch_off_middle(frames, field)
        self._summed += len(frames)
        if screen.opening_lacks:
            return field
        if opening:
            frames = screen.judge_opening()
            if not (good := screen.good).all():
                self._sums[:] = 0
                self._spread(frames, 0, field, good)
        if self._stripes and not self._retrieval:
            self._stripes.watch(frames, field.part(slice(self._rows)), screen.good[:, : self._rows], self._band_change)
        if self._stripes and not self._stripes.wanted:
            field, self._stripes = self._cancel(self._stripes, field), None
        if self._summed == self._settings.angles:
            stand_ins = list(screen.stand_ins())
            for angle, frame, weights in stand_ins:
                self._spread(frame[None], angle, field, weights[None])
            if change := self._change:
                counted = screen.good.astype(np.float32)
                for angle, _, weights in stand_ins:
                    counted[angle] += weights
                self._spread_gain(field.gain * 0 + change.factors, counted * change.shares[:, None])
            self._finish_off_middle(field)
        return field

    def _watch_off_middle(self, frames: np.ndarray, field: FlatField) -> None:
        frames = np.broadcast_to(frames, (len(frames), *field.gain.shape))
        for sums, drift, unseen, _ in self._off_middle:
            step = max(1, STEP_PIXELS // field.gain[sums].size)
            for start in range(0, len(frames), step):
                lines = -field.part(sums).logarithms(frames[start : start + step, sums])
                angles = slice(self._summed + start, self._summed + start + len(lines))
                if change := self._change:
                    lines -= change.shares[angles, None, None] * change.logarithms[sums]
                drift.watch(angles, lines)
                if unseen:
                    unseen.watch(angles, lines)

    def _finish_off_middle(self, field: FlatField) -> None:
        """Takes each projection's excess away again, as so many times a line of p = 1, and adds the unseen rays."""
        watched, self._off_middle = self._off_middle, []
        excesses = np.zeros(self._screen.verdicts.shape if watched else 0)
        for sums, drift, _, _ in watched:
            excesses[:, sums] = drift.excesses(self._screen.good[:, sums])
        if excesses.any():
            self._spread_gain(np.full_like(field.gain, 1 / math.e), -excesses)
        for sums, _, unseen, filtering in watched:
            if unseen:
                ones = np.ones_like(field.gain[sums])
                tables = 0 * ones, ones, np.inf * ones[:, 0], filtering, ones[0]
                for first, frames, factors in unseen.projections(self._screen.good[:, sums]):
                    self._add_natively(unseen.opposite, first, frames, tables, factors, _NONE, self._sums[sums])
                self._continued[sums] = unseen.continued

    def _cancel(self, stripes: Stripes, field: FlatField) -> FlatField:
        """Multiplies every projection by the stripes' factors: those to come through the gain, and those that are
        already in the sum by adding, at each of their angles, a projection of the factors alone."""
        factors, good = stripes.factors(self._centers, self._threads), self._screen.good
        if self._retrieval:
            factors = self._retrieval.blurred(factors).reshape(len(factors), *field.gain.shape)
        ones = np.where(np.isnan(field.gain), field.gain, np.float32(1))
        if len(factors) == 1:
            self._spread_gain(ones * factors[0], good)
        else:
            for first, frames in stripes.by_projection(factors):
                self._spread(frames, first, FlatField.of_gain(ones), good[first : first + len(frames)])
            if not self._retrieval:
                field = field._replace(gain=np.where(stripes.dead(), np.float32(np.nan), field.gain))
        with np.errstate(over="ignore"):
            return field._replace(gain=field.gain * stripes.to_come(factors))

    def _spread_gain(self, gain: np.ndarray, weights: np.ndarray) -> None:
        """Adds a projection with these transmissions at each angle so far."""
        ones = np.broadcast_to(np.ones(self._settings.columns, np.uint8), (self._summed, *gain.shape))
        self._spread(ones, 0, FlatField.of_gain(gain), weights)

    def _spread(
        self,
        frames: np.ndarray,
        first_angle: int,
        field: FlatField,
        weights: np.ndarray = _NONE,
        histories: np.ndarray = _NONE,
        measured: np.ndarray = _NONE,
    ) -> np.ndarray:
        """Returns each line's reading. With `histories`, bad lines are left out. `weights` are (frame, sum).

        Lines are judged by the readings `measured`, if there are any.
        """
        step = max(16, PASS_PIXELS // field.gain.size)
        readings = np.empty((len(frames), len(self._sums)), READING)
        measured = np.broadcast_to(measured, readings.shape) if measured.size else measured
        for start, (sums, plan, tables) in itertools.product(range(0, len(frames), step), self._alike):
            angles = slice(start, start + step)
            part = readable(frames[angles])
            readings[angles, sums] = self._add_natively(
                plan,
                first_angle + start,
                np.broadcast_to(part, (len(part), *field.gain.shape))[:, sums],
                [*field.part(sums), *tables],
                weights[angles, sums],
                histories[sums],
                self._sums[sums],
                measured[angles, sums],
            )
        return readings

    def _add_natively(
        self,
        plan: Plan,
        first_angle: int,
        frames: np.ndarray,
        tables: Sequence[np.ndarray],
        weights: np.ndarray,
        histories: np.ndarray,
        sums: np.ndarray,
        measured: np.ndarray = _NONE,
    ) -> np.ndarray:
        readings = np.empty(frames.shape[:2], READING)
        if given := measured.size > 0:
            readings[:] = measured
        arrays: Any = frames, *tables, np.ascontiguousarray(weights, np.float32), histories, readings, sums, given
        _native.add(self._threads.team, self._threads.instruction_set, plan.native, first_angle, *arrays)
        return readings


def _runs(items: Iterable[_T]) -> Iterator[tuple[slice, _T]]:
    """The places of each run of equal items."""
    stop = 0
    for item, run in itertools.groupby(items):
        yield slice(stop, stop := stop + len(list(run))), item


def _aligned(count: int) -> np.ndarray:
    """Vectors that straddle two cache lines are slower to load and store."""
    floats = np.empty(count + CACHE_LINE_FLOATS, np.float32)
    start = -floats.ctypes.data // floats.itemsize % CACHE_LINE_FLOATS
    return floats[start : start + count]
