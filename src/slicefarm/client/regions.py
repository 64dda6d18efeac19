"""Reading parts of a volume, which the stores cut out and bin before they travel."""

import math
import operator
from collections.abc import Awaitable, Callable, Iterator
from typing import Any
from urllib.parse import urlencode

import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.strips import NPY_HEADER_BYTES
from slicefarm.model.api import ScanStatus
from slicefarm.model.errors import invalid
from slicefarm.model.looking import Box, Grey, Tally, dtype_of, width_unknown
from slicefarm.net.connections import Bytes
from slicefarm.net.tasks import all_of

_REQUEST_VOXELS, _STREAMS = 1 << 24, 3


def volume_shape(status: ScanStatus) -> tuple[int, int, int]:
    if status.slice_columns is None:
        raise width_unknown(status.name)
    return status.rows, status.slice_columns, status.slice_columns


def range_text(part: slice) -> str:
    if not isinstance(part, slice) or part.step not in (None, 1):
        raise invalid(f"A region has a range with no step along each axis, such as slice(10, 50), and not {part!r}.")
    return ":".join("" if end is None else str(operator.index(end)) for end in (part.start, part.stop))


async def read_box(get: Callable[[str], Awaitable[Bytes]], box: Box, grey: Grey | None) -> tuple[NDArray[Any], Tally]:
    """`get` takes a region's query. A large box is read in several requests, so it has no limit but memory."""
    voxels, tally = np.empty(box.voxels, dtype_of(grey)), Tally()
    wish = {"tally": "true"} if grey and grey.tallied else {}

    def parts() -> Iterator[tuple[Box, NDArray[Any]]]:
        end = 0
        for band in box.bands(_REQUEST_VOXELS):
            yield band, voxels[end : (end := end + band.voxels)]

    async def read(shared: Iterator[tuple[Box, NDArray[Any]]]) -> None:
        nonlocal tally
        for band, out in shared:
            spans = zip("zyx", band.start, band.shape, strict=True)
            query = {axis: f"{first}:{first + size * box.bins[0]}" for axis, first, size in spans}
            levels = {"bits": grey.bits, "grey_range": f"{grey.low!r}:{grey.high!r}"} if grey else {}
            body = await get(urlencode({**query, "bin": box.bins[0], **levels, **wish}))
            out[:] = np.frombuffer(body, voxels.dtype, len(out), NPY_HEADER_BYTES)
            tally = tally.plus(body) if wish else tally

    shared = parts()
    await all_of(read(shared) for _ in range(_STREAMS))
    return voxels.reshape(box.shape), tally


class LazyVolume:
    """A volume that is indexed like a numpy array, and reads only what is indexed. `Client.array` gives one.

    It takes whole numbers, slices, `...` and `None`. So it also suits `dask.array.from_array` and napari.
    """

    def __init__(self, shape: tuple[int, ...], dtype: str, read: Callable[..., NDArray[Any]]) -> None:
        """`read` takes the volume's number if this is a series, and then a range along each of z, y and x."""
        self.shape, self.dtype, self._read = shape, np.dtype(dtype), read
        self.ndim, self.size = len(shape), math.prod(shape)

    def __repr__(self) -> str:
        return f"LazyVolume(shape={self.shape}, dtype={self.dtype})"

    def __len__(self) -> int:
        return self.shape[0]

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(self[...], dtype)

    def __getitem__(self, index: Any) -> Any:
        parts = index if isinstance(index, tuple) else (index,)
        if not all(each is None or each is ... or _is_basic(each) for each in parts):
            raise IndexError("Give only whole numbers, slices, ... and None. Then index the result as you like.")
        shape = np.broadcast_to(0, self.shape)[index].shape  # So numpy itself refuses what is out of range.
        axes = [each for each in parts if each is not None]
        at = next((place for place, each in enumerate(axes) if each is ...), len(axes))
        axes[at : at + 1] = [slice(None)] * (self.ndim - len(axes) + (at < len(axes)))
        picked = (range(size)[each] for size, each in zip(self.shape, axes, strict=True))
        spans = [each if isinstance(each, range) else range(each, each + 1) for each in picked]
        return self._pick(spans).reshape(shape)[()] if all(spans) else np.empty(shape, self.dtype)

    def _pick(self, spans: list[range]) -> NDArray[Any]:
        """Volumes, and slices that are not neighbours, are read one by one. A step along y or x is taken here."""
        for axis, span in enumerate(spans[:-2]):
            if len(span) > 1 and (axis < self.ndim - 3 or abs(span.step) > 1):
                singles = ([*spans[:axis], range(each, each + 1), *spans[axis + 1 :]] for each in span)
                return np.concatenate([self._pick(single) for single in singles])
        covering = (range(min(span[0], span[-1]), max(span[0], span[-1]) + 1) for span in spans[-3:])
        box = self._read(*(span[0] for span in spans[:-3]), *covering)
        return np.ascontiguousarray(box[tuple(slice(None, None, span.step) for span in spans[-3:])])


def _is_basic(part: object) -> bool:
    return isinstance(part, slice | int | np.integer) and not isinstance(part, bool)
