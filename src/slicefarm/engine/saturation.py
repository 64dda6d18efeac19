"""The count at which a detector clips, which is often below its pixel type's maximum."""

import numpy as np

from slicefarm.model.scan import ScanSettings

PILE_SHARE, LEAST_PILE = 0.02, 8
"""Noise does not put so many of a row's counts at their very highest value."""
LEAST_CEILING = 255
"""Flats that hold nothing but one lower value were made up, as for frames that are already normalised."""
EVERY = 16
FULL_SCALES = [2**bits - 1 for bits in range(8, 25)]


def declared_ceiling(settings: ScanSettings) -> np.float32:
    most = np.inf if settings.dtype == "float32" else np.iinfo(settings.dtype).max
    return np.float32(min(most, settings.saturation_value or most))


def ceilings(settings: ScanSettings, flats: np.ndarray, good: np.ndarray, noisy: np.ndarray) -> np.ndarray:
    """(row, 1). Below the declared ceiling, it is the highest count of a row's good flats if they pile up there.

    Frames without any noise pile up anyway. So unless the row is `noisy`, that count must be a converter's full scale.
    """
    found = np.full((flats.shape[1], 1), declared_ceiling(settings))
    if not len(flats):
        return found
    counts = flats if good.all() and flats.max() < found[0] else np.where(good[..., None] & (flats < found), flats, 0)
    tops = counts.max(axis=(0, 2))[:, None]
    piles = np.count_nonzero(counts == tops, axis=(0, 2))
    enough = piles >= np.maximum(PILE_SHARE * good.sum(axis=0) * flats.shape[2], LEAST_PILE)
    for row in np.flatnonzero(enough & (tops[:, 0] > 0)):
        own, top = counts[:, row], tops[row, 0]
        below = own[own < top]
        varies = (noisy[row, 0] and (top >= LEAST_CEILING or below.any())) or top in FULL_SCALES
        if varies and piles[row] > 2 * np.count_nonzero(below == below.max(initial=0)):
            found[row] = top
    return found


def clipped_pixels(first: int, frames: np.ndarray, ceiling: np.ndarray | np.float32, every: int = EVERY) -> np.ndarray:
    """(projection, row): how many counts pile up at a converter's full scale that the flats did not reach.

    The frames are the projections from `first` on. Only a few of them are looked at, and the others get 0.
    """
    found, some = np.zeros(frames.shape[:2], np.uint16), np.s_[-first % every :: every]
    tops = frames[some].max(axis=2, keepdims=True)
    if (full := (tops[..., None] == FULL_SCALES).any(axis=3) & (tops < ceiling)).any():
        piles = np.count_nonzero(frames[some] == tops, axis=2) * full[..., 0]
        found[some] = piles * (piles >= max(PILE_SHARE * frames.shape[2], LEAST_PILE))
    return found
