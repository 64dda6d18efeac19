"""Finding things in HDF5 files, with the reason whenever one cannot be had."""

import contextlib
import functools
import math
import os
import posixpath
import re
import threading
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path, PurePosixPath
from typing import NamedTuple, TypeGuard

import h5py
import hdf5plugin  # noqa: F401  (Importing it registers its filters.)
import numpy as np

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import is_file
from slicefarm.model.processing import SETTINGS
from slicefarm.sources.files.contents import READERS, AngleList, in_micrometres, reading
from slicefarm.sources.files.further_axes import Selection

FAILURES = (RuntimeError, KeyError, ValueError, TypeError)
"""What h5py raises for a damaged file, beside OSError."""
SLAB_BYTES = 1 << 28
MAX_NESTING = 8
_MAX_LIST = 1 << 22
_MAX_LINKS = 16
_LEAST_SPREAD = 0.02
_UNITS_PER_KEV = {"ev": 1000, "kev": 1}


class Hdf5Files(contextlib.ExitStack):
    """Opens each file once, and closes them all."""

    def __init__(self, selection: Selection | None = None) -> None:
        super().__init__()
        self.selection = selection or Selection()
        self.opened: dict[Path, h5py.File] = {}
        self.unpackers = self.enter_context(ThreadPoolExecutor(READERS))
        # Two, since threads straddle the end of a slab.
        self._slabs = functools.lru_cache(2)(lambda read, frames, rows: read(frames, rows))
        self._reading_slab = threading.RLock()  # Sinograms may be read from slabs in their turn.

    def from_slab(
        self, read: Callable[[range, range], np.ndarray], sharing: range, index: int, rows: range, row_bytes: int
    ) -> np.ndarray:
        """One of the frames that are `sharing` the cost of `read(frames, rows)`. As many as fit are read together.

        The last such slabs are kept, for all datasets together, so that memory is bounded.
        """
        fitting = max(1, SLAB_BYTES // (len(rows) * row_bytes or 1))
        slab = sharing[sharing.index(index) // fitting * fitting :][:fitting]
        with self._reading_slab:
            pixels: np.ndarray = self._slabs(read, slab, rows)[index - slab.start]
            return pixels

    def open(self, path: Path) -> h5py.File:
        if path not in self.opened:
            if not is_file(path):
                raise invalid(f"There is no file {path}.")
            with reading(path):
                # With a larger cache, HDF5 would load a whole uncompressed frame to give a few of its rows.
                self.opened[path] = self.enter_context(h5py.File(path, "r", rdcc_nbytes=1 << 16))
        return self.opened[path]


def find(group: h5py.Group, name: str) -> h5py.Dataset | None:
    """A dataset of numbers that can be read, or None if there is nothing of that name."""
    if (dataset := get(group, name)) is None:
        if link := broken_link(group, name):
            raise invalid(
                f"{PurePosixPath(group.name, name)} is a link to {link.path} in {link.filename}, which cannot be "
                f"opened. Put that file beside {group.file.filename}."
            )
        return None
    if not is_numbers(dataset):
        raise invalid(f"{dataset.name} in {group.file.filename} is not an array of numbers.")
    layout = dataset.id.get_create_plist()
    for code, _, _, label in map(layout.get_filter, range(layout.get_nfilters())):
        if not h5py.h5z.filter_avail(code):
            raise invalid(
                f"{dataset.name} needs the HDF5 filter {code} ({label.decode(errors='replace')}). "
                "Set HDF5_PLUGIN_PATH to a folder that has it."
            )
    return dataset


def require(group: h5py.Group, name: str) -> h5py.Dataset:
    if (dataset := find(group, name)) is None:
        raise invalid(f"{group.file.filename} has no {PurePosixPath(group.name, name)}.")
    return dataset


def get(group: h5py.Group, name: str) -> h5py.HLObject | None:
    """Whatever has that name, if it can be opened."""
    with contextlib.suppress(OSError, *FAILURES):
        node = group[name]
        if node.id.fileno == group.id.fileno or not _is_astray(Path(node.file.filename), Path(group.file.filename)):
            return node
    return None


def _is_astray(found: Path, master: Path) -> bool:
    """HDF5 also looks in the working directory, which may be another data set's, with the same names inside."""
    return not found.is_absolute() and not found.resolve().is_relative_to(master.resolve().parent)


def walk(group: h5py.Group, path: str = "") -> Iterator[tuple[str, h5py.Dataset | None]]:
    """Each dataset under a group by its path, also behind links. None stands for a broken link to another file."""
    seen, waiting = {group}, [(path.rstrip("/"), group)]
    for prefix, parent in waiting:
        for name in parent:
            child = get(parent, name)
            if isinstance(child, h5py.Dataset) or (child is None and broken_link(parent, name)):
                yield f"{prefix}/{name}", child
            elif isinstance(child, h5py.Group) and child not in seen and prefix.count("/") < _MAX_LINKS:
                seen.add(child)
                waiting.append((f"{prefix}/{name}", child))


def broken_link(group: h5py.Group, name: str, hops: int = 0) -> h5py.ExternalLink | None:
    """The link to another file at which the way to `name` ends, also behind soft links."""
    for part in PurePosixPath(name).parts:
        if (child := get(group, part)) is None:
            link = group.get(part, getlink=True)
            if isinstance(link, h5py.SoftLink) and hops < _MAX_LINKS:
                return broken_link(group, link.path, hops + 1)
            return link if isinstance(link, h5py.ExternalLink) else None
        if not isinstance(child, h5py.Group):
            break
        group = child
    return None


def source_file(name: str, dataset: h5py.Dataset) -> Path | None:
    """Looks for a source of a virtual dataset where HDF5 does, unless that leads astray."""
    here, path = Path(dataset.file.filename), Path(name)
    if name == ".":
        return here
    relative = Path(path.name) if path.is_absolute() else path
    found = next(filter(is_file, _places(path, here)), None)
    is_tried_after = (
        here.is_symlink() and found == here.resolve().parent / relative != (here.parent / relative).resolve()
    )
    if found and is_tried_after and is_file(relative) and not relative.samefile(found):
        raise invalid(
            f"{dataset.name} needs {found}, but HDF5 would take the working directory's. Give {here.resolve()}."
        )
    return found


def _places(path: Path, here: Path) -> list[Path]:
    prefixes = os.environ.get("HDF5_VDS_PREFIX", "").replace("${ORIGIN}", str(here.parent)).split(os.pathsep)
    folders: list[str | Path] = [*filter(None, prefixes), here.parent, here.resolve().parent]
    places = [path] if path.is_absolute() else []
    relative = Path(path.name) if path.is_absolute() else path
    return places + [Path(folder, relative) for folder in folders] + [relative] * (not _is_astray(relative, here))


class _Growth(NamedTuple):
    """A mapping without an end. HDF5 gives its virtual dataset the length of the sources that it finds."""

    dataset: h5py.Dataset
    file_name: str
    name: str
    places: list[int]
    block: int
    """How many places each source fills, if they are a series that is numbered by `%b`. Otherwise 0."""

    def names(self, number: int) -> list[str]:
        return [part.replace("%b", str(number)).replace("%%", "%") for part in (self.file_name, self.name)]

    def source(self, number: int) -> h5py.Dataset | None:
        file_name, name = self.names(number)
        if (path := source_file(file_name, self.dataset)) is None:
            return None
        with reading(path):
            return find(h5py.File(path, "r"), name)

    def missing(self, number: int) -> Problem:
        file_name, name = self.names(number)
        return invalid(f"{self.dataset.name} is made of {name} in {file_name}, which is missing. Put that file back.")

    def has_source_after(self, number: int) -> bool:
        entries, is_of_files = list[str](), "%b" in self.file_name
        if is_of_files:
            for place in _places(Path(self.file_name), Path(self.dataset.file.filename)):
                folder = Path(posixpath.dirname(str(place).partition("%b")[0]))
                with contextlib.suppress(OSError):
                    entries += [entry.name for entry in folder.iterdir()]
        elif path := source_file(self.names(0)[0], self.dataset):
            group = get(h5py.File(path, "r"), posixpath.dirname(self.name.partition("%b")[0]) or "/")
            entries += group if isinstance(group, h5py.Group) else ()
        part = next(part for part in (self.file_name if is_of_files else self.name).split("/") if "%b" in part)
        pattern = re.compile(re.escape(part.replace("%%", "%")).replace("%b", "([0-9]+)"))
        for later in {int(match[1]) for match in map(pattern.fullmatch, entries) if match}:
            with contextlib.suppress(Problem):  # A stray of such a name may be anything.
                if number < later < _MAX_LIST and self.source(later) is not None:
                    return True
        return False


def _growths(dataset: h5py.Dataset) -> Iterator[tuple[_Growth, int]]:
    """Each with the axis along which it grows."""
    if not dataset.is_virtual or dataset.maxshape == dataset.shape:
        return
    for space, file_name, name, _ in dataset.virtual_sources():
        if space.get_select_type() == h5py.h5s.SEL_HYPERSLABS and space.is_regular_hyperslab():
            for axis, (count, block) in enumerate(zip(*space.get_regular_hyperslab()[2:], strict=True)):
                if h5py.h5s.UNLIMITED in (count, block) and dataset.shape[axis] <= _MAX_LIST:
                    places, is_series = selected(space, dataset.shape[axis], axis), "%b" in file_name + name
                    yield _Growth(dataset, file_name, name, places, block * is_series), axis


def require_end(dataset: h5py.Dataset, nesting: int = 0) -> None:
    """A virtual dataset that can grow simply ends where a source is missing, with no error."""
    for growth, _ in _growths(dataset):
        if growth.block:
            following = math.ceil(len(growth.places) / growth.block)
            if growth.source(following) is None and (not following or growth.has_source_after(following)):
                raise growth.missing(following)
        elif not growth.places:
            if (source := growth.source(0)) is None:
                raise growth.missing(0)
            if nesting < MAX_NESTING:
                require_end(source, nesting + 1)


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


def selected(space: h5py.h5s.SpaceID, length: int, axis: int = 0) -> list[int]:
    """The indexes along one axis that a selection takes, of the first `length`."""
    if space.get_select_type() != h5py.h5s.SEL_HYPERSLABS:
        return list(range(length))
    if space.is_regular_hyperslab():
        start, stride, count, block = (part[axis] for part in space.get_regular_hyperslab())
        blocks = [(first, first + block) for first in range(start, length, stride)[: min(count, length)]]
    else:
        blocks = [(int(first[axis]), int(last[axis]) + 1) for first, last in space.get_select_hyper_blocklist()]
    return sorted({index for first, stop in blocks for index in range(first, min(stop, length))})


def sources_of(
    space: h5py.h5s.SpaceID, file_name: str, name: str, places: list[int], axis: int
) -> Iterator[tuple[str, str, list[int]]]:
    """The file, the dataset and the places of a mapping's source, or of each in a series that is numbered by `%b`."""
    if "%b" not in file_name + name:
        yield file_name.replace("%%", "%"), name.replace("%%", "%"), places
        return
    block = space.get_regular_hyperslab()[3][axis]
    for number, start in enumerate(range(0, len(places), block)):
        numbered = (part.replace("%b", str(number)).replace("%%", "%") for part in (file_name, name))
        yield next(numbered), next(numbered), places[start : start + block]


def require_whole(dataset: h5py.Dataset) -> None:
    """A dataset may be kept in raw files. HDF5 reads zeros, with no error, past the end of one."""
    left = dataset.nbytes
    for name, offset, size in dataset.external or ():
        path, used = Path(os.fsdecode(dataset.id.get_access_plist().get_efile_prefix()), name), min(size, left)
        if used and not (is_file(path) and path.stat().st_size >= offset + used):
            raise invalid(f"{dataset.name} is kept in {path}, which is missing or cut short. Put the whole file back.")
        left -= used


def text(value: object) -> str:
    """Strings come as text, as bytes or as arrays of one element."""
    if isinstance(value, h5py.Dataset):
        value = value[()] if value.size == 1 else None
    if value is None or isinstance(value, h5py.Group | h5py.Empty):
        return ""
    first = next(iter(np.ravel(np.asarray(value))), "")
    return (first.decode(errors="replace") if isinstance(first, bytes) else str(first)).strip("\0 ")


def values(dataset: h5py.Dataset) -> np.ndarray:
    """A list with one value for each frame."""
    if dataset.size > _MAX_LIST or sum(side > 1 for side in dataset.shape) > 1:
        raise invalid(f"{dataset.name} has the shape {dataset.shape}, but must be a list with one value a frame.")
    require_whole(dataset)
    _written(dataset, set())  # Refuses one whose source is missing.
    if dataset.ndim == 1 and (spare := spare_places(dataset)):
        return np.ravel(dataset[: len(dataset) - spare])
    return np.ravel(dataset[()])


def floats(dataset: h5py.Dataset) -> np.ndarray:
    return angle_list(dataset).values


def angle_list(dataset: h5py.Dataset) -> AngleList:
    """With NaN wherever the file shows that nothing was written. HDF5 would answer with its fill value."""
    found, fills = values(dataset).astype(np.float64), set[float]()
    found[~_written(dataset, fills)[: len(found)]] = np.nan
    return AngleList(found, units(dataset), dataset.name, fills=frozenset(fills))


def _written(dataset: h5py.Dataset, fills: set[float], nesting: int = 0) -> np.ndarray:
    """For each value of a list. A source of another form counts as written."""
    fills.add(float(dataset.fillvalue) if is_numbers(dataset) and has_own_fill(dataset) else 0)
    if not dataset.shape or not (dataset.chunks or dataset.is_virtual):
        return np.full(dataset.size, bool(dataset.external or dataset.id.get_storage_size()))
    axis, written = int(np.argmax(dataset.shape)), np.zeros(dataset.size, bool)
    if dataset.chunks:
        dataset.id.chunk_iter(lambda chunk: written[chunk.chunk_offset[axis] :][: dataset.chunks[axis]].fill(True))
        return written

    @functools.cache
    def of_source(file_name: str, name: str) -> np.ndarray | None:
        if (path := source_file(file_name, dataset)) is None:
            raise invalid(f"{dataset.name} takes values from {file_name}, which is missing. Put that file back.")
        source = require(h5py.File(path, "r"), name)  # It closes with `source`. `close` would visit every selection.
        return _written(source, fills, nesting + 1) if source.ndim == 1 and source.size <= _MAX_LIST else None

    for space, file_name, name, source_space in dataset.virtual_sources():
        places = selected(space, len(written), axis)
        written[places] = True
        if nesting > MAX_NESTING:
            continue
        for *source, some in sources_of(space, file_name, name, places, axis):
            if (theirs := of_source(*source)) is not None:
                theirs = theirs[selected(source_space, len(theirs))][: len(some)]
                written[some] = np.pad(theirs, (0, len(some) - len(theirs)))
    require_end(dataset)
    return written


def has_own_fill(dataset: h5py.Dataset) -> bool:
    """Whether the writer chose a fill value other than 0."""
    is_defined = dataset.id.get_create_plist().fill_value_defined() == h5py.h5d.FILL_VALUE_USER_DEFINED
    return bool(is_defined and dataset.fillvalue)


def number(group: h5py.Group, name: str) -> float | None:
    """Optional fields hold all sorts of things. Anything but one finite number, perhaps repeated, counts as absent."""
    dataset = get(group, name)
    if not is_numbers(dataset) or not 0 < dataset.size <= _MAX_LIST:
        return None
    distinct = np.unique(dataset[()])
    return float(distinct[0]) if len(distinct) == 1 and np.isfinite(distinct[0]) else None


def pixel_size_um(
    group: h5py.Group, names: tuple[str, ...], notes: list[str], magnified: Mapping[str, float]
) -> float | None:
    """From the first of these fields that has a size. Some measure an image that the beam has `magnified`."""
    for name in names:
        if size := number(group, name):
            if (size_um := in_micrometres(size, units(group[name]))) is None:
                notes.append(f"{name} has no usable size and units. Give --pixel-size-um to record one.")
            return size_um and float(f"{size_um / magnified.get(name, 1):.7g}")
    return None


def optics(group: h5py.Group, energies: tuple[str, ...], distance_mm: float) -> dict[str, float]:
    """From the first field that has an energy. A value without known units is never guessed at."""
    energy, unit = _first(group, energies)
    kev = energy / _UNITS_PER_KEV.get(unit.strip().lower(), np.inf)
    found = {"energy_kev": float(f"{kev:.7g}"), "distance_mm": float(f"{distance_mm:.7g}")}
    return {name: value for name, value in found.items() if SETTINGS[name][1].allows(value)}


def distance_mm(group: h5py.Group, *names: str) -> float:
    """From the first of these fields that has one, or else 0. Its sign is a direction."""
    length, unit = _first(group, names)
    return (in_micrometres(abs(length), unit, most=1e9) or 0) / 1000


def magnification(source_mm: float, detector_mm: float) -> float:
    """Of a beam that spreads from a point. The far source of a synchrotron's parallel beam does not count."""
    return 1 + detector_mm / source_mm if detector_mm > _LEAST_SPREAD * source_mm > 0 else 1


def _first(group: h5py.Group, names: tuple[str, ...]) -> tuple[float, str]:
    return next(((value, units(group[name])) for name in names if (value := number(group, name))), (0, ""))


def units(dataset: h5py.Dataset) -> str:
    return text(dataset.attrs.get("units", dataset.attrs.get("unit")))


def is_numbers(node: h5py.HLObject | None) -> TypeGuard[h5py.Dataset]:
    return isinstance(node, h5py.Dataset) and node.dtype.kind in "buif" and node.shape is not None
