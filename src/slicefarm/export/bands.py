"""A *slab* is a run of consecutive slices that is written, and resumed, as one. It passes in *bands* of lines."""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

Band = NDArray[Any]
"""The same lines of each slice of a slab, (slice, line, column). The next band may overwrite it."""
Bands = Iterator[Band]


def bands_of(images: Sequence[NDArray[Any]], lines: int) -> Bands:
    for first in range(0, len(images[0]), lines):
        yield np.stack([image[first : first + lines] for image in images])


def raw(lines: NDArray[Any]) -> memoryview:
    return lines.data.cast("B")
