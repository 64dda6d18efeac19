"""Follows a beam that changes from the opening flats to the closing ones.

Each projection is corrected with a flat between the two, by its place in the scan. In the logarithm that is the halfway
flat, plus a share of one fixed line. So the engine sums as usual, and adds those shares at the end.
"""

from typing import NamedTuple

import numpy as np

from slicefarm.engine.flat_field import FlatField, mean_and_excess
from slicefarm.engine.shrinkage import shrunk
from slicefarm.model.engines import AsIn10
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import LEAST_COLUMNS, half_turns, passes

MOST_CHANGE = 8
"""A pixel whose two flats differ by a greater factor, as in a row that lost one series, keeps their plain mean."""
_SEVERAL_PASSES = 1.5


class BeamChange(NamedTuple):
    factors: np.ndarray
    """(row, column): the opening beam over the closing one."""
    logarithms: np.ndarray
    shares: np.ndarray
    """For each projection that is used, from -1/2 at the scan's start to 1/2 at its end."""

    @classmethod
    def of(cls, factors: np.ndarray, shares: np.ndarray) -> "BeamChange":
        return cls(factors, FlatField.of_gain(np.ones_like(factors)).logarithms(factors[None])[0], shares)


@np.errstate(all="ignore")
def halfway(
    settings: ScanSettings, field: FlatField, flats: np.ndarray, good: np.ndarray
) -> tuple[FlatField, BeamChange | None]:
    """The field in the middle of the scan, and the change about it. `flats` are those that the settings use."""
    opening = len(flats) - (settings.chosen.closing_flats or 0)
    if not 0 < opening < len(flats):
        return field, None
    first, last = (mean_and_excess(flats[some], good[some])[0] - field.dark for some in np.s_[:opening, opening:])
    usable = (first < MOST_CHANGE * last) & (last < MOST_CHANGE * first) & ~np.isnan(field.gain)
    usable &= (good[:opening].any(axis=0, keepdims=True) & good[opening:].any(axis=0, keepdims=True)).T
    gain = np.where(usable, 1 / np.sqrt(first * last), field.gain).astype(np.float32)
    shares = (np.array(settings.used("projections")) + 0.5) / settings.angles - 0.5
    factors = np.where(usable, first / last, 1)
    if _streaks(settings):
        noise = np.where(usable, _noise_of_change(flats, good, opening) / first, 0)
        factors = np.where(usable, shrunk(factors, noise).clip(1 / MOST_CHANGE, MOST_CHANGE), 1)
    return field._replace(gain=gain), BeamChange.of(factors.astype(np.float32), shares.astype(np.float32))


def _streaks(settings: ScanSettings) -> bool:
    """In several passes, neighbouring angles have unlike shares of the change, so its noise draws fine streaks.

    Those would be most of what a wide scan returns after its last frame. One that awaits all flats returns all then.
    """
    if settings.needs_own_flats:
        return False
    has_passes = passes(settings) > _SEVERAL_PASSES and not half_turns(settings.chosen.angles_deg)
    return has_passes and settings.columns >= LEAST_COLUMNS and not isinstance(settings, AsIn10)


def _noise_of_change(flats: np.ndarray, good: np.ndarray, opening: int) -> np.ndarray:
    """In counts: like that between the two series' means, from two good opening flats. Without two, it is 0."""
    if opening < 2:
        return np.zeros(flats.shape[1:])
    one, other = flats[np.argsort(good[:opening], axis=0, kind="stable")[-2:], np.arange(flats.shape[1])].astype(float)
    before, after = good[:opening].sum(axis=0)[:, None], good[opening:].sum(axis=0)[:, None]
    return np.where(before > 1, (one - other) * np.sqrt((1 / before + 1 / after) / 2), 0)


def with_gains_of(opening: FlatField, field: FlatField) -> FlatField:
    """It is the opening field itself, unless the other has other bad pixels, darks or ceilings."""
    bad = np.isnan(field.gain)
    gain = np.where(bad | np.isnan(opening.gain), field.gain, opening.gain)
    return FlatField(np.where(bad, opening.dark, field.dark), gain, field.ceiling)


def steady_factors(field: FlatField, opening: FlatField) -> np.ndarray:
    """What turns the opening field's transmissions into this one's."""
    return np.asarray(np.nan_to_num(field.gain / opening.gain, nan=1))
