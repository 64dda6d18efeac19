"""Slices that grow as frames arrive."""

import itertools
import math
from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from slicefarm.engine import _native, grid
from slicefarm.engine.beam_change import BeamChange
from slicefarm.engine.drift import STEP_PIXELS, Drift
from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.full_turn import View, column_shares
from slicefarm.engine.grid import floats_per_sum
from slicefarm.engine.lines import Lines
from slicefarm.engine.plan import Plan, plan_for
from slicefarm.engine.ramp import response
from slicefarm.engine.rings import PARTS, SPLITS, Stripes, exp
from slicefarm.engine.rounding import Rounded, rounded
from slicefarm.engine.sectors.noise import Noise, limits_rounding
from slicefarm.engine.summing import LateLines, Summing, equal_runs
from slicefarm.engine.sums_memory import aligned
from slicefarm.engine.threads import Threads
from slicefarm.engine.unseen_rays import UnseenRays
from slicefarm.engine.verdicts import GOOD, READING
from slicefarm.model import sectors
from slicefarm.model.engines import AsIn08
from slicefarm.model.errors import invalid
from slicefarm.model.noise import follows_noise
from slicefarm.model.scan import ScanSettings

PASS_PIXELS = 1 << 22
"""Projections are filtered and summed in passes of about this many pixels, which bounds the scratch memory."""
_LATER = 64
"""So many projections show how the light changes during the scan."""


def sum_bytes(settings: ScanSettings, rows: int) -> int:
    """The memory that a `RunningSum` holds: each row's grid, dark, gain and verdicts, and the centre's tables."""
    tables = 8 + 8 * PARTS * SPLITS * settings.remove_rings
    row_bytes = 4 * floats_per_sum(settings.slice_columns) + tables * settings.columns + 6 * settings.angles
    return rows * row_bytes + 20 * settings.slice_columns


