"""Which axes of an HDF5 dataset are its frames, its rows and its columns."""

import posixpath
import re
from typing import NamedTuple

import h5py
import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.sources.files import hdf5
from slicefarm.sources.files.contents import MAX_STORED_FRAMES
from slicefarm.sources.files.further_axes import Selection

_LABELS = [
    re.compile(r"theta\w*|\w*angles?|rot(ation)?|omega|phi|(frame|projection)s?"),
    re.compile(r"y|(detector|pixel)_?y|y_\w+|vertical|rows?|slices?"),
    re.compile(r"x|(detector|pixel)_?x|x_\w+|horizontal|col(umn)?s?"),
]


class Axes(NamedTuple):
    frame: int | None
    """None if the dataset is a single frame."""
    sides: tuple[int, ...] = ()
    """Those of the rows and of the columns."""
    fixed: tuple[tuple[int, int], ...] = ()
    """Each further axis, with the index that is read on it."""


def axes_of(dataset: h5py.Dataset, selection: Selection) -> Axes:
    if dataset.ndim < 2 or dataset.dtype.kind == "b":
        raise invalid(f"{dataset.name} has the shape {dataset.shape}, but must be counts, as (frame, row, column).")
    sides = _sides_of(dataset)
    leading = [axis for axis in range(dataset.ndim) if axis not in sides]
    if dataset.ndim == 3:
        return Axes(leading[0], sides)
    sizes = {f"axis{axis}": dataset.shape[axis] for axis in leading}
    last = tuple(slice(None) if axis in sides else -1 for axis in range(dataset.ndim))
    chosen = selection.of(dataset.name, sizes, is_written=lambda: bool((dataset[last] != dataset.fillvalue).any()))
    fixed = {axis: chosen[name] for axis in leading if (name := f"axis{axis}") in chosen and dataset.shape[axis]}
    free = (axis for axis in leading if axis not in fixed)
    return Axes(next(free, None), sides, tuple(fixed.items()))


def time_steps_of(dataset: h5py.Dataset, selection: Selection) -> list[Axes]:
    """Those of each, if they are to be joined for a series."""
    if dataset.ndim != 4:
        return []
    sides = _sides_of(dataset)
    outer, inner = (axis for axis in range(4) if axis not in sides)
    if not selection.are_time_steps({f"axis{axis}": dataset.shape[axis] for axis in (outer, inner)}):
        return []
    if dataset.shape[outer] * dataset.shape[inner] > MAX_STORED_FRAMES:
        advice = f"Choose a time with --select axis{outer}=N."
        raise invalid(f"{dataset.name} has over {MAX_STORED_FRAMES} frames. {advice}")
    return [Axes(inner, sides, ((outer, time),)) for time in range(dataset.shape[outer])]


def _sides_of(dataset: h5py.Dataset) -> tuple[int, ...]:
    """Where the row and the column are, by the labels of DXchange, of HDF5 itself, of CIL or of NXdata."""
    attributes, axes = dataset.attrs, range(dataset.ndim)
    own = attributes.get("axes"), attributes.get("DIMENSION_LABELS"), [attributes.get(f"dim{k}") for k in axes]
    group = hdf5.get(dataset.file, posixpath.dirname(dataset.name))
    for labels in (*own, None if group is None else group.attrs.get("axes")):
        names = re.split("[:,]", ":".join(map(hdf5.text, np.ravel(np.asarray(labels, object)))).lower())
        frame, row, column = ([k for k, name in enumerate(names) if axis.fullmatch(name.strip())] for axis in _LABELS)
        if len(names) == len(axes) > 2 and len(frame) == 1:
            # NeXus calls the last two axes x and y, although its files store rows first.
            may_be_motors = len(axes) > 3 and any(re.match("[xy]_(?!pixel)", name.strip()) for name in names)
            if len(row) == len(column) == 1 and not may_be_motors:
                return (*row, *column) if any(labels is some for some in own) else tuple(sorted(row + column))
            return tuple(axis for axis in axes if axis != frame[0])[-2:]
    return tuple(axes[-2:])
