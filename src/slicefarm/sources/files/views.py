"""Other views of stored frames: flipped, as unsigned counts, on other darks, at another time, or across sinograms."""

from collections.abc import Sequence

import numpy as np

from slicefarm.engine.beam_change import MOST_CHANGE
from slicefarm.model.errors import invalid
from slicefarm.sources.files.contents import Flips, Frame, Frames, Stack
from slicefarm.sources.files.hdf5 import Hdf5Files
from slicefarm.sources.source import Pixels


class _View:
    def __init__(self, stack: Stack, flips: Flips, unsigned: bool) -> None:
        self._stack, self._flips = stack, flips
        self.name, self.path, self.frame_shape, self.packed = stack.name, stack.path, stack.frame_shape, stack.packed
        self.dtype = np.dtype(stack.dtype.str.replace("i", "u")) if unsigned else stack.dtype

    def read(self, index: int, rows: range) -> Pixels:
        if self._flips.rows:
            rows = range(self.frame_shape[0] - rows.stop, self.frame_shape[0] - rows.start)
        pixels = self._stack.read(index, rows).astype(self.dtype, copy=False)
        return pixels[:: -1 if self._flips.rows else 1, :: -1 if self._flips.columns else 1]


def viewed(frames: Sequence[Frame], flips: Flips, unsigned: bool = False) -> list[Frame]:
    if not any(flips) and not unsigned:
        return list(frames)
    return [Frame(_View(frame.stack, flips, unsigned), frame.number) for frame in frames]


class _Rescaled:
    def __init__(self, stack: Stack, gain: Pixels, shift: Pixels) -> None:
        self._stack, self._gain, self._shift, self.dtype = stack, gain, shift, stack.dtype
        self.name, self.path, self.frame_shape, self.packed = stack.name, stack.path, stack.frame_shape, stack.packed

    def read(self, index: int, rows: range) -> Pixels:
        pixels = self._stack.read(index, rows)
        changed = pixels * self._gain[rows.start : rows.stop] + self._shift[rows.start : rows.stop]
        if self.dtype.kind != "f":  # The maximum marks a pixel that measured nothing.
            limits = np.iinfo(self.dtype)
            changed = np.where(pixels == limits.max, pixels, np.rint(changed).clip(limits.min, limits.max))
        return np.asarray(changed, self.dtype)


def _rescaled(flats: Sequence[Frame], gain: Pixels, shift: Pixels) -> list[Frame]:
    return [flat if flat.is_blank() else Frame(_Rescaled(flat.stack, gain, shift), flat.number) for flat in flats]


def _mean(frames: Sequence[Frame]) -> Pixels:
    return np.asarray(sum(frame.read().astype(np.float64) / len(frames) for frame in frames))


def on_other_darks(flats: Sequence[Frame], own: Sequence[Frame], darks: Sequence[Frame]) -> list[Frame]:
    """The flats as they would be over `darks`, which the engine subtracts, in place of their `own`."""
    shift = _mean(darks) - _mean(own)
    return _rescaled(flats, np.ones_like(shift), shift)


@np.errstate(all="ignore")
def at_other_times(
    flats: Sequence[Frame], closing: int, skipped: Sequence[int], darks: Sequence[Frame], times: tuple[float, float]
) -> list[Frame]:
    """The opening flats, taken at time 0, and the `closing` ones, taken at 1, as they would be at these two `times`."""
    opening = len(flats) - closing
    ends = [
        [flats[k].read() for k in some if k not in skipped and not flats[k].is_blank()]
        for some in (range(opening), range(opening, len(flats)))
    ]
    if not all(ends):
        return list(flats)
    dark = _mean(darks)
    first, last = (np.median(some, axis=0) - dark for some in ends)  # The engine has not screened them yet.
    change = np.where((first < MOST_CHANGE * last) & (last < MOST_CHANGE * first), last / first, 1)
    early, late = change ** times[0], change ** (times[1] - 1)
    return _rescaled(flats[:opening], early, dark * (1 - early)) + _rescaled(flats[opening:], late, dark * (1 - late))


class _Sinograms:
    def __init__(self, sinograms: Sequence[Frame], files: Hdf5Files) -> None:
        self._sinograms, self._files, first = sinograms, files, sinograms[0].stack
        self.name, self.path, self.dtype, self.packed = first.name, first.path, first.dtype, False
        self.count, columns = first.frame_shape
        self.frame_shape = (len(sinograms), columns)

    def read(self, index: int, rows: range) -> Pixels:
        """Projections are read together, as many as fit, so that each sinogram is opened seldom."""
        row_bytes = self.frame_shape[1] * self.dtype.itemsize
        return self._files.from_slab(self._select, range(self.count), index, rows, row_bytes)

    def _select(self, projections: range, rows: range) -> Pixels:
        return np.stack([self._sinograms[row].read(projections) for row in rows], axis=1)


def across_sinograms(images: Frames, files: Hdf5Files) -> list[Frame]:
    """The projections, of images that each hold one detector row at every angle."""
    sinograms = list(filter(None, images))
    if len(sinograms) < len(images) or len({(one.stack.frame_shape, one.stack.dtype) for one in sinograms}) != 1:
        raise invalid("With --sinograms, every image must be written, and all must have one size and one type.")
    stack = _Sinograms(sinograms, files)
    return [Frame(stack, index) for index in range(stack.count)]
