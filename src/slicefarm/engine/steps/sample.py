"""The fixed data on which a step shows its bytes."""

import numpy as np
import xxhash

from slicefarm.model.steps import BLOCK_ROWS, Installed

_MOST_SAMPLE_SIDE = 4096


def digest_of(result: np.ndarray) -> str:
    return xxhash.xxh3_64_hexdigest(result.data)


def shape_for(found: Installed) -> tuple[int, int]:
    projections, columns, side = found.sizes
    shapes = {"projection": (BLOCK_ROWS + 2 * found.margin_rows, columns), "sinogram": (projections, columns)}
    return shapes.get(found.stage, (side, side))


def sample_for(found: Installed) -> np.ndarray:
    """A stack of one: a rod's shadow, with noise. That is scrambled by hand, as numpy may change its random streams."""
    height, width = (min(size, _MOST_SAMPLE_SIDE) for size in shape_for(found))
    noise = np.resize((np.arange(4001) ** 2 * 7919 % 4001).astype(np.float32) / 40_000, (1, height, width))
    across = (2 * np.arange(width) + 1 - width) / width
    return np.asarray(noise + np.maximum(0, 1 - 2 * across * across).astype(np.float32))
