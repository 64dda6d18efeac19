"""Which frames, or values of a list, a virtual dataset really has.

It is made of *pieces*. Each maps a part of a source dataset onto a *region* of some frames, such as one module of a
detector. Where pieces overlap, the later one counts. HDF5 fills in whatever is missing with no error, so `resolve`
lays the pieces over each other as HDF5 does, and sees what is left unwritten.
"""

import functools
import os
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

import h5py
import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.model.paths import is_file
from slicefarm.sources.files import hdf5
from slicefarm.sources.files.hdf5_axes import Axes

MAX_NESTING = 8

T = TypeVar("T")
_Region = tuple[Sequence[int], ...]
"""The indexes along each side of a frame. A list's values have no sides."""


class Taken(NamedTuple):
    """The frames that a piece takes from its source."""

    source: h5py.Dataset
    axes: Axes
    numbers: list[int]


def resolve(
    dataset: h5py.Dataset,
    axes: Axes,
    wanted: Sequence[int],
    open_file: Callable[[Path], h5py.File],
    look_up: Callable[[Taken], Sequence[T | None]],
    pieced: Callable[[int], T],
) -> list[T | None]:
    """Each wanted frame: as `look_up` finds it if it is a source's whole frame, or `pieced`, or None if unwritten."""
    shape, needed = tuple(dataset.shape[axis] for axis in axes.sides), set(wanted)
    layers = defaultdict[int, list[tuple[_Region, T | None]]](list)
    for space, file_name, name, source_space in dataset.virtual_sources():
        if any(index not in selected(space, dataset.shape[axis], axis) for axis, index in axes.fixed):
            continue
        region = tuple(selected(space, dataset.shape[axis], axis) for axis in axes.sides)
        for *names, places in _sources(space, file_name, name, dataset, axes):
            if needed.isdisjoint(places):
                continue
            source = _open_source(dataset, names[0], names[1], open_file)
            found = dict[int, T | None].fromkeys(needed.intersection(places))
            if theirs := _axes_in(source, source_space, dataset, space, axes, len(places)):
                numbers = (
                    [0] if theirs.frame is None else selected(source_space, source.shape[theirs.frame], theirs.frame)
                )
                used = {place: number for place, number in zip(places, numbers, strict=False) if place in needed}
                is_whole = tuple(source.shape[axis] for axis in theirs.sides) == shape == tuple(map(len, region))
                for place, frame in zip(used, look_up(Taken(source, theirs, list(used.values()))), strict=True):
                    found[place] = frame if is_whole or not frame else pieced(place)
            else:  # It is reshaped, so only what HDF5 reads can show.
                found = {place: pieced(place) for place in found}
            for place, frame in found.items():
                layers[place].append((region, frame))
    modules = _modules({region for some in layers.values() for region, _ in some})
    is_filled = functools.cache(functools.partial(_is_filled, shape, modules))

    def frame_at(place: int) -> T | None:
        if not (some := layers[place]) or tuple(map(len, some[-1][0])) == shape:
            return some[-1][1] if some else None
        return pieced(place) if is_filled(tuple((region, bool(frame)) for region, frame in some)) else None

    return list(map(frame_at, wanted))


def _modules(regions: Collection[_Region]) -> list[_Region]:
    """Those that every frame needs. One that smaller ones span is not, since it only adds the gaps between them."""

    def is_spanned(region: _Region) -> bool:
        sides = [set(side) for side in region]
        inside = [other for other in regions if other != region and all(map(set.issuperset, sides, other))]
        ends = [{end for other in inside for end in (other[k][0], other[k][-1])} for k in range(len(region))]
        return bool(inside) and all({side[0], side[-1]} <= some for side, some in zip(region, ends, strict=True))

    return [region for region in regions if not is_spanned(region)]


def _is_filled(shape: tuple[int, ...], modules: list[_Region], layers: tuple[tuple[_Region, bool], ...]) -> bool:
    lacking = np.zeros(shape, bool)
    for region, is_written in (*((module, False) for module in modules), *layers):
        lacking[np.ix_(*region)] = not is_written
    return not lacking.any()


