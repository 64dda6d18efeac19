"""The fixed data on which a step shows its bytes."""

import msgspec
import numpy as np
import xxhash

from slicefarm.engine.steps.host import MOST_MARGIN_ROWS
from slicefarm.model.steps import BLOCK_ROWS, Installed, Sizes, Step

_MOST_SAMPLE_SIDE = 4096


def digest_of(result: np.ndarray) -> str:
    return xxhash.xxh3_64_hexdigest(result.data)


def trial_key(step: Step) -> str:
    """With the code, this decides the result on the sample."""
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode((step.found.values, step.found.sizes)))


def most_sample_bytes(sizes: Sizes) -> int:
    """Of any stage."""
    height = max(sizes.projections, sizes.slice_columns, BLOCK_ROWS + 2 * MOST_MARGIN_ROWS)
    return 4 * min(height, _MOST_SAMPLE_SIDE) * min(max(sizes.columns, sizes.slice_columns), _MOST_SAMPLE_SIDE)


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
