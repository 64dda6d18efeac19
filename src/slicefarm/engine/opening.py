"""A row's first projections have no good ones before them to be compared with, so they are judged together."""

import numpy as np

from slicefarm.engine import _native
from slicefarm.engine.medians import middle
from slicefarm.engine.verdicts import GOOD, HISTORY, NO_SAMPLE
from slicefarm.model.engines import AsIn09
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import half_turns

_SMALL_STEP_DEG = 2.1
_LONGEST_SHARE = 6
_DARKER, _FLAT_LEVEL, _LEAST_CONTRAST = 2, 0.4, 0.01
"""As in native/judge.c."""
_INNER, _LEAST_SHOWING, _BOLDER = slice(3, -3), 6, 6
_AROUND, _PACES = 4, 5


def longest_run(settings: ScanSettings) -> int:
    """So many projections in a row may be left out for a jump. None are if the angles jump too."""
    if isinstance(settings, AsIn09):
        return 0
    if count := abs(half_turns(settings.angles_deg)):  # Measured angles then give the same answer as their plan.
        step_deg = 180 * count / settings.angles
    else:
        step_deg = np.abs(np.mod(np.diff(settings.angles_deg) + 180, 360) - 180).max(initial=0)
    return settings.angles // _LONGEST_SHARE if step_deg <= _SMALL_STEP_DEG else 0


def judge_opening(readings: np.ndarray, longest_run: int) -> np.ndarray:
    """Gives these readings, (projection, row), their verdicts, and returns each row's history."""
    flats = np.zeros(readings.shape[::-1], bool)
    histories = _typical(readings, flats)
    usual = readings["contrast"][histories["anchor"], np.arange(len(histories))]
    for row in np.flatnonzero(readings["contrast"][-1] > _BOLDER * usual) if longest_run else ():
        flats[row] = _outvoting_flats(readings[:, row])
    histories = _typical(readings, flats) if flats.any() else histories
    histories["longest_run"] = longest_run
    histories["least_contrast"][flats.any(axis=1)] = 0  # So few lines must not condemn the rest of the scan.
    _native.judge_opening(readings, histories)
    readings["verdict"][flats.T] = NO_SAMPLE
    return histories


def _outvoting_flats(lines: np.ndarray) -> np.ndarray | bool:
    """Marks the lines that show nothing, if the others show a sample that came from nowhere, and is still there."""
    showing = lines["contrast"] > max(_LEAST_CONTRAST, lines["contrast"][-1]) / 2
    empty = ~showing & (np.abs(lines["level"]) < _FLAT_LEVEL) & (lines["blank"] == GOOD)
    if 2 * empty.sum() <= len(lines) or not showing[-_LEAST_SHOWING:].all() or np.diff(empty).sum() > 2:
        return False
    shadows, air = lines["means"][showing] - lines["clearest"][showing, None], lines["means"][empty]
    noise, depth = middle(np.ptp(np.diff(air, axis=0), axis=1)).item(), shadows.max(axis=1)
    is_air = middle(np.ptp(air, axis=1)).item() < 2 * noise + _LEAST_CONTRAST / 2
    first = np.flatnonzero(empty)[-1] + 1
    came = (lines["means"][first + 1] - air[-1])[_INNER].max()
    # The shadow of a sheet that turns edge on grows fast too, but it does so before and after.
    pace = max(np.abs(np.diff(some, axis=0)).max() for some in (air[-_AROUND:], lines["means"][first + 1 :][:_AROUND]))
    is_sudden = came > max(_PACES * pace, (lines["means"][showing] - air[-1]).max() / 2)
    # A shutter or a post hides one side, and does not turn.
    is_one_sided = abs(shadows[-1, 0] - shadows[-1, -1]) > depth[-1] / 2
    turns = np.ptp(lines["means"][-1] - lines["means"][first + 1]) > 4 * noise + depth[-1] / 32
    is_lit = lines["clearest"][-1] < _DARKER
    return empty if is_air and is_sudden and (turns or (is_lit and not is_one_sided)) else False


def _typical(readings: np.ndarray, flats: np.ndarray) -> np.ndarray:
    """A history for each row of the opening, as most of its lines that are neither blank nor `flats` would give it."""
    rows, lines = np.arange(readings.shape[1]), readings.T
    lit = (lines["blank"] == GOOD).any(axis=1)
    counted = ((lines["blank"] == GOOD) | ~lit[:, None]) & ~flats
    halves = counted.sum(axis=1) // 2
    histories = np.zeros(len(rows), HISTORY)
    histories["anchor"] = np.argsort(np.where(counted, lines["level"], np.inf), kind="stable")[rows, halves]
    anchors = lines[rows, histories["anchor"]]
    histories["level"], histories["lit"] = anchors["level"], lit
    histories["clearest"] = histories["best_clearest"] = anchors["clearest"]
    histories["step"] = middle(np.abs(np.diff(lines["level"])) * (counted[:, 1:] & counted[:, :-1]))[:, 0]
    showing = counted & (lines["contrast"] >= anchors["contrast"][:, None] / 4)
    histories["least_contrast"] = np.where(showing, lines["inner_contrast"], np.inf).min(axis=1)
    paces = np.sort(np.ptp(np.diff(lines["means"], axis=1), axis=2))
    histories["last"], histories["pace"] = anchors["means"], paces[:, paces.shape[1] * 7 // 8] / 2
    return histories
