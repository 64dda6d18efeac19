"""Robust statistics along the last axis. They pick values and add none up, so their bits are the same on every CPU."""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from slicefarm.engine import _native
from slicefarm.engine.threads import instruction_sets

_MOST_NATIVE_REACH = 63
_SIGMAS_PER_MEDIAN_DEVIATION = 1.4826


def middle(values: np.ndarray) -> np.ndarray:
    """The median, or the upper of two, with the axis kept."""
    index = values.shape[-1] // 2
    return np.sort(values)[..., index : index + 1].copy()


def median_of_three(first: np.ndarray, second: np.ndarray, third: np.ndarray) -> np.ndarray:
    return np.asarray(np.maximum(np.minimum(first, second), np.minimum(np.maximum(first, second), third)))


def running_median(values: np.ndarray, reach: int) -> np.ndarray:
    """Of each value and `reach` neighbours on either side. Past the ends, the neighbours are mirror images."""
    padded = np.pad(values, [(0, 0)] * (values.ndim - 1) + [(reach, reach)], "reflect")
    if values.dtype == np.float32 and reach <= _MOST_NATIVE_REACH:
        medians = np.empty(values.shape, np.float32)
        _native.running_medians(instruction_sets()[0], np.ascontiguousarray(padded), values.shape[-1], reach, medians)
        return medians
    return middle(sliding_window_view(padded, 2 * reach + 1, axis=-1))[..., 0]


def scatter(deviations: np.ndarray) -> np.ndarray:
    """The standard deviation about zero, if a few values are wild."""
    return np.asarray(middle(np.abs(deviations)) * _SIGMAS_PER_MEDIAN_DEVIATION)
