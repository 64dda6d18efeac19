"""HDF5 datasets with one value for each frame, such as angles and keys."""

import contextlib
import functools
from collections.abc import Sequence
from datetime import UTC, datetime

import h5py
import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.sources.files import hdf5
from slicefarm.sources.files.contents import AngleList
from slicefarm.sources.files.hdf5_axes import Axes
from slicefarm.sources.files.hdf5_ends import missing_end, spare_places
from slicefarm.sources.files.hdf5_virtual import MAX_NESTING, Taken, resolve


def values(dataset: h5py.Dataset, frames: h5py.HLObject | None = None, before_a_log: float = np.nan) -> np.ndarray:
    """It may be a table, if the `frames` lie along the same axes. Its rows are then joined, as time steps are."""
    return _at_each_frame(_read(dataset, set(), frames)[0], dataset, frames, before_a_log)


def floats(dataset: h5py.Dataset) -> np.ndarray:
    return angle_list(dataset).values


def angle_list(dataset: h5py.Dataset, frames: h5py.HLObject | None = None) -> AngleList:
    """With NaN wherever the file shows that nothing was written. HDF5 would answer with its fill value."""
    frames = hdf5.get(dataset.parent, "data") if frames is None else frames
    found, written = _read(dataset, fills := set[float](), frames)
    angles = _at_each_frame(np.where(written, found.astype(np.float64), np.nan), dataset, frames, np.nan)
    axes = dataset.shape if _is_table(dataset) else ()
    return AngleList(angles, hdf5.units(dataset), dataset.name, fills=frozenset(fills), axes=axes)


def _at_each_frame(found: np.ndarray, dataset: h5py.Dataset, frames: h5py.HLObject | None, before: float) -> np.ndarray:
    """A log may have only the changes, so each value holds until the next. Frames may have been taken `before` all."""
    if not isinstance(frames, h5py.Dataset) or not (hdf5.is_log(dataset.parent) and hdf5.is_log(frames.parent)):
        return found
    if len(found) == len(frames):
        return found
    changes, taken = _times_ns(dataset.parent)[: len(found)], _times_ns(frames.parent)[: len(frames)]
    order = np.argsort(changes, kind="stable")
    return np.asarray(np.r_[before, found[order]][np.searchsorted(changes[order], taken, side="right")])


def _times_ns(log: h5py.Group) -> np.ndarray:
    """They count from the log's own start. A float64 could not tell nanoseconds apart so long after 1970."""
    times = hdf5.require(log, "time")
    start, unit_s = hdf5.text(times.attrs.get("start", times.attrs.get("offset"))), hdf5.in_seconds(times)
    with contextlib.suppress(ValueError):
        began = datetime.fromisoformat(start or "1970-01-01")
        start_us = round(began.replace(tzinfo=began.tzinfo or UTC).timestamp() * 1e6)
        return np.asarray(values(times).astype(np.longdouble) * round(unit_s * 1e9) + 1000 * start_us)
    raise invalid(f"{times.name} has no known unit or start. Name the frames with --flats and --darks, as FIRST:STOP.")


def _is_table(dataset: h5py.Dataset) -> bool:
    return sum(side > 1 for side in dataset.shape) > 1


def _read(dataset: h5py.Dataset, fills: set[float], frames: h5py.HLObject | None) -> tuple[np.ndarray, np.ndarray]:
    axes = (getattr(frames, "shape", None) or ())[:-2]
    if dataset.size > hdf5.MAX_LIST or (_is_table(dataset) and dataset.shape != axes):
        raise invalid(f"{dataset.name} has the shape {dataset.shape}, but must be a list with one value a frame.")
    hdf5.require_whole(dataset)
    if _is_table(dataset):
        fills.add(float(dataset.fillvalue) if hdf5.is_numbers(dataset) else 0)
        return np.ravel(dataset[()]), np.ones(dataset.size, bool)
    written, count = _written(dataset, fills), dataset.size - spare_places(dataset)
    return np.ravel(dataset[:count] if dataset.ndim == 1 else dataset[()])[:count], written[:count]


def _written(dataset: h5py.Dataset, fills: set[float], nesting: int = 0) -> np.ndarray:
    """For each value. `fills` gains the fill values of the list and of its sources."""
    fills.add(float(dataset.fillvalue) if hdf5.is_numbers(dataset) and hdf5.has_own_fill(dataset) else 0)
    if not dataset.shape or not (dataset.chunks or dataset.is_virtual):
        return np.full(dataset.size, bool(dataset.external or dataset.id.get_storage_size()))
    axis, written = int(np.argmax(dataset.shape)), np.zeros(dataset.size, bool)
    if dataset.chunks:
        dataset.id.chunk_iter(lambda chunk: written[chunk.chunk_offset[axis] :][: dataset.chunks[axis]].fill(True))
        return written
    of_source = functools.cache(lambda source: _written(source, fills, nesting + 1))

    def look_up(taken: Taken) -> Sequence[bool]:
        source = taken.source
        if nesting > MAX_NESTING or source.size > min(hdf5.MAX_LIST, max(source.shape, default=1)):  # It is no list.
            return [True] * len(taken.numbers)
        theirs = of_source(source)
        return [bool(theirs[number]) for number in taken.numbers]

    axes = Axes(axis, (), tuple((other, 0) for other in range(dataset.ndim) if other != axis))
    # The files close with their last use. `close` would visit every selection.
    open_file = functools.lru_cache(16)(functools.partial(hdf5.open_like, dataset))
    written[:] = list(map(bool, resolve(dataset, axes, range(dataset.size), open_file, look_up, lambda place: True)))
    if problem := missing_end(dataset):
        raise problem
    return written
