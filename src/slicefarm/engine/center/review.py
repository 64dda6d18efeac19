"""Holds a centre against what changes from view to view, all through the scan.

Matching goes by the boldest views, and by all that is in them. But sheets that are seen edge on mirror about many
columns, and a tube or a stripe mirrors about its own middle. Here whatever stands still has no say, and a centre is
judged by what it leaves unexplained. About the axis that is only noise.

Lines are ln T. Every sum is of integers or in a fixed order, so the answers are the same on any CPU.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from slicefarm.engine.angles import cos_sin
from slicefarm.engine.center.looks import has_opaque_part
from slicefarm.engine.center.mirror import FIXED_ONE, logarithm, misfits_and_powers
from slicefarm.engine.center.verdict import SURE_WITHIN
from slicefarm.engine.center.views import Opposites, meeting_directions
from slicefarm.engine.medians import middle

_MOST_DIRECTIONS, _MOST_FRAMES = 48, 192
_LEAST_DIRECTIONS, _LEAST_FRAMES, _LEAST_COLUMNS = 12, 48, 64
_RIM = 0.03
"""Of the width. So near an edge, too little overlaps to go by."""
_CLOSER, _WORSE = 1.2, 1.5
"""So many times as much is left unexplained by a centre that is refuted."""
_NEARLY_EQUAL = 0.01
"""So much of an overlap's changes may fail to mirror about the axis, beyond the noise."""
_LEAST_LIKENESS, _PLAIN_ODDS = 0.3, 12
"""A correlation, and a logarithm."""
_WHITE, _SIGMAS, _DETAIL_SIGMAS = 1.3, 5, 3
_MOST_BINS, _MOST_WAVES, _BROAD_WAVES, _SPARE_HARMONICS = 128, 48, 7, 3


class Other(NamedTuple):
    center: float
    wins: bool = True
    """If not, it shows too little to be more than a rival."""


