"""Finds the stripes in a sinogram that draw rings: columns that read too high or too low at every angle.

The projections are split into eighths. A stripe is what stands out from its neighbours in the mean of most eighths,
which a moving part of the sample does not. The last eighth is not waited for, so no work is left when the scan ends.
Each eighth is split again, and those parts show what only lingers, as a tube near the axis does. See moving.py.

With a strength over 1, what still stands far out is taken from each of those parts.
That follows stripes which are wider, which come and go, or which belong to a column that does not respond.
"""

import functools
import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from slicefarm.engine.beam_change import BeamChange
from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.medians import median_of_three, middle, running_median, scatter
from slicefarm.engine.moving import is_mirrored, moves
from slicefarm.engine.threads import Threads
from slicefarm.engine.verdicts import GOOD
from slicefarm.model.engines import AsIn11
from slicefarm.model.scan import ScanSettings

PARTS = 7
LEAST_REACH, MOST_REACH = 3, 10
"""Stripes up to a hundredth of the detector wide are found, within these limits in columns."""
REAL_SIGMAS = 3
PASS_PIXELS, _MOVING_PIXELS = 1 << 18, 1 << 14
SPLITS, LASTING = 4, 4
"""Parts to an eighth, and how many on either side of a part have a say in whether it has a stripe."""
PLAIN_SIGMAS, TRUSTED, OVER_TEXTURE = 7, 0.7, 3
LINGERING = 20
"""Within so many columns of the axis, a detail can stay on one column for all the parts that have a say."""
OVER_TRUE_RINGS = 3
"""Where a true ring passes, a stripe must stand out so many times as far as that does on average."""
SHARPER = 1.3
"""Resampling alone takes less from a true ring's height."""
DEAD, LEAST_SWING = 0.2, 0.03
"""A dead column follows less than this share of its neighbours' changes, if those are at least so large in p."""


class _Survey(NamedTuple):
    moving: np.ndarray
    usual: np.ndarray


class Wander(NamedTuple):
    """How the sample's round parts move over the detector, if the lines are still to be mapped."""

    rings: np.ndarray
    """(row, column): how far they can stand out there."""
    axes: np.ndarray
    """(projection, row): the axis's column."""


