"""Whether the numbers in files' names are their angles."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from slicefarm.sources.files.contents import NameField


def may_be_angles(field: NameField) -> bool:
    """Bare whole numbers in steps of 1 are a counter, whatever the angles are."""
    return is_marked(field) or bool(np.diff(np.sort(field.values)).min() > 1)


def places(field: NameField, angles: NDArray[np.float64]) -> NDArray[np.intp] | None:
    """Where each name's number is among these distinct angles, if each has one of its own."""
    names = np.array(field.values)
    if len(angles) < len(names) or (len(angles) >= 2 * len(names) and not is_marked(field)):
        return None
    order = np.argsort(angles)
    for ascending in (angles[order], np.degrees(angles[order])):  # The list may be in radians.
        nearest = np.searchsorted((ascending[1:] + ascending[:-1]) / 2, names)
        close = np.abs(ascending[nearest] - names).max() <= _tolerance(field, ascending)
        if close and len(np.unique(nearest)) == len(names):
            return order[nearest]
    return None


def run_backwards(fields: Sequence[NameField], ends: tuple[float, float]) -> bool:
    """Whether the first file is named by the last of these angles, and the last file by the first."""
    return any(
        max(abs(field.values[0] - ends[1]), abs(field.values[-1] - ends[0])) <= _tolerance(field, np.sort(field.values))
        for field in filter(is_marked, fields)
    )


def is_marked(field: NameField) -> bool:
    """Whether it is written as no counter is."""
    return field.says_degrees or field.decimals > 0 or min(field.values) < 0


def _tolerance(field: NameField, ascending: NDArray[np.float64]) -> float:
    """A name is rounded, and a list may hold what the stage read back."""
    return max(0.501 * 10.0**-field.decimals, float(np.median(np.diff(ascending))) / 4)
