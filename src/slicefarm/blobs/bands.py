"""Turning the same packed rows of several frames into pixels."""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.format import unpack_block
from slicefarm.blobs.protocol import Band
from slicefarm.model.scan import BLOCK_ROWS, ScanSettings


def unpack_bands(bands: Collection[Band], rows: int, settings: ScanSettings) -> NDArray[np.generic]:
    """(frame, row, column). Only for blocks that were checked."""
    pixels = np.empty((len(bands), rows, settings.columns), np.dtype(settings.dtype).newbyteorder("<"))
    for frame, band in zip(pixels, bands, strict=True):
        for place, block in enumerate(band):
            unpack_block(memoryview(block), frame[place * BLOCK_ROWS : (place + 1) * BLOCK_ROWS].data)
    return pixels
