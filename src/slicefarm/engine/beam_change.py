"""Follows a beam that changes from the opening flats to the closing ones.

Each projection is corrected with a flat between the two, by its place in the scan. In the logarithm that is the halfway
flat, plus a share of one fixed line. So the engine sums as usual, and adds those shares at the end.
"""

from typing import NamedTuple

import numpy as np

from slicefarm.engine.flat_field import FlatField, mean_and_excess
from slicefarm.model.scan import ScanSettings

MOST_CHANGE = 8
"""A pixel whose two flats differ by a greater factor, as in a row that lost one series, keeps their plain mean."""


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
    factors = np.where(usable, first / last, 1).astype(np.float32)
    return field._replace(gain=gain), BeamChange.of(factors, shares.astype(np.float32))


def with_gains_of(opening: FlatField, field: FlatField) -> FlatField:
    """It is the opening field itself, unless the other has other bad pixels, darks or ceilings."""
    bad = np.isnan(field.gain)
    gain = np.where(bad | np.isnan(opening.gain), field.gain, opening.gain)
    return FlatField(np.where(bad, opening.dark, field.dark), gain, field.ceiling)


def steady_factors(field: FlatField, opening: FlatField) -> np.ndarray:
    """What turns the opening field's transmissions into this one's."""
    return np.asarray(np.nan_to_num(field.gain / opening.gain, nan=1))
