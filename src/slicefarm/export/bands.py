"""A *slab* is a run of consecutive slices that is written, and resumed, as one. It passes in *bands* of lines."""

from collections.abc import Iterator
from typing import Any

from numpy.typing import NDArray

Band = NDArray[Any]
"""The same lines of each slice of a slab, (slice, line, column)."""
Bands = Iterator[Band]


def bands_of(slab: NDArray[Any], lines: int) -> Bands:
    return (slab[:, first : first + lines] for first in range(0, slab.shape[1], lines))


def raw(lines: NDArray[Any]) -> memoryview:
    return lines.data.cast("B")