class Stripes:
    def __init__(self, settings: ScanSettings, rows: int) -> None:
        self._seen, self.needed = 0, settings.angles - settings.angles // (PARTS + 1)
        self._found: tuple[np.ndarray, np.ndarray] | None = None
        self._survey: _Survey | None = None
        self._reach = min(max(settings.columns // 100, LEAST_REACH), MOST_REACH)
        self._spares_ends = not isinstance(settings, AsIn11)
        self._strength = settings.ring_strength or 1
        self._splits = SPLITS if self.needed >= PARTS * SPLITS else 1
        self._totals = np.zeros((min(PARTS * self._splits, self.needed), rows, settings.columns))
        self._counts = np.zeros((*self._totals.shape[:2], 1), int)
        rank = np.argsort(np.argsort(settings.angles_deg[: self.needed], kind="stable"))
        self._part_of = (rank * len(self._totals) // self.needed).astype(np.uint8)
        self._places = ((rank + 0.5) * len(self._totals) / self.needed - 0.5).clip(0, len(self._totals) - 1)

    @property
    def wanted(self) -> int:
        """The projections that are still to be watched."""
        return self.needed - self._seen

    def watch(self, frames: np.ndarray, field: FlatField, good: np.ndarray, change: BeamChange | None) -> None:
        """`good` is (projection, row), for every projection so far. A row starts afresh if its earlier ones are not."""
        afresh = ~good[max(0, self._seen - 1) : self._seen].any(axis=0)
        if afresh.any():
            afresh = ~good[: self._seen].any(axis=0)
            self._totals[:, afresh], self._counts[:, afresh] = 0, 0
        self._good, first = good, self._seen
        for part, run in itertools.groupby(self._part_of[first : first + len(frames)].tolist()):
            some = slice(self._seen, self._seen + len(list(run)))
            own, self._seen = frames[some.start - first : some.stop - first], some.stop
            self._counts[part, :, 0] += good[some].sum(axis=0)
            if not change:
                field.add_logarithms(own, good[some], self._totals[part])
                continue
            for frame, share, is_good in zip(own, change.shares[some], good[some], strict=True):
                line = field.logarithms(frame[None])[0] + share * change.logarithms
                self._totals[part] += np.where(is_good[:, None], line, 0)

    def room(self, first: int, count: int) -> tuple[np.ndarray, np.ndarray]:
        """For one who adds the good lines itself: these projections' parts, and the totals."""
        return self._part_of[first : first + count], self._totals

    def count(self, projections: int, verdicts: np.ndarray) -> None:
        """In place of `watch`, once the next so many are in the totals."""
        self._seen += projections
        if not self.wanted:
            self._good, self._counts[:] = verdicts[: self.needed] == GOOD, 0
            np.add.at(self._counts[..., 0], self._part_of, self._good.astype(int))

    def correct(self, steady: np.ndarray, change: BeamChange) -> None:
        """As if the watched transmissions had been multiplied by `steady`, and had followed this change.

        What an earlier survey has found to move still holds, since flats do not move the sample.
        """
        self._found = None
        shares = np.zeros(self._counts.shape[:2])
        np.add.at(shares, self._part_of, self._good[: self.needed] * change.shares[: self.needed, None])
        lines = BeamChange.of(steady, change.shares).logarithms.astype(float), change.logarithms.astype(float)
        for totals, counts, share in zip(self._totals, self._counts.astype(float), shares, strict=True):  # Cached.
            totals += counts * lines[0]
            totals += share[:, None] * lines[1]

    def survey(self, threads: Threads) -> tuple[tuple[np.ndarray, np.ndarray], _Survey]:
        """Most of the work, which needs no centre. It is done once."""
        self._found = self._found or self._search(threads)
        self._survey = self._survey or self._surveyed(self._found[0], threads)
        return self._found, self._survey

    def _search(self, threads: Threads) -> tuple[np.ndarray, np.ndarray]:
        totals, counts = (
            functools.reduce(np.add, (some[k :: self._splits] for k in range(self._splits))) for some in self._sums
        )
        by_part = threads.map(lambda part: _standing_out(part, self._reach), list(_means(totals, counts)))
        return _lasting(np.stack(by_part, -1))

    def _surveyed(self, stripes: np.ndarray, threads: Threads) -> _Survey:
        means = _means(*self._sums).swapaxes(0, 1)
        step = max(1, min(_MOVING_PIXELS // means.shape[2], math.ceil(len(means) / threads.count)))
        pieces = [slice(row, row + step) for row in range(0, len(means), step)]
        moving = np.concatenate(threads.map(lambda rows: moves(means[rows], stripes[rows]), pieces), axis=1)
        return _Survey(moving, middle(means.swapaxes(1, 2)).swapaxes(1, 2))

    def without_center(self, threads: Threads) -> np.ndarray:
        """Their logarithms, (row, column), with those of any true rings."""
        (found, trust), ((_, far), _) = self.survey(threads)
        return np.asarray(np.where(far, 0, found * trust), np.float32)

    def true_rings(self, centers: np.ndarray, elsewhere: np.ndarray, threads: Threads) -> np.ndarray:
        """(row, column): how far those things stand out that are also seen on the other side of the axis.

        The sample stands still in these lines. Two that stand out much farther `elsewhere` are stripes all the same.
        """
        (found, _), (moving, usual) = self.survey(threads)
        real = _is_real(found, centers) | (moving.any(axis=0) & is_mirrored(usual[:, 0], centers))
        blurred = _most_nearby(np.abs(elsewhere)) > SHARPER * _most_nearby(np.abs(found))
        return np.asarray(np.abs(found) * (real & ~(blurred & _opposite(blurred, centers).any(axis=0))))

    def factors(self, centers: np.ndarray, threads: Threads, wander: Wander | None = None) -> np.ndarray:
        """What to multiply the transmission by, as (part, sum, column), for centres that are (centre, row).

        One part stands for all."""
        found, (moving, usual) = self.survey(threads)
        mirrored = (is_mirrored(usual[:, 0], some) for some in centers)
        real = (_is_real(found[0], some) | _turns(own, *moving) for some, own in zip(centers, mirrored, strict=True))
        steady = np.stack([np.where(some, 0, found[0] * found[1]) for some in real])
        if wander:
            steady *= np.abs(found[0]) > OVER_TRUE_RINGS * wander.rings
        if self._splits == 1 or self._strength == 1:
            return exp(-steady).reshape(1, -1, steady.shape[-1])
        reach, means = round(self._reach * self._strength), _means(*self._sums).swapaxes(0, 1)
        sums = [(center, row) for center in range(len(centers)) for row in range(len(means))]
        axes = self._by_part(wander.axes)[None] if wander else centers[..., None]
        each = threads.map(lambda at: _unsteady(means[at[1]] - steady[at], reach, axes[at], self._spares_ends), sums)
        unsteady = np.stack(each, axis=1)
        if wander:  # A wall that jumps to another place is like two stripes that each last a while.
            rings = _most_nearby(wander.rings) * (np.ptp(wander.axes, axis=0) > 1)[:, None]
            unsteady *= np.abs(unsteady) > PARTS * OVER_TRUE_RINGS * rings
        return exp(-(steady.reshape(len(sums), -1) + unsteady))

    def _by_part(self, axes: np.ndarray) -> np.ndarray:
        """(row, part): the median among the projections that have a say in that part."""
        own, parts = axes[: self.needed], len(self._totals)
        firsts = (np.arange(parts) - LASTING).clip(0, parts - 2 * LASTING - 1)
        windows = ((self._part_of >= first) & (self._part_of <= first + 2 * LASTING) for first in firsts.tolist())
        return np.stack([np.median(own[some], axis=0) for some in windows], axis=1)

    def by_projection(self, factors: np.ndarray) -> Iterator[tuple[int, np.ndarray]]:
        """The factors of the projections that were watched, in stretches, each with the number of its first."""
        step, slopes = max(16, 8 * PASS_PIXELS // factors[0].size), np.diff(factors, axis=0, append=factors[-1:])
        for first in range(0, self.needed, step):
            share, part = np.modf(self._places[first : first + step])
            yield first, factors[part.astype(int)] + slopes[part.astype(int)] * share.astype(np.float32)[:, None, None]

    def to_come(self, factors: np.ndarray) -> np.ndarray:
        """The other projections get the factors of the latest."""
        return np.asarray(factors[min(self._part_of[-1], len(factors) - 1)])

    def dead(self) -> np.ndarray:
        """(row, column): those that no factor can mend."""
        return np.stack([_is_dead(row, self._spares_ends) for row in _means(*self._sums).swapaxes(0, 1)])

    @property
    def _sums(self) -> tuple[np.ndarray, np.ndarray]:
        return self._totals, self._counts


def _means(totals: np.ndarray, counts: np.ndarray) -> np.ndarray:
    return np.asarray(np.divide(totals, np.maximum(counts, 1.0), np.empty(totals.shape, np.float32)))


def _unsteady(means: np.ndarray, reach: int, center: np.ndarray, spares_ends: bool) -> np.ndarray:
    """The stripes that are left in one row's means, (part, column), up to `reach` wide. Each may have a centre.

    The sample has bumps of that width too, but their edges move. So a stripe is rebuilt from the jumps between columns
    that stay in place. A jump with no opposite one nearby is the edge of something round, which the median keeps.
    """
    mended = _beside(means, _is_dead(means, spares_ends))
    jumps = np.diff(mended, prepend=mended[:, :1])
    jumps -= running_median(jumps, 2 * LEAST_REACH)
    # The sample's own details are sharp too, and linger near the axis. But they are all about, and they pass.
    texture = running_median(np.abs(jumps - middle(jumps.T).T), 2 * LEAST_REACH)
    windows = sliding_window_view(jumps, 2 * LASTING + 1, axis=0)
    jumps, trust = (some[(np.arange(len(means)) - LASTING).clip(0, len(windows) - 1)] for some in _lasting(windows))
    plain = (np.abs(jumps) > PLAIN_SIGMAS * scatter(jumps)) & (trust > TRUSTED)
    near = np.abs(np.arange(means.shape[1]) - center[:, None]) < LINGERING
    plain &= np.abs(jumps) > OVER_TEXTURE * middle(texture.T).T * near
    stripes = _rebuilt(plain * jumps, reach)
    real = _is_real(stripes, center)
    if stripes.any():
        passing = 2 * plain.sum(axis=0) < len(plain)  # A stripe that creeps does not come and go as well.
        turns = _turns(passing | is_mirrored(mended, center), *moves(mended, stripes))
        still = _rebuilt(plain * ~turns * jumps, reach)
        stripes = median_of_three(stripes, still, np.zeros_like(still))  # Jumps that lost a partner make no new ones.
    return np.asarray(means - mended + np.where(real, 0, stripes))


def _rebuilt(jumps: np.ndarray, reach: int) -> np.ndarray:
    steps = np.cumsum(jumps, axis=1)
    return np.asarray(steps - running_median(steps, reach))


def _is_dead(means: np.ndarray, spares_ends: bool) -> np.ndarray:
    """A shadow may turn back just short of a row's end. The columns beyond it read what the others do without it."""
    swings = np.ptp(means, axis=0)
    usual = running_median(swings, 2 * LEAST_REACH)
    dead = (swings < DEAD * usual) & (usual > LEAST_SWING)
    if spares_ends and len(live := np.flatnonzero(~dead)):
        columns, clearest = np.arange(len(dead)), means.max(axis=0)
        nearest = columns.clip(live[0], live[-1])
        dead &= (nearest == columns) | (np.abs(clearest - clearest[nearest]) > DEAD * usual)
    return np.asarray(dead)


def _beside(means: np.ndarray, dead: np.ndarray) -> np.ndarray:
    """With a straight line across each run of dead columns."""
    columns = np.arange(means.shape[1])
    left = np.maximum.accumulate(np.where(dead, 0, columns))
    right = np.minimum.accumulate(np.where(dead, columns[-1], columns)[::-1])[::-1]
    share = ((columns - left) / np.maximum(right - left, 1)).astype(np.float32)
    return np.asarray(means[:, left] + share * (means[:, right] - means[:, left]))


def _standing_out(profiles: np.ndarray, reach: int) -> np.ndarray:
    """A median keeps edges, but on a slope it keeps stripes too. So the slope is taken out first."""
    slopes = running_median(np.diff(profiles), 2 * reach)
    level = profiles - np.cumsum(np.insert(slopes, 0, 0, axis=-1), axis=-1)
    return np.asarray(level - running_median(level, reach))


def _lasting(by_part: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The median over the parts, and how far to trust it, up to 1. Near the axis the sample moves slowly and leaves
    traces, but they differ from part to part."""
    median = middle(by_part)
    doubt = middle(np.abs(by_part - median))
    return median[..., 0], (median * median / (median * median + doubt * doubt + 1e-30))[..., 0]


def _turns(mirrored: np.ndarray, moving: np.ndarray, far: np.ndarray) -> np.ndarray:
    """What moves only slightly may be a stripe that creeps, unless it is also seen on the other side of the axis."""
    return np.asarray(far | (moving & mirrored))


def _is_real(stripes: np.ndarray, centers: np.ndarray | float) -> np.ndarray:
    """A round part of the sample on the axis stands out too, but on both sides of the axis. A faulty pixel does not."""
    shared = np.minimum(np.abs(stripes), (_opposite(stripes, centers) * np.sign(stripes)).max(axis=0))
    return np.asarray(shared > np.maximum(REAL_SIGMAS * scatter(stripes), np.abs(stripes) / 2))


def _opposite(lines: np.ndarray, centers: np.ndarray | float) -> np.ndarray:
    """(3, line, column): the values nearest to each column's mirror image."""
    columns, padded = lines.shape[1], np.pad(lines, [(0, 0), (1, 1)])
    opposite = np.rint(2 * np.reshape(centers, (-1, 1))).astype(int) - np.arange(columns)
    return np.stack([np.take_along_axis(padded, np.clip(opposite + step, -1, columns) + 1, 1) for step in (-1, 0, 1)])


def _most_nearby(lines: np.ndarray) -> np.ndarray:
    return np.asarray(sliding_window_view(np.pad(lines, [(0, 0), (2, 2)]), 5, axis=1).max(axis=2))


def exp(x: np.ndarray, dtype: type = np.float32) -> np.ndarray:
    """(1 + x / n)^n, in the symmetric form that is far closer. numpy's last bits depend on the CPU."""
    small = x.astype(np.float64) / 512
    power = (1 + small) / (1 - small)
    for _ in range(8):
        power *= power
    return power.astype(dtype)