class RunningSum(Summing):
    """Keeps each sum's whole grid, and so can make every correction exactly."""

    def __init__(
        self, settings: ScanSettings, rows: int, threads: Threads, first: int = 0, centers: Sequence[float] = ()
    ) -> None:
        super().__init__(settings, rows, threads, first, centers if len(centers) else [settings.known_center])
        self._late_flats *= sectors.has_linear_flats(settings)
        floats = floats_per_sum(self._settings.slice_columns)
        self._sums = threads.memory.zeros(self._count * floats).reshape(self._count, floats)
        own, later = self._settings, np.arange(_LATER) * (self._settings.angles - 1) // (_LATER - 1)
        self._noise = Noise(own, later) if follows_noise(own) or limits_rounding(own) else None
        self._noise_rms = np.zeros((2, self._count))
        """That which limits the rounding, and that which it follows."""

    def _arrange(self, views: list[View], flats: np.ndarray) -> list[Plan]:
        settings, columns = self._settings, self._settings.columns
        self._plans: list[Plan] = []
        self._off_middle: list[tuple[slice, Drift, UnseenRays | None, np.ndarray]] = []
        """Sums of one centre and one span, with what watches them and their filter's response."""
        tables = {}
        for sums, (center, span) in equal_runs(views):
            shape, rows = (columns, settings.slice_columns, settings.angles_deg, bool(span)), len(views[sums])
            plan = plan_for(*shape, 0, True) if isinstance(settings, AsIn08) else plan_for(*shape)
            shares = column_shares(columns, center, span)
            own = response(settings.filter, settings.sharp, settings.slice_columns, center)
            tables[center, span] = own, shares
            self._plans += [plan] * rows
            if span:
                unseen = UnseenRays(settings, center, span, plan, shares, rows) if plan.unpaired.any() else None
                self._off_middle.append((sums, Drift(shares, settings.angles, rows), unseen, own))
                self._hopeless[sums] |= bool(unseen and self._hindsight)  # Continuing lines is not linear.
        self._alike = []
        """Sums of one plan, with a response and shares for all of them or for each."""
        for sums, plan in equal_runs(self._plans):
            some = views[sums] if len(set(views[sums])) > 1 else views[sums][:1]
            self._alike.append((sums, plan, [np.stack(each) for each in zip(*map(tables.get, some), strict=True)]))
        self._change = None
        if self._off_middle and (change := self._band_change):
            self._change = BeamChange.of(self._of_sums(change.factors), change.shares)
        if self._noise:
            verdicts = self._verdicts
            if self._late_flats and not self._defers_flats:
                _, _, verdicts, _, flats = self._calibration(settings.closing_flats or 0)
            self._noise.watch_flats(flats[:, self._own], self._deciding.part(self._own), verdicts["flats"] == GOOD)
            self._noise.watch_views(views, [not plan.unpaired.any() for plan in self._plans])
        return self._plans

    def slice(self, row: int) -> np.ndarray:
        """The final slice once every projection is in. Until then a preview, which waits for a running `add`."""
        with self._changing:  # The last `add` counts its frames before it makes the last corrections.
            is_whole = self._is_whole
        if is_whole:
            return self.final(row).image
        return rounded(self.preview(row)[0], self._settings.rms_tolerance).image

    def final(self, row: int) -> Rounded:
        """The slice with its step, once every frame is in."""
        if row in self.hopeless_rows():
            raise invalid(f"The closing flats change too much of row {row}. Sum it again, with all flats first.")
        return rounded(self._invert(row), self._settings.rms_tolerance, None, *self._noise_rms[:, row].tolist())

    def preview(self, row: int) -> tuple[np.ndarray, int]:
        """The slice so far, unrounded, and the number of projections in it."""
        with self._changing:
            return self._invert(row), self.projections

    def estimate(self, row: int) -> Rounded:
        """What the projections so far add to the slice, without making up for those to come."""
        with self._changing:
            image = self._invert(row, scale=1.0)
        return rounded(image, self._settings.rms_tolerance)

    def _invert(self, row: int, scale: float | None = None) -> np.ndarray:
        self._check_row(row)
        shape = (self._settings.slice_columns,) * 2
        if not self._summed:
            return np.zeros(shape, np.float32)
        plan = self._plans[row]
        image, workspace = aligned(*shape), aligned(_native.workspace_floats(plan.native))
        scale = (scale or plan.scale(self._summed, self._screen.lost_weight(row))) * self._resampler.scale
        _native.invert(self._threads.instruction_set, plan.native, self._sums[row], scale, image, workspace)
        return image

    def _clear(self) -> None:
        self._sums[:] = 0

    def _stretch_added(self, field: FlatField) -> None:
        if self._summed == self._settings.angles:
            factors, frames = self._screen.stand_ins()
            for angle, weights in factors.items():
                self._spread(Lines(frames[angle][None], angle, field, weights[None]))

    def _all_added(self, field: FlatField) -> None:
        if (change := self._band_change) and sectors.has_linear_flats(self._raw):
            self._add_stripes(late := self._beam_lines(field), self._centers)
            self._spread_apart(self._projections_of(late))
            lines = -FlatField.of_gain(field.gain * 0 + 1).logarithms(late.factors)
            for sums, drift, _, _ in self._off_middle:
                drift.add(lines[:, sums], late.shares)
        elif change:
            counted = self._screen.counted() * change.shares[:, None]
            self._spread_gain(field.gain * 0 + self._of_sums(change.factors), counted)
        self._finish_off_middle(field)
        if self._noise:
            weights = [math.fsum(plan.weights * plan.weights) for plan in self._plans]
            levels = self._noise.levels(good := self._screen.good, 1, self._filter.decay) * weights
            both = levels[1] * limits_rounding(self._settings), self._noise.to_follow(levels, good)
            self._noise_rms = np.sqrt(both) * self._resampler.scale

    def _projections_of(self, late: LateLines) -> Iterator[Lines]:
        """The shares are evenly spaced, so each projection is the one before it times a fixed line."""
        field = FlatField.of_gain(late.factors[0])
        changing, angles = FlatField.of_gain(field.gain * 0 + 1).logarithms(late.factors[1:])[0], self._raw.angles
        line, ratio = (exp(changing.astype(float) * share, float) for share in (-0.5 / angles - 0.5, 1 / angles))
        gaps, step = np.diff(self._used["projections"], prepend=-1), max(16, PASS_PIXELS // line.size)
        for first in range(0, len(gaps), step):
            frames = np.empty((len(gaps[first:][:step]), *line.shape), np.float32)
            for frame, gap in zip(frames, gaps[first:].tolist(), strict=False):
                for _ in range(gap):
                    line *= ratio
                frame[:] = line
            yield Lines(frames, first, field, late.counted[first:][:step])

    def _watch(self, raw: np.ndarray, frames: np.ndarray, field: FlatField) -> None:
        if self._noise:
            self._noise.watch(self._summed, raw[:, self._own], self._deciding.part(self._own))
        frames = np.broadcast_to(frames, (len(frames), *field.gain.shape))
        for sums, drift, unseen, _ in self._off_middle:
            step = max(1, STEP_PIXELS // field.gain[sums].size)
            for start in range(0, len(frames), step):
                lines = -field.part(sums).logarithms(frames[start : start + step, sums])
                angles = slice(self._summed + start, self._summed + start + len(lines))
                if self._judging:  # The late lines are added for the drift at the end, whenever the flats came.
                    drift.watch(angles, lines)
                    lines -= FlatField.of_gain(field.gain[sums] * 0 + 1).logarithms(
                        self._of_sums(self._steady)[None, sums]
                    )
                if change := self._change:
                    lines -= change.shares[angles, None, None] * change.logarithms[sums]
                if not self._judging:
                    drift.watch(angles, lines)
                if unseen:
                    unseen.watch(angles, lines)

    def _finish_off_middle(self, field: FlatField) -> None:
        """Takes each projection's excess away again, as so many times a line of p = 1, and adds the unseen rays."""
        watched, self._off_middle = self._off_middle, []
        excesses = np.zeros(self._screen.verdicts.shape if watched else 0)
        for sums, drift, _, _ in watched:
            excesses[:, sums] = drift.excesses(self._plans[sums.start], self._screen.good[:, sums])
        if excesses.any():
            self._spread_gain(np.full_like(field.gain, 1 / math.e), -excesses)
        for sums, _, unseen, filtering in watched:
            if unseen:
                ones = np.ones_like(field.gain[sums])
                for first, logarithms, factors in unseen.projections(self._screen.good[:, sums]):
                    frames = -logarithms.astype(np.float32) if field.takes_lines else exp(logarithms)
                    lines = Lines(
                        frames, first, (field.of_lines if field.takes_lines else field.of_gain)(ones), factors
                    )
                    lines.add_to(self._sums[sums], self._threads, unseen.opposite.native, (filtering, ones[0]))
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
                self._spread(Lines(frames, first, FlatField.of_gain(ones), good[first : first + len(frames)]))
            if not self._retrieval:
                field = field._replace(gain=np.where(stripes.dead(), np.float32(np.nan), field.gain))
        with np.errstate(over="ignore"):
            return field._replace(gain=field.gain * stripes.to_come(factors))

    def _spread_gain(self, gain: np.ndarray, weights: np.ndarray) -> None:
        """Adds a projection with these transmissions at each angle so far."""
        self._spread_apart([Lines.of_gain(gain, weights)])

    def _spread_apart(self, faint: Iterable[Lines]) -> None:
        """The cells about the origin are so large that they would swallow each small term, so those are summed apart.

        Narrow slices do without that, and keep the bytes of earlier releases.
        """
        columns = self._settings.slice_columns
        tiles = self._sums.reshape(self._count, len(grid.tiles(columns)), -1)
        apart = grid.tiles_at_origin(columns) if self._settings.columns >= sectors.least_columns(self._settings) else []
        before, tiles[:, apart] = tiles[:, apart], 0
        for lines in faint:
            self._spread(lines)
        tiles[:, apart] += before

    def _spread(self, lines: Lines) -> np.ndarray:
        step, readings = max(16, PASS_PIXELS // lines.field.gain.size), np.empty(lines.shape, READING)
        for start, (sums, plan, tables) in itertools.product(range(0, len(readings), step), self._alike):
            some = slice(start, start + step), sums
            readings[some] = lines.part(*some).add_to(self._sums[sums], self._threads, plan.native, tables)
        return readings
