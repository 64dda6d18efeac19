"""Reads a few projections in bands over the detector's height, and takes the median of the bands' answers."""

import functools
import math
import statistics
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from slicefarm.engine.center.mirror import Match, mirror_match
from slicefarm.engine.center.views import View, meeting_directions, view_from
from slicefarm.engine.flat_field import Exposures, flat_field
from slicefarm.engine.full_turn import check_center
from slicefarm.model.recipe import CenterSearch
from slicefarm.model.scan import BLOCK_ROWS, FrameKind, ScanSettings

ReadBand = Callable[[FrameKind, Sequence[int], range], np.ndarray]
Opposites = list[tuple[View, View]]

BANDS = 16
MORE_BANDS = 32
"""Read only if fewer than ENOUGH_ROWS of the first show anything."""
ENOUGH_ROWS = 3
READERS = 8
MOST_EXPOSURES: dict[FrameKind, int] = {"darks": 5, "flats": 10}
FRAMES_IN_A_VIEW = (2, 8)
LEAST_EVIDENCE = 16
SURE_GAP_DEG, WIDEST_GAP_DEG = 6, 30
SURE_WITHIN = 1.0
"""In columns."""

_ADVICE = "Check it with a sweep."


def find_center(settings: ScanSettings, read_band: ReadBand) -> CenterSearch:
    """`read_band(kind, frames, rows)` gives (frame, row, column). It is called from several threads at once, with
    ascending frames that need not be consecutive. Refuses a half acquisition, as `check_geometry` does."""
    directions, gap_deg = meeting_directions(settings.angles_deg)
    if gap_deg > WIDEST_GAP_DEG:
        return _middle(settings, f"the angles are {gap_deg:.0f} degrees short of half a turn")
    choices = [
        [
            (view_from(settings.angles_deg, at, count), view_from(settings.angles_deg, at + 180, count))
            for at in directions
        ]
        for count in FRAMES_IN_A_VIEW
    ]
    first = _spread_over(range(settings.blocks), BANDS)
    others = _spread_over(sorted(set(range(settings.blocks)) - set(first)), MORE_BANDS)
    matches: dict[int, Match] = {}
    with ThreadPoolExecutor(READERS) as readers:
        for blocks in (first, others):
            if len(matches) < ENOUGH_ROWS:
                for found in readers.map(lambda block: _search_block(settings, read_band, choices, block), blocks):
                    matches |= found
    if not matches:
        return _middle(settings, "no row shows a sample that looks the same from opposite sides")
    search = _verdict(matches, gap_deg)
    check_center(settings, search.center)
    return search


def _search_block(
    settings: ScanSettings, read_band: ReadBand, choices: list[Opposites], block: int
) -> dict[int, Match]:
    """Neighbouring rows are averaged against noise, and the middle one stands for them."""
    rows = range(settings.rows)[block * BLOCK_ROWS :][:BLOCK_ROWS]
    exposures = {kind: Exposures(len(rows), settings.columns) for kind in MOST_EXPOSURES}
    for kind, most in MOST_EXPOSURES.items():
        if settings.count(kind):
            exposures[kind].add(read_band(kind, _spread_over(range(settings.count(kind)), most), rows))
    frames = sorted({frame for opposites in choices for pair in opposites for view in pair for frame in view.weights})
    lines = flat_field(settings, *exposures.values()).logarithms(read_band("projections", frames, rows))
    together = min(BLOCK_ROWS, math.ceil(settings.rows / 4))
    matches = {}
    for group in np.array_split(np.arange(len(rows)), math.ceil(len(rows) / together)):
        total = functools.reduce(np.add, (lines[:, row] for row in group))
        averages = dict(zip(frames, total.astype(np.float64) / len(group), strict=True))
        believed = [match for match in _matches(averages, choices) if match and match.evidence >= LEAST_EVIDENCE]
        if believed:
            matches[rows[group[len(group) // 2]]] = min(believed, key=lambda match: match.error)
    return matches


def _matches(lines: dict[int, np.ndarray], choices: list[Opposites]) -> Iterator[Match | None]:
    """Few frames and little blur suit a sharp sample, and more of both a noisy one. All are tried."""
    for opposites in choices:
        sides = [
            [sum(lines[frame] * weight for frame, weight in view.weights.items()) for view in side]
            for side in zip(*opposites, strict=True)
        ]
        views = np.array(sides)
        columns = views.shape[-1]
        reach_deg = max(view.reach_deg for pair in opposites for view in pair)
        blur = max(1 + (columns >= 64), round(reach_deg * math.pi / 180 * columns / 4))
        while blur <= max(1, columns / 16):
            yield mirror_match(views, blur)
            blur *= 2


def _verdict(matches: dict[int, Match], gap_deg: float) -> CenterSearch:
    median = statistics.median_low(match.center for match in matches.values())
    usual = statistics.median(abs(match.center - median) for match in matches.values())
    believed = [match for match in matches.values() if abs(match.center - median) <= max(SURE_WITHIN, 4 * usual)]
    centers = [match.center for match in believed]
    center, spread = statistics.median(centers), max(centers) - min(centers)
    error = statistics.median(match.error for match in believed) / math.sqrt(len(believed))
    reason = None
    if 3 * len(believed) < 2 * len(matches):
        reason = f"only {len(believed)} of {len(matches)} rows agree on it"
    elif spread > 2 * SURE_WITHIN:
        reason = f"rows disagree by {spread:.1f} columns, so the scan is noisy, the axis is tilted or the sample moved"
    elif gap_deg > SURE_GAP_DEG:
        reason = f"the nearest projections are {gap_deg:.0f} degrees from being opposite"
    elif 2 * error > SURE_WITHIN:
        reason = "the sample shows little sharp detail above the noise"
    return CenterSearch(
        center=round(center, 2),
        spread=round(spread, 2),
        by_row={row: round(match.center, 2) for row, match in sorted(matches.items())},
        doubt=reason and f"The centre that was found, {center:.2f}, is doubtful: {reason}. {_ADVICE}",
    )


def _middle(settings: ScanSettings, reason: str) -> CenterSearch:
    center = (settings.columns - 1) / 2
    doubt = f"No centre was found, because {reason}. The detector's middle, {center:g}, is used. {_ADVICE}"
    return CenterSearch(center=center, spread=0, doubt=doubt)


def _spread_over(items: Sequence[int], most: int) -> list[int]:
    count = min(most, len(items))
    return [items[(2 * index + 1) * len(items) // (2 * count)] for index in range(count)]
