"""The frames of an HDF5 dataset.

HDF5 answers with a fill value, and no error, for a chunk that was never written and for a virtual dataset whose source
is gone. So both are looked for here before any frame is read.
"""

import contextlib
import math
import posixpath
import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

import h5py
import numpy as np

from slicefarm.model.errors import Problem, invalid
from slicefarm.sources.files import hdf5
from slicefarm.sources.files.contents import Frame, Frames, reading
from slicefarm.sources.files.hdf5_gzip import GzipChunks
from slicefarm.sources.source import Pixels

MAX_STORED_FRAMES = 200_000
_SPREAD_FRAMES = 16
_AXIS_LABELS = [
    re.compile(r"theta\w*|\w*angles?|rot(ation)?|omega|phi|(frame|projection)s?"),
    re.compile(r"y|(detector|pixel)_?y|y_\w+|vertical|rows?|slices?"),
    re.compile(r"x|(detector|pixel)_?x|x_\w+|horizontal|col(umn)?s?"),
]


class DatasetStack:
    """(frame, row, column), a single frame, or sinograms: (row, frame, column)."""

    def __init__(self, dataset: h5py.Dataset, files: hdf5.Hdf5Files) -> None:
        if dataset.ndim not in (2, 3) or dataset.dtype.kind == "b":
            raise invalid(f"{dataset.name} has the shape {dataset.shape}, but must be counts, as (frame, row, column).")
        hdf5.require_whole(dataset)
        self._dataset, self.path = dataset, Path(dataset.file.filename)
        self._axes, self._files = _axes(dataset), files
        self.name, self.dtype = dataset.name, dataset.dtype
        self.count, rows, columns = self._in_order(dataset.shape)
        if self.count > MAX_STORED_FRAMES:
            raise invalid(f"{self.name} has {self.count} frames, and at most {MAX_STORED_FRAMES} can be looked at.")
        self.frame_shape = (rows, columns)
        layout = dataset.id.get_create_plist()
        filters = [layout.get_filter(index)[0] for index in range(layout.get_nfilters())]
        self._chunk = self._in_order(dataset.chunks) if dataset.chunks else (1, rows, columns)
        self.packed = bool(filters) or self._chunk[2] < columns or dataset.is_virtual
        self._is_filtered = bool(filters)
        self._gzip = GzipChunks.of(dataset, filters)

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
        if not is_alone and dataset.id.get_num_chunks() == per_frame * slabs:
            return [Frame(self, index) for index in range(self.count)]
        chunks, sizes = [0] * slabs, [0] * slabs

        def count(chunk: h5py.h5d.StoreInfo) -> None:
            slab = self._in_order(chunk.chunk_offset, 0)[0] // depth
            chunks[slab] += 1
            sizes[slab] += chunk.size * is_alone

        dataset.id.chunk_iter(count)
        return [
            Frame(self, index, sizes[index // depth]) if chunks[index // depth] == per_frame else None
            for index in range(self.count)
        ]

    def _in_order(self, sides: Sequence[int], single: int = 1) -> tuple[int, ...]:
        return tuple(sides[axis] for axis in self._axes) if len(sides) == 3 else (single, *sides)

    def _select(self, frames: range, rows: range) -> Pixels:
        wanted = (frames, rows, range(self.frame_shape[1]))
        single = len(self._axes) == 2
        box = wanted[1:] if single else [wanted[self._axes.index(axis)] for axis in range(3)]
        pixels = self._gzip.read(box, self._files.unpackers) if self._gzip else None
        if pixels is None:
            pixels = np.asarray(self._dataset[tuple(slice(side.start, side.stop) for side in box)])
        return pixels[None] if single else pixels.transpose(self._axes)


def read_together(frames: Sequence[Frame], rows: range) -> Pixels | None:
    """In one call, if they follow each other in one plain dataset. A call costs as much as copying 100 kB."""
    stack, first = frames[0][:2] if frames else (None, 0)
    if not isinstance(stack, DatasetStack) or stack.packed:
        return None
    if any(frame.stack is not stack or frame.number != number for number, frame in enumerate(frames, first)):
        return None
    with reading(stack.path, *hdf5.FAILURES):
        return np.ascontiguousarray(stack._select(range(first, first + len(frames)), rows))


def frames_of(
    dataset: h5py.Dataset, files: hdf5.Hdf5Files, wanted: Sequence[int] | None = None, nesting: int = 0
) -> Frames:
    """The `wanted` frames, or all. One beyond the dataset's end counts as never written."""
    hdf5.require_end(dataset)
    if not dataset.size:
        return [None] * len(wanted or ())
    stack = DatasetStack(dataset, files)
    wanted = range(stack.count) if wanted is None else wanted
    if dataset.is_virtual:
        return _virtual_frames(dataset, stack, files, wanted, nesting)
    frames = stack.frames()
    return stack.without_fills([frames[index] if index < stack.count else None for index in wanted])


def _virtual_frames(
    dataset: h5py.Dataset, stack: DatasetStack, files: hdf5.Hdf5Files, wanted: Sequence[int], nesting: int
) -> Frames:
    """A frame that is one whole frame of a source is read from there. One that is pieced together is left to HDF5."""
    if nesting > hdf5.MAX_NESTING:
        raise invalid(f"{dataset.name} is a virtual dataset whose sources lead round in a circle.")
    needed, frames = set(wanted), dict[int, Frame | None]()
    parts = defaultdict[tuple[tuple[int, ...], ...], set[int]](set)  # By rows and columns, so a retake counts once.
    for file_name, name, places, space, source_space in _mappings(dataset):
        if needed.isdisjoint(places):
            continue
        if (path := hdf5.source_file(file_name, dataset)) is None:
            raise invalid(f"{dataset.name} takes frames from {file_name}, which is missing. Put that file back.")
        source = hdf5.require(files.open(path), name)
        hdf5.require_whole(source)
        sides = (tuple(hdf5.selected(space, dataset.shape[axis], axis)) for axis in _axes(dataset)[-2:])
        parts[tuple(sides)].update(needed.intersection(places))
        numbers = hdf5.selected(source_space, source.shape[0]) if source.ndim == 3 else [0]
        if _axes(dataset) != (0, 1, 2) or source.ndim not in (2, 3) or len(numbers) > len(places):
            pairs, whole = [(place, Frame(stack, place)) for place in places], False
        else:
            used = [(place, number) for place, number in zip(places, numbers, strict=False) if place in needed]
            found = frames_of(source, files, [number for _, number in used], nesting + 1)
            frames.update(dict.fromkeys(places[len(numbers) :]))
            frames.update({place: None for (place, _), frame in zip(used, found, strict=True) if frame is None})
            pairs = [(place, frame) for (place, _), frame in zip(used, found, strict=True) if frame]
            whole = source.shape[-2:] == stack.frame_shape and _has_whole_frames(space, stack.frame_shape)
        for place, frame in pairs:
            if whole and not frames.get(place):
                frames[place] = frame
            elif frames.get(place, frame):  # Where mappings overlap, HDF5 knows which one counts.
                frames[place] = Frame(stack, place)
    mapped = Counter[int]()
    for part, filled in parts.items():
        mapped.update(dict.fromkeys(filled, math.prod(map(len, part))))
    pixels = min(max(mapped.values(), default=0), math.prod(stack.frame_shape))  # Gaps between modules stay unmapped.
    return [frames.get(index) if mapped[index] >= pixels else None for index in wanted]


def _mappings(dataset: h5py.Dataset) -> Iterator[tuple[str, str, list[int], h5py.h5s.SpaceID, h5py.h5s.SpaceID]]:
    """Each source's file and dataset, the frames that it fills, and the selections here and there."""
    frame_axis = _axes(dataset)[0]
    for space, file_name, name, source_space in dataset.virtual_sources():
        places = hdf5.selected(space, dataset.shape[frame_axis], frame_axis) if dataset.ndim == 3 else [0]
        for source in hdf5.sources_of(space, file_name, name, places, frame_axis):
            yield *source, space, source_space


def _has_whole_frames(space: h5py.h5s.SpaceID, shape: tuple[int, int]) -> bool:
    return all(len(hdf5.selected(space, side, axis)) == side for axis, side in enumerate(shape, 1))


def _axes(dataset: h5py.Dataset) -> tuple[int, ...]:
    """Where the frame, the row and the column are, by the labels of DXchange, of HDF5 itself, of CIL or of NXdata."""
    if dataset.ndim != 3:
        return tuple(range(dataset.ndim))
    attributes = dataset.attrs
    own = attributes.get("axes"), attributes.get("DIMENSION_LABELS"), [attributes.get(f"dim{k}") for k in range(3)]
    group = hdf5.get(dataset.file, posixpath.dirname(dataset.name))
    for labels in (*own, None if group is None else group.attrs.get("axes")):
        names = re.split("[:,]", ":".join(map(hdf5.text, np.ravel(np.asarray(labels, object)))).lower())
        frame, row, column = (
            [k for k, name in enumerate(names) if axis.fullmatch(name.strip())] for axis in _AXIS_LABELS
        )
        if len(names) == 3 and len(frame) == 1:
            # NeXus calls the last two axes x and y, although its files store rows first.
            if len(row) == len(column) == 1 and any(labels is some for some in own):
                return frame[0], row[0], column[0]
            return frame[0], *(axis for axis in range(3) if axis != frame[0])
    return 0, 1, 2
