"""Other views of stored frames: flipped, unsigned, masked, on other darks, at another time, or across sinograms."""

import itertools
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from slicefarm.engine.beam_change import MOST_CHANGE
from slicefarm.model.errors import invalid
from slicefarm.sources.files.contents import Facts, Flips, Frame, Frames, Stack
from slicefarm.sources.files.hdf5 import Hdf5Files
from slicefarm.sources.files.pixels import convert
from slicefarm.sources.source import Pixels


class _View:
    """A stack with the same frames, whose `change` is given the pixels and their rows."""

    def __init__(
        self,
        stack: Stack,
        change: Callable[[Pixels, slice], Pixels],
        dtype: str | None = None,
        upside_down: bool = False,
    ) -> None:
        self._stack, self._change, self._upside_down = stack, change, upside_down
        self.name, self.path, self.frame_shape, self.packed = stack.name, stack.path, stack.frame_shape, stack.packed
        self.dtype = stack.dtype if dtype is None else np.dtype(dtype)

    def read(self, index: int, rows: range) -> Pixels:
        if self._upside_down:
            rows = range(self.frame_shape[0] - rows.stop, self.frame_shape[0] - rows.start)
        return np.asarray(self._change(self._stack.read(index, rows), slice(rows.start, rows.stop)), self.dtype)


def flipped(frame: Frame, flips: Flips) -> Frame:
    if not any(flips):
        return frame
    return frame._replace(stack=_View(frame.stack, lambda pixels, _: flips.of(pixels), upside_down=flips.rows))


def as_unsigned(frames: Iterable[Frame]) -> list[Frame]:
    return [
        frame._replace(stack=_View(frame.stack, lambda pixels, _: pixels, frame.stack.dtype.str.replace("i", "u")))
        for frame in frames
    ]


def marked(darks: Sequence[Frame], bad: NDArray[np.bool_], dtype: str) -> list[Frame]:
    """The `bad` pixels have measured nothing. Darks that were never written stay zeros, so the engine knows them."""
    blank = [dark.is_blank() for dark in darks]
    are_unwritten = 0 < sum(blank) <= sum(bool(np.median(dark.read())) for dark in darks if any(blank))

    def mark(pixels: Pixels, rows: slice) -> Pixels:
        convert(pixels, out := np.empty(pixels.shape, dtype))
        out[bad[rows]] = np.nan if out.dtype.kind == "f" else np.iinfo(dtype).max
        return out

    return [
        dark if is_blank and are_unwritten else Frame(_View(dark.stack, mark, dtype), dark.number)
        for dark, is_blank in zip(darks, blank, strict=True)
    ]


def rescaled(frames: Sequence[Frame], gain: Pixels | float, shift: Pixels | float) -> list[Frame]:
    def change(pixels: Pixels, rows: slice) -> Pixels:
        times, plus = (np.broadcast_to(by, frames[0].stack.frame_shape)[rows] for by in (gain, shift))
        if pixels.dtype.kind == "f":
            return np.asarray(pixels * times + plus)
        limits = np.iinfo(pixels.dtype)  # The maximum marks a pixel that measured nothing.
        return np.where(pixels == limits.max, pixels, np.rint(pixels * times + plus).clip(limits.min, limits.max))

    return [frame if frame.is_blank() else frame._replace(stack=_View(frame.stack, change)) for frame in frames]


def _mean(darks: Sequence[Frame]) -> Pixels:
    """The engine has not screened them yet, and one may be lit or never written."""
    levels = np.array([np.median(dark.read()) for dark in darks] or [0])
    is_usual = np.abs(levels - (usual := np.median(levels))) <= abs(usual) / 2
    darks = list(itertools.compress(darks, is_usual)) or darks
    return np.asarray(sum(dark.read().astype(np.float64) / len(darks) for dark in darks))


def on_other_darks(flats: Sequence[Frame], own: Sequence[Frame], darks: Sequence[Frame]) -> list[Frame]:
    """The flats as they would be over `darks`, which the engine subtracts, in place of their `own`."""
    return rescaled(flats, 1.0, _mean(darks) - _mean(own))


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
    return rescaled(flats[:opening], early, dark * (1 - early)) + rescaled(flats[opening:], late, dark * (1 - late))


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
    own = sinograms[0].facts
    is_silent = own.mask is None and not (own.refusal or own.scaling or any(own.flips or ()))
    facts = Facts(unused=() if is_silent else ("The sinograms' recorded orientation, mask or offset is not used.",))
    return [Frame(stack, index, facts=facts) for index in range(stack.count)]
