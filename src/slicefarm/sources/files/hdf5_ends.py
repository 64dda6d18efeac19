"""Where a virtual dataset that can grow really ends. HDF5 simply ends it where a source is missing, with no error."""

import contextlib
import math
import posixpath
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import h5py

from slicefarm.model.errors import Problem, invalid
from slicefarm.sources.files import hdf5
from slicefarm.sources.files.contents import reading
from slicefarm.sources.files.hdf5_virtual import (
    MAX_NESTING,
    counts_and_blocks,
    numbered,
    places_to_look,
    selected,
    source_file,
)


class _Growth(NamedTuple):
    """A mapping without an end. HDF5 gives its virtual dataset the length of the sources that it finds."""

    dataset: h5py.Dataset
    file_name: str
    name: str
    places: Sequence[int]
    block: int
    """How many places each source fills, if they are a series that is numbered by `%b`. Otherwise 0."""

    def names(self, number: int) -> list[str]:
        return [numbered(part, number) for part in (self.file_name, self.name)]

    def source(self, number: int) -> h5py.Dataset | None:
        file_name, name = self.names(number)
        if (path := source_file(file_name, self.dataset)) is None:
            return None
        with reading(path):
            return hdf5.find(hdf5.open_like(self.dataset, path), name)

    def missing(self, number: int) -> Problem:
        file_name, name = self.names(number)
        return invalid(f"{self.dataset.name} is made of {name} in {file_name}, which is missing. Put that file back.")

    def has_source_after(self, number: int) -> bool:
        entries, is_of_files = list[str](), "%b" in self.file_name
        if is_of_files:
            for place in places_to_look(Path(self.file_name), Path(self.dataset.file.filename)):
                folder = Path(posixpath.dirname(str(place).partition("%b")[0]))
                with contextlib.suppress(OSError):
                    entries += [entry.name for entry in folder.iterdir()]
        elif path := source_file(self.names(0)[0], self.dataset):
            group = hdf5.get(hdf5.open_like(self.dataset, path), posixpath.dirname(self.name.partition("%b")[0]) or "/")
            entries += group if isinstance(group, h5py.Group) else ()
        part = next(part for part in (self.file_name if is_of_files else self.name).split("/") if "%b" in part)
        pattern = re.compile(re.escape(part.replace("%%", "%")).replace("%b", "([0-9]+)"))
        for later in {int(match[1]) for match in map(pattern.fullmatch, entries) if match}:
            with contextlib.suppress(Problem):  # A stray of such a name may be anything.
                if number < later < hdf5.MAX_LIST and self.source(later) is not None:
                    return True
        return False


def _growths(dataset: h5py.Dataset) -> Iterator[tuple[_Growth, int]]:
    """Each with the axis along which it grows."""
    if not dataset.is_virtual or dataset.maxshape == dataset.shape:
        return
    for space, file_name, name, _ in dataset.virtual_sources():
        for axis, (count, block) in enumerate(counts_and_blocks(space)):
            if h5py.h5s.UNLIMITED in (count, block) and dataset.shape[axis] <= hdf5.MAX_LIST:
                places, is_series = selected(space, dataset.shape[axis], axis), "%b" in file_name + name
                yield _Growth(dataset, file_name, name, places, block * is_series), axis


def missing_end(dataset: h5py.Dataset, nesting: int = 0) -> Problem | None:
    """Raises if a source is surely missing. One beyond the end is returned, as its turn may never have come."""
    doubt = None
    for growth, _ in _growths(dataset):
        if growth.block:
            following = math.ceil(len(growth.places) / growth.block)
            if growth.source(following) is None and (not following or growth.has_source_after(following)):
                raise growth.missing(following)
        elif (source := growth.source(0)) is None:
            doubt = doubt or growth.missing(0)
        elif nesting < MAX_NESTING:
            doubt = missing_end(source, nesting + 1) or doubt
    if doubt and not dataset.size:
        raise doubt
    return doubt


def spare_places(dataset: h5py.Dataset) -> int:
    """HDF5 rounds the length of a series up to whole blocks, although its last source may be shorter."""
    spare = []
    for growth, axis in _growths(dataset):
        if growth.places:
            last, filled = (len(growth.places) - 1) // (growth.block or 1), len(growth.places)
            if growth.block and (source := growth.source(last)) is not None and source.ndim == dataset.ndim:
                filled = last * growth.block + source.shape[axis]
            spare.append(dataset.shape[axis] - 1 - max(growth.places[:filled], default=-1))
    return min(spare) if spare and len(spare) == len(dataset.virtual_sources()) else 0  # Another may fill the end.