def _axes_in(
    source: h5py.Dataset,
    theirs: h5py.h5s.SpaceID,
    dataset: h5py.Dataset,
    ours: h5py.h5s.SpaceID,
    axes: Axes,
    count: int,
) -> Axes | None:
    """How the source lays out the `count` frames that a piece takes, or None if the piece reshapes them."""
    there, here = (
        [selected(space, side, axis) for axis, side in enumerate(one.shape)]
        for one, space in ((source, theirs), (dataset, ours))
    )
    if source.ndim == dataset.ndim:
        if any(len(there[axis]) != len(here[axis]) for axis, _ in axes.fixed):
            return None
        found = axes._replace(fixed=tuple((axis, there[axis][here[axis].index(at)]) for axis, at in axes.fixed))
    else:
        leading = sorted(range(source.ndim - len(axes.sides)), key=lambda axis: len(there[axis]) == 1)
        if source.ndim < len(axes.sides) or any(len(there[axis]) != 1 for axis in leading[1:]):
            return None
        sides = tuple(len(leading) + sorted(axes.sides).index(axis) for axis in axes.sides)
        found = Axes(next(iter(leading), None), sides, tuple((axis, there[axis][0]) for axis in leading[1:]))
    fits = all(len(there[one]) == len(here[other]) for one, other in zip(found.sides, axes.sides, strict=True))
    return found if fits and (found.frame is None or len(there[found.frame]) <= count or _grows(ours)) else None


def _grows(space: h5py.h5s.SpaceID) -> bool:
    return any(h5py.h5s.UNLIMITED in pair for pair in counts_and_blocks(space))


def counts_and_blocks(space: h5py.h5s.SpaceID) -> list[tuple[int, int]]:
    """Along each axis, if the selection is regular."""
    is_regular = space.get_select_type() == h5py.h5s.SEL_HYPERSLABS and space.is_regular_hyperslab()
    return list(zip(*space.get_regular_hyperslab()[2:], strict=True)) if is_regular else []


def selected(space: h5py.h5s.SpaceID, length: int, axis: int = 0) -> Sequence[int]:
    """The indexes along one axis that a selection takes, of the first `length`."""
    if space.get_select_type() != h5py.h5s.SEL_HYPERSLABS:
        return range(length)
    if space.is_regular_hyperslab():
        start, stride, count, block = (part[axis] for part in space.get_regular_hyperslab())
        if count == 1 or stride == block:
            return range(start, min(start + count * block, length))
        blocks = [(first, first + block) for first in range(start, length, stride)[: min(count, length)]]
    else:
        blocks = [(int(first[axis]), int(last[axis]) + 1) for first, last in space.get_select_hyper_blocklist()]
    return tuple(sorted({index for first, stop in blocks for index in range(first, min(stop, length))}))


def _sources(
    space: h5py.h5s.SpaceID, file_name: str, name: str, dataset: h5py.Dataset, axes: Axes
) -> Iterator[tuple[str, str, Sequence[int]]]:
    """The file, the dataset and the places of a mapping's source, or of each in a series that is numbered by `%b`."""
    places = [0] if axes.frame is None else selected(space, dataset.shape[axes.frame], axes.frame)
    block = counts_and_blocks(space)[axes.frame or 0][1] if "%b" in file_name + name else len(places) or 1
    for number, start in enumerate(range(0, len(places), block)):
        yield numbered(file_name, number), numbered(name, number), places[start : start + block]


def numbered(name: str, number: int) -> str:
    return name.replace("%b", str(number)).replace("%%", "%")


def _open_source(
    dataset: h5py.Dataset, file_name: str, name: str, open_file: Callable[[Path], h5py.File]
) -> h5py.Dataset:
    if (path := source_file(file_name, dataset)) is None:
        what = "frames" if dataset.ndim > 1 else "values"
        raise invalid(f"{dataset.name} takes {what} from {file_name}, which is missing. Put that file back.")
    hdf5.require_whole(source := hdf5.require(open_file(path), name))
    return source


def source_file(name: str, dataset: h5py.Dataset) -> Path | None:
    """Looks for a source of a virtual dataset where HDF5 does, unless that leads astray."""
    here, path = Path(dataset.file.filename), Path(name)
    if name == ".":
        return here
    relative = Path(path.name) if path.is_absolute() else path
    found = next(filter(is_file, places_to_look(path, here)), None)
    is_tried_after = (
        here.is_symlink() and found == here.resolve().parent / relative != (here.parent / relative).resolve()
    )
    if found and is_tried_after and is_file(relative) and not relative.samefile(found):
        raise invalid(
            f"{dataset.name} needs {found}, but HDF5 would take the working directory's. Give {here.resolve()}."
        )
    return found


def places_to_look(path: Path, here: Path) -> list[Path]:
    prefixes = os.environ.get("HDF5_VDS_PREFIX", "").replace("${ORIGIN}", str(here.parent)).split(os.pathsep)
    folders: list[str | Path] = [*filter(None, prefixes), here.parent, here.resolve().parent]
    places = [path] if path.is_absolute() else []
    relative = Path(path.name) if path.is_absolute() else path
    return places + [Path(folder, relative) for folder in folders] + [relative] * (not hdf5.is_astray(relative, here))
