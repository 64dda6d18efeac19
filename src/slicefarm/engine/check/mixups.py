"""Flats that show the sample and projections that do not, where the engine cannot tell.

The engine judges flats by each other, and a row's first projections by their majority. The check has the whole scan and
several rows. But it changes no slice, so it names the frames, and the user says what they are.
"""

import itertools
import math
from collections import Counter
from collections.abc import Collection

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from slicefarm.engine.bad_projections import opening_of
from slicefarm.engine.check.agreement import levelled
from slicefarm.engine.check.sinogram import Sinogram, binned
from slicefarm.engine.verdicts import GOOD, SAMPLE
from slicefarm.model.report import Mixups, RowCheck, Runs
from slicefarm.model.selection import numbers_of, runs_of

_PARTS, _END_VIEWS = 24, 8
_LEAST_SHADOW, _SIGMAS, _GROWTH, _LEAST_GHOST = 0.005, 4, 3, 0.05
_STRETCHES, _BY_CHANCE, _STEADY, _AS_BRIGHT = 30, 1.7, 2.5, 2.5
_BROAD = 3
"""A faint shadow stands out from the noise only in the means of so many parts."""
_PLAINER, _NO_BEAM = 16, 2
"""A view with the sample has so many times the variance of one without. Beyond this p, a part has no beam."""
_LEAST_SHOWING, _FEW_RUNS, _MOST_RUNS = 0.1, 3, 100
_COVERED, _AROUND, _PLAINLY = 0.2, 16, 8
"""A plain sample takes so much p, and changes the mean of so many views by so many times the variance of its noise."""