class Review:
    def __init__(self, angles_deg: Sequence[float], is_full_turn: bool, as_in_10: bool = False) -> None:
        """Release 0.10.0 overruled a full turn's centre more readily, and named fewer rivals."""
        self._as_in_10 = as_in_10
        turned_deg = [angle - angles_deg[0] for angle in angles_deg]  # So that the directions are in the order of time.
        directions, _ = meeting_directions(turned_deg, _MOST_DIRECTIONS)
        self._opposites = Opposites(turned_deg, directions, 2) if is_full_turn else None
        count = min(_MOST_FRAMES, len(angles_deg))
        evenly = [(2 * index + 1) * len(angles_deg) // (2 * count) for index in range(count)]
        self.frames = sorted(self._opposites.frames) if self._opposites else evenly
        self._angles_deg = np.take(angles_deg, self.frames)

    def of(self, lines: np.ndarray, center: float, is_doubted: bool = False) -> Other | None:
        """From one line of each of its frames. None if they do not contradict this centre."""
        lines = lines.astype(np.float64)
        if not self._opposites:
            return _by_harmonics(self._angles_deg, lines, center)
        views = self._opposites.views(dict(zip(self.frames, lines, strict=True)))
        return _by_all_directions(views, center, is_doubted, self._as_in_10)


@np.errstate(all="ignore")
def _by_all_directions(views: np.ndarray, center: float, is_doubted: bool, as_in_10: bool) -> Other | None:
    """Another centre, if a full turn's opposite views, (side, direction, column), mirror plainly better about it."""
    _, directions, columns = views.shape
    if directions < _LEAST_DIRECTIONS or columns < _LEAST_COLUMNS:
        return None
    changes = views.transpose(0, 2, 1)
    for steady in (np.ones(directions), np.arange(directions) - (directions - 1) / 2):  # The beam may drift.
        changes = _without(changes, steady)
    blurs = max(4, columns // 40), max(2, columns // 100)
    others = (_likelier(changes.transpose(0, 2, 1), blur, center, is_doubted, as_in_10) for blur in blurs)
    return max(filter(None, others), key=lambda other: other.wins, default=None)


def _likelier(changes: np.ndarray, blur: int, center: float, is_doubted: bool, as_in_10: bool) -> Other | None:
    _, directions, columns = changes.shape
    rim = 2 * (blur + math.ceil(_RIM * columns))
    pairings = np.arange(rim, 2 * columns - 1 - rim)
    samples = directions * ((np.minimum(pairings, pairings[::-1]) - 2 * blur) / (1.5 * blur) - 1)
    misfit, power = misfits_and_powers(changes, blur, pairings)
    # The finest detail shows how the noise differs from place to place, and the least misfit how much there is.
    _, noise = misfits_and_powers(np.diff(changes, 2), 1, pairings - 2)
    allowed = noise * (misfit / noise * (1 + 3 / np.sqrt(samples))).min() + _NEARLY_EQUAL * power
    odds = samples / 2 * (logarithm(power / allowed) + 1 - misfit / allowed)
    odds *= (power > allowed) & ~(is_refuted := misfit > _WORSE * allowed)
    best = int(odds.argmax())
    while 0 < best < len(odds) - 1 and (step := int(misfit[best - 1 : best + 2].argmin()) - 1):
        best += step  # Odds lean towards wide overlaps.
    own, far = np.abs(pairings / 2 - center) <= SURE_WITHIN, np.abs(pairings - pairings[best]) > rim
    is_only, is_wrong = odds[best] > _PLAIN_ODDS + odds[own | far].max(initial=0), own.any() and is_refuted[own].all()
    if not (0 < best < len(odds) - 1 and (is_only or (is_wrong and odds[best] > _PLAIN_ODDS and not as_in_10))):
        return None
    beside = misfit.take([best - 4 * blur, best + 4 * blur], mode="clip").min()
    if samples[best] / 2 * (beside - misfit[best]) / allowed[best] < _PLAIN_ODDS:
        return None  # An even sample that wobbles only adds a slope, which mirrors about any column.
    if misfit[best] > _NEARLY_EQUAL * power[best] and not _leaves_noise(changes, pairings[best]):
        return None
    before, least, after = misfit[best - 1 : best + 2]
    other = float(pairings[best] + (before - after) / (before - 2 * least + after) / 2) / 2
    slopes = (changes[..., 4 * blur :] - changes[..., : -4 * blur]) * [[[1]], [[-1]]]
    left, shown = misfits_and_powers(
        slopes, blur, (pairings[[best]] - 4 * blur).clip(2 * blur, 2 * columns - 11 * blur)
    )
    likeness = (1 - left / shown).item()
    has_details = likeness > _LEAST_LIKENESS and likeness * likeness * samples[best] > 4 * _PLAIN_ODDS
    if is_wrong:
        return Other(other, bool(has_details and is_only))
    is_bolder = power[best] / allowed[best] > 2 * (power / allowed)[own].max(initial=1 if is_doubted else 5)
    worse = (misfit / allowed)[own].min() / (least / allowed[best]) if own.any() else 1
    is_better = worse > _CLOSER or (is_bolder and (as_in_10 or worse > 1 / _CLOSER))
    wins = bool(is_better and (is_doubted or not own.any()))
    return Other(other, wins) if has_details and (wins or not as_in_10) else None


def _leaves_noise(views: np.ndarray, pairing: int) -> bool:
    """A tube's wall that wobbles is roughly its own mirror image, but only roughly."""
    front, back = views[..., max(0, pairing - views.shape[2] + 1) : pairing + 1]
    left = _without(front - back[:, ::-1], np.ones(front.shape[1]))
    return bool(2 * _power(left.ravel()) < _WHITE * _power(np.diff(left).ravel()))


@np.errstate(all="ignore")
def _by_harmonics(angles_deg: np.ndarray, lines: np.ndarray, center: float) -> Other | None:
    """Another centre, if what turns stays in view and plainly turns about that one. Lines are (projection, column).

    Take a wave of k radians a column. About the axis, the lines' share of its cosine has only even harmonics of the
    angle, and that of its sine only odd ones. Within the radius R, both end at about k R (Helgason and Ludwig).
    """
    if (
        lines.shape[1] < _LEAST_COLUMNS
        or has_opaque_part(lines)
        or (whole := _have_usual_mass(lines)).sum() < _LEAST_FRAMES
    ):
        return None
    angles_deg, lines = angles_deg[whole], lines[whole]
    size, order = math.ceil(lines.shape[1] / _MOST_BINS), np.argsort(np.mod(angles_deg, 360), kind="stable")
    bins = _total(lines[order, : lines.shape[1] // size * size].reshape(len(lines), -1, size))
    if not (swept := _swept(bins)):
        return None
    first, changes, noise = swept
    places = np.arange(0, changes.shape[1] * size, 1 / 4)  # In columns, from the middle of the first bin.
    by_wave, free = _stray_harmonics(angles_deg[order], changes, places / size)
    misfit, fine = _total(by_wave), _total(by_wave * (np.arange(by_wave.shape[1]) >= _BROAD_WAVES))
    centers, least = places + first * size + (size - 1) / 2, misfit.min()
    beyond = (misfit - least) / (2 * least / free)  # The square of the standard errors.
    own = int(np.abs(centers - center).argmin())
    fits = least < _WHITE * free * noise
    fits &= 1 < 3 * misfit.argmin() / len(misfit) < 2
    best = float(centers[misfit.argmin()])
    if not (fits and beyond[own] > _SIGMAS * _SIGMAS and abs(best - center) > SURE_WITHIN):
        return None
    by_details = (fine[own] - fine[misfit.argmin()]) / (2 * least / free)  # A beam that drifts fakes broad waves.
    return Other(best, by_details > _DETAIL_SIGMAS * _DETAIL_SIGMAS) if by_details > 0 else None


def _have_usual_mass(lines: np.ndarray) -> np.ndarray:
    """The others are blocked, or have no beam or no sample."""
    edge = lines.shape[1] // 8
    air = (_total(lines[:, :edge]) + _total(lines[:, -edge:])) / (2 * edge)
    mass = air - _total(lines) / lines.shape[1]
    odd = np.abs(mass - middle(mass))
    return np.asarray((odd <= 6 * middle(odd) + np.abs(middle(mass)) / 50) & (np.abs(air - middle(air)) < 1))


def _swept(lines: np.ndarray) -> tuple[int, np.ndarray, float] | None:
    """The first bin that the sample reaches, the changes in all those, and their noise. None without air beside."""
    count, edge = lines.shape[1], lines.shape[1] // 16
    changes = _without(lines.T, np.ones(len(lines))).T
    air = (np.arange(count) < edge) | (np.arange(count) >= count - edge)
    for _ in range(2):
        ramp = np.arange(count) - int(np.flatnonzero(air).sum()) / int(air.sum())
        for beam in (np.ones(count), ramp):
            changes = changes - (_total(changes * beam * air) / _power(beam * air))[:, None] * beam
        # Over some projections the sample adds up faster than noise.
        noise = _power(np.diff(changes.T, 2)) / 6 / (len(lines) - 2)
        runs = _total(changes[: len(lines) // 8 * 8].T.reshape(count, 8, -1))
        moving = np.flatnonzero(_power(runs) > 5 * noise * len(lines))
        if len(moving) < edge or moving[0] < edge or moving[-1] >= count - edge:
            return None
        air = (np.arange(count) < moving[0] - 2) | (np.arange(count) > moving[-1] + 2)
    return int(moving[0]) - 2, changes[:, ~air], math.fsum(noise[~air])


def _stray_harmonics(angles_deg: np.ndarray, changes: np.ndarray, places: np.ndarray) -> tuple[np.ndarray, float]:
    """Their power about each of these places, and how many times a line's noise that should be."""
    count, width = changes.shape
    waves = np.arange(3, min(_MOST_WAVES, width, count // 3))
    cos, sin = cos_sin(np.outer(waves, np.arange(width)) * (180 / width))
    whole, shapes = (np.rint(some * FIXED_ONE).astype(np.int64) for some in (changes.T, np.stack([cos, sin])))
    parts = shapes @ whole / FIXED_ONE**2
    # The axis may be anywhere in what half a turn sweeps, but is seldom outside its middle third.
    highest = np.ceil(math.pi * waves * 2 / 3).astype(int) + _SPARE_HARMONICS
    cos, sin = cos_sin(np.outer(places, waves) * (180 / width))
    misfit, free = np.zeros(cos.shape), 0
    for parity, (one, other) in enumerate([(cos, sin), (-sin, cos)]):
        orders = np.arange(2 - parity, highest[-1] + 1, 2)
        terms = np.stack(cos_sin(np.outer(orders, angles_deg)), axis=1).reshape(-1, count)
        terms, left = _without(terms, np.ones(count)), parts.copy()
        for order in np.repeat(orders, 2):
            term, terms = terms[0], terms[1:]
            if _power(term) > 1e-6:
                terms, left[:, highest >= order] = _without(terms, term), _without(left[:, highest >= order], term)
                free -= int((highest >= order).sum())
        free += len(waves) * (count - 1)
        misfit += (
            one * one * _power(left[0]) + 2 * one * other * _total(left[0] * left[1]) + other * other * _power(left[1])
        )
    return misfit, free / 2


def _without(values: np.ndarray, term: np.ndarray) -> np.ndarray:
    return np.asarray(values - term * (_total(values * term) / _power(term))[..., None])


def _power(values: np.ndarray) -> np.ndarray:
    return _total(values * values)


def _total(values: np.ndarray) -> np.ndarray:
    """Along the last axis, in order."""
    return np.asarray(np.cumsum(values, axis=-1)[..., -1])
