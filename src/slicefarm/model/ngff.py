"""The documents of OME-Zarr that exported and served volumes share."""

from collections.abc import Iterable, Sequence

BLOSC = b"lz4", 5, 1
"""How a chunk is packed: the codec, its level, and shuffled bytes."""


def array_document(shape: Sequence[int], chunks: Sequence[int], dtype: str, fill_value: object) -> dict[str, object]:
    """A `.zarray` of Zarr format 2."""
    codec, level, shuffle = BLOSC
    return {
        "zarr_format": 2,
        "shape": shape,
        "chunks": chunks,
        "dtype": dtype,
        "compressor": {"id": "blosc", "cname": codec.decode(), "clevel": level, "shuffle": shuffle, "blocksize": 0},
        "fill_value": fill_value,
        "order": "C",
        "filters": None,
        "dimension_separator": "/",
    }


def multiscale(
    title: str,
    levels: Iterable[Sequence[int]],
    corner: Sequence[float],
    pixel_size_um: float | None,
    first_volume: int | None,
) -> dict[str, object]:
    """`levels` has each one's voxel, as (z, y, x) in the detector's pixels, and so has the volume's first `corner`.

    A coarse voxel lies at the middle of those that it stands for. Only a series has a `first_volume`.
    """
    size, unit = pixel_size_um or 1.0, {"unit": "micrometer"} if pixel_size_um else {}
    times = [] if first_volume is None else [float(first_volume)]

    def dataset(level: int, sides: Sequence[int]) -> dict[str, object]:
        scale = [1.0] * len(times) + [size * side for side in sides]
        shift = times + [size * ((side - 1) / 2 + first) for side, first in zip(sides, corner, strict=True)]
        steps = [{"type": "scale", "scale": scale}, {"type": "translation", "translation": shift}]
        return {"path": str(level), "coordinateTransformations": steps}

    return {
        "name": title,
        "axes": [{"name": "t", "type": "time"}] * len(times) + [{"name": n, "type": "space", **unit} for n in "zyx"],
        "datasets": [dataset(*each) for each in enumerate(levels)],
        "type": "mean",
        "metadata": {"description": "The mean of 2 x 2 x 2 voxels of the level before, or of as many as there are."},
    }