def mixups_of(sinogram: Sinogram, usual: np.ndarray) -> Mixups:
    """`usual` marks the lines that are like most others."""
    lines = sinogram.lines
    size = max(1, lines.shape[1] // _PARTS)
    judged = np.flatnonzero(np.isin(sinogram.flat_verdicts, (GOOD, SAMPLE)))
    views, flats = (binned(some, size).astype(np.float64) for some in (lines, sinogram.all_flat_lines[judged]))
    noise = float(np.median(np.diff(np.diff(lines[:_END_VIEWS], axis=0), 3) ** 2)) / 0.455 / 40 / size
    kept = sinogram.flat_verdicts[judged] == GOOD
    shaded = _showing_the_sample(flats, views[usual], noise)
    marked = _opening_like_flats(views, flats[kept], noise, opening_of(sinogram.settings.angles))

    def numbered(marks: np.ndarray) -> Runs:
        return runs_of(sinogram.numbers[k] for k in np.flatnonzero(marks).tolist())[:_MOST_RUNS]

    return Mixups(
        contrast=float(np.quantile(levelled(views).std(axis=1), 0.9)),
        shaded_flats=runs_of(sinogram.flat_numbers[k] for k in judged[shaded].tolist())[:_MOST_RUNS],
        keeps_them=bool((shaded & kept).any()),
        empty=numbered(marked[0]) if marked else None,
        dark=numbered(marked[1]) if marked else (),
    )


def flats_with_the_sample(checks: Collection[RowCheck]) -> Runs:
    """Those that some row uses all the same. The row that shows the most must agree, or it is the beam that changed."""
    rows = sorted((check.mixups for check in checks if check.mixups), key=lambda row: -row.contrast)
    showing = [row for row in rows if row.shaded_flats]
    if not any(row.keeps_them for row in showing) or len(showing) < min(2, len(rows)):
        return ()
    return showing[0].shaded_flats if 2 * showing[0].contrast > rows[0].contrast else ()


def all_flats_show_the_sample(checks: Collection[RowCheck]) -> bool:
    """A beam's stripes can do the same in an empty row, so no row may show the sample at both ends."""
    return {check.ends_like_flats for check in checks} - {None} == {True}


def flats_in_the_opening(checks: Collection[RowCheck]) -> Runs:
    """The projections that show nothing in any row, if they are most of the opening.

    Of the rows that show about as much, half must see the sample come suddenly."""
    rows = [check.mixups for check in checks if check.mixups]
    if any(row.empty is None for row in rows) or any("leaves" in check.symptoms for check in checks):
        return ()
    named = [set(numbers_of(row.empty)) for row in rows if row.empty]
    most = max((row.contrast for row in rows if row.empty), default=0)
    if not named or len(named) < sum(not row.empty and 2 * row.contrast > most for row in rows):
        return ()
    return runs_of(set.intersection(*named))


def perhaps_without_beam(checks: Collection[RowCheck]) -> Runs:
    """The other reading of flats in the opening: those show a faint sample, and these have lost the beam.

    A loss of beam darkens every row."""
    rows = [check.mixups for check in checks if check.mixups and check.mixups.empty]
    votes = Counter(index for row in rows for index in numbers_of(row.dark))
    return runs_of(index for index, count in votes.items() if 2 * count >= len(rows))


def _showing_the_sample(flats: np.ndarray, views: np.ndarray, noise: float) -> np.ndarray:
    """Marks the flats that are as dim as the first or the last views, and differ from the bright flats as those do.

    Dimness alone may be the beam's, and so may a pattern alone.
    """
    none = np.zeros(len(flats), bool)
    if len(flats) < 2 or len(views) < 2 * _END_VIEWS:
        return none
    levels, ends = flats.mean(axis=1), np.stack([views[:_END_VIEWS], views[: -_END_VIEWS - 1 : -1]])
    first, last = np.median(ends.mean(axis=2), axis=1)
    shadow = min(first, last) - levels.min()
    if not shadow > max(_LEAST_SHADOW, 8 * np.median(np.abs(np.diff(ends.mean(axis=2))))):
        return none
    bright = levels < levels.min() + shadow / 2
    at_first, at_last = levelled(ends.mean(axis=1) - flats[bright].mean(axis=0)).var(axis=1)
    if at_last > _GROWTH * at_first:  # That pattern came during the scan, as the beam's stripes do.
        return none
    like_first, like_last = (np.abs(levels - level) < shadow / 4 for level in (first, last))
    # The stage may have gone back for the last flats. The mean view has no noise, and serves in a steady beam.
    choices = [(like_first, views[:1]), *itertools.product([like_last], (views[:1], views[-1:]))]
    choices.append((like_first & like_last, views))
    showing = (dim for dim, seen in choices if dim.any() and _has_pattern(flats, dim, bright, seen, noise))
    alike = (dim for dim in showing if _is_like_a_view(flats[dim], views, noise))
    broad_flats, broad_views = binned(flats, _BROAD), binned(views, _BROAD)
    return next((dim for dim in alike if _is_like_a_view(broad_flats[dim], broad_views, noise / _BROAD)), none)


def _is_like_a_view(flats: np.ndarray, views: np.ndarray, noise: float) -> bool:
    """Whether they equal some view, to within the noise. The sample may have stood at any angle for them.

    Flats in a beam that has changed hold its new pattern, as all views do, but they lack the sample's shadow.
    If the views are all alike, that shadow may show only in their brightness, so that must be equal too.
    """
    run = max(1, len(views) // _STRETCHES)
    stretches = sliding_window_view(views, run, axis=0).mean(axis=2)
    of_noise = (views.shape[1] - 2) * noise * (1 / len(flats) + 1 / run)
    apart = np.square(levelled(stretches - flats.mean(axis=0))).sum(axis=1).min()
    is_steady = stretches.var(axis=0).sum() < _STEADY * of_noise
    if is_steady and abs(views.mean() - flats.mean()) > _AS_BRIGHT * math.sqrt(noise / flats.size):
        return False
    return bool(apart < levelled(stretches).var(axis=0).sum() / 4 + _BY_CHANCE * of_noise)


def ends_like_the_flats(lines: np.ndarray) -> bool | None:
    """Whether the first or the last view shows nothing, and most others are as much brighter in places as darker.

    That is so if every flat shows the sample as it stands there. None if the row may just be empty."""
    views = binned(lines, max(1, lines.shape[1] // _PARTS))
    least, middle, most = np.quantile(views, [0, 0.5, 1], axis=1)
    brighter, darker = np.median(np.minimum(middle, 0) - least), np.median(most - middle)
    noise = np.median(np.ptp(np.diff(views, axis=0), axis=1))
    if (uneven := min((most - least)[[0, -1]])) > 2 * noise:
        return False
    return True if brighter > max(_LEAST_GHOST, darker / 3, 3 * uneven) else None


def _has_pattern(flats: np.ndarray, dim: np.ndarray, bright: np.ndarray, seen: np.ndarray, noise: float) -> bool:
    """Whether the dim flats hold about all of the pattern by which these views differ from the bright flats."""
    beam, free = flats[bright].mean(axis=0), flats.shape[1] - 2
    pattern = levelled(seen - beam).mean(axis=0)
    shared = free * noise / bright.sum()  # The bright flats' noise is on both sides.
    power, along = pattern @ pattern - shared - free * noise / len(seen), levelled(flats - beam) @ pattern
    strays = np.r_[along[dim] - along[dim].mean(), along[bright]]
    scatter = max(noise * (pattern @ pattern), strays @ strays / max(1, len(strays) - 2))
    held, error = along[dim].mean() - shared, math.sqrt(scatter * (1 / dim.sum() + 1 / bright.sum()))
    rest = pattern - levelled(flats[dim] - beam).mean(axis=0)
    is_whole = rest @ rest < 2 * free * noise * (1 / dim.sum() + 1 / len(seen)) + power / 10
    return bool(held > _SIGMAS * error and held > 0.6 * power and is_whole)


def _opening_like_flats(
    views: np.ndarray, flats: np.ndarray, noise: float, opening: int
) -> tuple[np.ndarray, np.ndarray] | None:
    """Marks the views that show nothing, if others suddenly show much, and those others if they may just lack beam.

    None unless most of the opening is empty."""
    lit, patterns = views.min(axis=1) < _NO_BEAM, levelled(views)
    contrast = patterns.var(axis=1)
    dim = (views.mean(axis=1) > _NO_BEAM) & (views.min(axis=1) > _NO_BEAM / 4)
    if is_brief := 2 * dim.sum() < len(views):  # A lost beam's noise is no sample. A dense one stays for longer.
        lit &= ~dim
    if len(views) < opening or not lit[:opening].any():
        return None
    plain = 4 * np.quantile(contrast[:opening][lit[:opening]], 0.5, method="higher")
    empty = lit & (contrast <= plain)
    stripes = max(0, float(levelled(flats).var(axis=1).mean()) - 1.5 * noise) if len(flats) else 0
    allowed = 3 * noise * (1 / empty[:opening].sum() + 1 / max(1, len(flats))) + 2 * stripes
    if patterns[:opening][empty[:opening]].mean(axis=0).var() > allowed:
        return None
    levels, none = views.mean(axis=1), np.zeros(len(views), bool)
    clear = float(np.median(levels[:opening][empty[:opening]]))
    showing = lit & (contrast > _PLAINER * plain / 4)
    if is_plain := showing.sum() < _LEAST_SHOWING * len(views):
        showing = _behind_a_plain_sample(views, lit if is_brief else lit | dim, clear)
        if showing.sum() < _LEAST_SHOWING * len(views):
            return none, none
    elif (beam := _beam_beside_the_sample(views, showing, math.sqrt(plain))) is not None:
        views, levels, clear = views - beam[:, None], levels - beam, 0.0
    shaded = np.quantile(levels[showing], 0.1)
    dark = levels > (clear + shaded) / 2 if is_plain or 2 * dim[showing].sum() > showing.sum() else none
    empty &= levels < (clear + shaded) / 2  # From some sides, a sample may be as even as the beam.
    # One that swings into view does so by degrees, from an edge, and with golden steps again and again.
    inner = np.abs(views - clear)[:, views.shape[1] // 6 : -(views.shape[1] // 6)].mean(axis=1)
    is_sudden = (empty[:-2] & (inner[2:] > np.median(inner[showing]) / 2) & ~empty[2:]).any()
    return (empty, dark) if is_sudden and _has_few_runs(empty[:opening]) else (none, none)


def _beam_beside_the_sample(views: np.ndarray, showing: np.ndarray, level_within: float) -> np.ndarray | None:
    """Each view's p in air, if the views that show the sample are mostly air, which is bright and level."""
    brightest, middle = np.quantile(views, [0.1, 0.5], axis=1)
    uneven = (middle - brightest) / np.exp(brightest.clip(0, _NO_BEAM) / 2)  # A weaker beam is noisier.
    return middle if np.quantile(uneven[showing], 0.75) < level_within else None


def _behind_a_plain_sample(views: np.ndarray, lit: np.ndarray, clear: float) -> np.ndarray:
    """Marks the views that are dim all over, if a pattern came with them and the others are as bright as the flats.

    A beam that falls takes its time, and one that drops brings no pattern. One view is too noisy to show it."""
    levels, none = views.mean(axis=1) - clear, np.zeros(len(views), bool)
    covered = lit & (levels > _COVERED) & (views.min(axis=1) - clear > _COVERED / 2)
    bright = np.abs(levels) < _COVERED / 4
    after = np.flatnonzero(covered & (bright.cumsum() >= _AROUND))[:_AROUND]
    if len(after) < _AROUND or abs(clear) > _COVERED / 2 or (lit & ~covered & ~bright).sum() > _FEW_RUNS:
        return none
    sides = levelled(views[np.flatnonzero(bright[: after[0]])[-_AROUND:]]), levelled(views[after])
    change, scatter = sides[1].mean(axis=0) - sides[0].mean(axis=0), sum(side.var(axis=0).mean() for side in sides)
    return np.asarray(covered) if change.var() > _PLAINLY * scatter / _AROUND else none


def _has_few_runs(marks: np.ndarray) -> bool:
    return len(runs_of(np.flatnonzero(marks).tolist())) <= _FEW_RUNS
