"""The frames of an HDF5 dataset.

HDF5 answers with a fill value, and no error, for a chunk that was never written and for a virtual dataset whose source
is gone. So both are looked for here before any frame is read.
"""

import contextlib
import math
import posixpath
from collections.abc import Sequence
from pathlib import Path

import h5py
import numpy as np

from slicefarm.model.errors import Problem, invalid
from slicefarm.sources.files import hdf5
from slicefarm.sources.files.contents import MAX_STORED_FRAMES, Frame, Frames, reading
from slicefarm.sources.files.hdf5_axes import Axes, axes_of, time_steps_of
from slicefarm.sources.files.hdf5_ends import missing_end, spare_places
from slicefarm.sources.files.hdf5_facts import with_facts
from slicefarm.sources.files.hdf5_gzip import GzipChunks
from slicefarm.sources.files.hdf5_plain import PlainFrames
from slicefarm.sources.files.hdf5_virtual import MAX_NESTING, Taken, resolve
from slicefarm.sources.source import Pixels

_SPREAD_FRAMES = 16


class DatasetStack:
    """Its axes may come in any order. The `axes` of a virtual dataset's source follow from how that is mapped."""

    def __init__(self, dataset: h5py.Dataset, files: hdf5.Hdf5Files, axes: Axes | None = None) -> None:
        hdf5.require_whole(dataset)
        self._dataset, self.path = dataset, Path(dataset.file.filename)
        self.axes, self._files = axes or axes_of(dataset, files.selection), files
        self.name, self.dtype = dataset.name, dataset.dtype
        self.count, rows, columns = self._in_order(dataset.shape)
        if self.count > MAX_STORED_FRAMES:
            raise invalid(f"{self.name} has {self.count} frames, and at most {MAX_STORED_FRAMES} can be looked at.")
        self.frame_shape = (rows, columns)
        layout = dataset.id.get_create_plist()
        filters = [layout.get_filter(index)[0] for index in range(layout.get_nfilters())]
        self._chunk = self._in_order(dataset.chunks) if dataset.chunks else (1, rows, columns)
        self.packed = bool(filters) or self._chunk[2] < columns or dataset.is_virtual
        self._is_filtered, self.is_virtual = bool(filters), dataset.is_virtual
        self._gzip, self._plain = GzipChunks.of(dataset, filters), PlainFrames.of(dataset, filters)

    def read(self, index: int, rows: range) -> Pixels:
        with reading(self.path, *hdf5.FAILURES):
            if self.packed and (depth := self._chunk[0]) > 1:
                sharing, row_bytes = (
                    range(self.count)[index - index % depth :][:depth],
                    self.frame_shape[1] * self.dtype.itemsize,
                )
                return self._files.from_slab(self._select, sharing, index, rows, row_bytes)
            frame: Pixels = self._select(range(index, index + 1), rows)[0]
            return frame

    def without_fills(self, frames: Frames) -> Frames:
        """Storage that is shared with written frames shows nothing, but a fill value other than 0 does."""
        layout = self._dataset.id.get_create_plist()
        is_early = layout.get_alloc_time() == h5py.h5d.ALLOC_TIME_EARLY  # Then every chunk has storage from the start.
        if not hdf5.has_own_fill(self._dataset) or (self._dataset.chunks and self._chunk[0] == 1 and not is_early):
            return frames
        sizes = [frame.packed_bytes for frame in frames if frame] or [0]
        small = max(1024, max(sizes) // 4, min(sizes))  # A constant shrinks to almost nothing.
        written = [None if one and one.packed_bytes <= small and self._is_fill(one) else one for one in frames]
        spread = (Frame(self, index) for index in range(0, self.count, math.ceil(self.count / _SPREAD_FRAMES)))
        return written if any(written) or not all(map(self._is_fill, spread)) else frames  # A constant may be meant so.

    def _is_fill(self, frame: Frame) -> bool:
        parts, fill = (frame.read(rows) for rows in (range(1), None)), self._dataset.fillvalue
        with contextlib.suppress(Problem):  # Damage is reported if those rows are needed.
            return all(np.array_equal(part, np.full_like(part, fill), equal_nan=True) for part in parts)
        return False

    def frames(self) -> Frames:
        """A frame is there if the file has storage for all of it."""
        dataset = self._dataset
        if not dataset.chunks:
            is_written = dataset.external or dataset.id.get_storage_size()
            return [Frame(self, index) if is_written else None for index in range(self.count)]
        depth, *sides = self._chunk
        per_frame = math.prod(math.ceil(whole / side) for whole, side in zip(self.frame_shape, sides, strict=True))
        slabs = math.ceil(self.count / depth)
        is_alone = self._is_filtered and depth == 1
        if not is_alone and dataset.id.get_num_chunks() == per_frame * slabs and not self.axes.fixed:
            return [Frame(self, index) for index in range(self.count)]
        chunks, sizes = [0] * slabs, [0] * slabs

        def count(chunk: h5py.h5d.StoreInfo) -> None:
            if any(not 0 <= at - chunk.chunk_offset[axis] < dataset.chunks[axis] for axis, at in self.axes.fixed):
                return
            slab = self._in_order(chunk.chunk_offset, 0)[0] // depth
            if slab < slabs:  # A writer may have gone on since the shape was read.
                chunks[slab] += 1
                sizes[slab] += chunk.size * is_alone

        if (time := dict(self.axes.fixed).get(0)) is None:
            dataset.id.chunk_iter(count)
        else:
            list(map(count, self._files.chunks_by_first_axis(dataset)[time - time % dataset.chunks[0]]))
        return [
            Frame(self, index, sizes[index // depth]) if chunks[index // depth] == per_frame else None
            for index in range(self.count)
        ]

    def _in_order(self, sides: Sequence[int], single: int = 1) -> tuple[int, ...]:
        return single if self.axes.frame is None else sides[self.axes.frame], *(sides[axis] for axis in self.axes.sides)

    def _select(self, frames: range, rows: range) -> Pixels:
        wanted = {axis: range(at, at + 1) for axis, at in self.axes.fixed}
        wanted |= {} if self.axes.frame is None else {self.axes.frame: frames}
        wanted |= zip(self.axes.sides, (rows, range(self.frame_shape[1])), strict=True)
        box = [wanted[axis] for axis in sorted(wanted)]
        pixels = self._gzip.read(box, self._files.unpackers) if self._gzip else None
        pixels = self._plain.read(box) if self._plain else pixels
        if pixels is None:
            pixels = np.asarray(self._dataset[tuple(slice(side.start, side.stop) for side in box)])
        return pixels.transpose(list(wanted)).reshape(len(frames), len(rows), self.frame_shape[1])


def read_together(frames: Sequence[Frame], rows: range) -> Pixels | None:
    """In one call, if they follow each other in one plain dataset. A call costs as much as copying 100 kB."""
    stack, first = frames[0][:2] if frames else (None, 0)
    if not isinstance(stack, DatasetStack) or stack.packed:
        return None
    if any(frame.stack is not stack or frame.number != number for number, frame in enumerate(frames, first)):
        return None
    with reading(stack.path, *hdf5.FAILURES):
        return np.ascontiguousarray(stack._select(range(first, first + len(frames)), rows))


def count_frames(dataset: h5py.Dataset, files: hdf5.Hdf5Files) -> int:
    is_joined = time_steps_of(dataset, files.selection)
    return len(_frames_of(dataset, files)) if is_joined else DatasetStack(dataset, files).count


def frames_at(group: h5py.Group, name: str, files: hdf5.Hdf5Files, wanted: Sequence[int] | None = None) -> Frames:
    """If the name is a link to another file, both files may record something about the frames."""
    frames = frames_of(dataset := hdf5.require(group, name), files, wanted)
    if dataset.file == group.file or not any(frames):
        return frames
    places, path = range(len(frames)) if wanted is None else wanted, posixpath.join(group.name, name)
    return with_facts(frames, places, count_frames(dataset, files), group.file, path, files)


def frames_of(
    dataset: h5py.Dataset,
    files: hdf5.Hdf5Files,
    wanted: Sequence[int] | None = None,
    axes: Axes | None = None,
    nesting: int = 0,
) -> Frames:
    """The `wanted` frames, or all. One beyond the dataset's end counts as never written."""
    frames = _frames_of(dataset, files, wanted, axes, nesting)
    if not any(frames):
        return frames
    count = DatasetStack(dataset, files, axes).count if axes else count_frames(dataset, files)
    places = range(len(frames)) if wanted is None else wanted
    # Behind a soft link to another file, a dataset has the link's name.
    own = dataset if hdf5.get(dataset.file, dataset.name) == dataset else dataset.file[dataset.ref]
    return with_facts(frames, places, count, dataset.file, own.name, files)


def _frames_of(
    dataset: h5py.Dataset,
    files: hdf5.Hdf5Files,
    wanted: Sequence[int] | None = None,
    axes: Axes | None = None,
    nesting: int = 0,
) -> Frames:
    missing_end(dataset)
    if not dataset.size:
        return [None] * len(wanted or ())
    if not axes and (steps := time_steps_of(dataset, files.selection)):
        every = [frame for step in steps for frame in _frames_of(dataset, files, None, step)]
        return every if wanted is None else [every[index] if index < len(every) else None for index in wanted]
    stack = DatasetStack(dataset, files, axes)
    wanted = range(stack.count) if wanted is None else wanted
    if not dataset.is_virtual:
        frames = stack.frames()
        if files.writer == "dead" and dataset.file.swmr_mode:
            frames = _without_the_last(frames)
        return stack.without_fills([frames[index] if index < stack.count else None for index in wanted])
    if nesting > MAX_NESTING:
        raise invalid(f"{dataset.name} is a virtual dataset whose sources lead round in a circle.")

    def look_up(taken: Taken) -> Frames:
        return frames_of(taken.source, files, taken.numbers, taken.axes, nesting + 1)

    return resolve(dataset, stack.axes, wanted, files.open, look_up, lambda place: Frame(stack, place))


def _without_the_last(frames: Frames) -> Frames:
    """The writer may have died in the middle of the last frame that it began. An only frame stays."""
    last = next((frame.number for frame in reversed(frames) if frame and not frame.is_blank()), 0)
    return [*frames[:last], *[None] * (len(frames) - last)] if last else frames


def without_spare_places(group: h5py.Group, name: str, files: hdf5.Hdf5Files) -> Frames:
    """For frames whose number no plan gives, as with flats."""
    frames = frames_at(group, name, files)
    return frames[: len(frames) - spare_places(hdf5.require(group, name))]
