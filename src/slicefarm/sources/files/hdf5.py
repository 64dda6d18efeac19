"""Finding things in HDF5 files, with the reason whenever one cannot be had."""

import contextlib
import functools
import os
import re
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path, PurePosixPath
from typing import Any, Literal, TypeGuard

import h5py
import hdf5plugin  # noqa: F401  (Importing it registers its filters.)
import numpy as np

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import is_file
from slicefarm.model.processing import SETTINGS
from slicefarm.sources.files.contents import READERS, in_micrometres, reading
from slicefarm.sources.files.further_axes import Selection
from slicefarm.sources.files.hdf5_writers import not_closed
from slicefarm.sources.files.stamps import note_reached

FAILURES = (RuntimeError, KeyError, ValueError, TypeError)
"""What h5py raises for a damaged file, beside OSError."""
SLAB_BYTES = 1 << 28
MAX_LIST = 1 << 22
_MAX_LINKS = 16
_LEAST_SPREAD = 0.02
_UNITS_PER_KEV = {"ev": 1000, "kev": 1}
_SECONDS = {"": 1, "m": 1e-3, "milli": 1e-3, "u": 1e-6, "μ": 1e-6, "micro": 1e-6, "n": 1e-9, "nano": 1e-9}


class Hdf5Files(contextlib.ExitStack):
    """Opens each file once, and closes them all. Unless their `writer` is done, it may have them open in SWMR mode.

    No file is ever locked, since that would keep a detector from opening its own.
    """

    def __init__(self, selection: Selection | None = None, writer: Literal["done", "dead", "alive"] = "done") -> None:
        super().__init__()
        self.writer = writer
        self.selection = selection or Selection()
        self.opened: dict[Path, h5py.File] = {}
        self.remembered: dict[object, Any] = {}
        """What has been read, since thousands of datasets or of mappings may share it."""
        self.unpackers = self.enter_context(ThreadPoolExecutor(READERS))
        # Two, since threads straddle the end of a slab.
        self._slabs = functools.lru_cache(2)(lambda read, frames, rows: read(frames, rows))
        self.callback(self._slabs.cache_clear)  # Or its datasets would keep linked files open.
        self.chunks_by_first_axis = functools.lru_cache(1)(_chunks_by_first_axis)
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
            note_reached(path)
            if not is_file(path):
                raise invalid(f"There is no file {path}.")
            with reading(path):
                try:
                    file = _open(path, swmr=False)
                except Problem:
                    if self.writer == "done":
                        raise
                    file = _open(path, swmr=True)
                self.opened[path] = self.enter_context(file)
        return self.opened[path]


def _chunks_by_first_axis(dataset: h5py.Dataset) -> dict[int, list[h5py.h5d.StoreInfo]]:
    found = defaultdict[int, list[h5py.h5d.StoreInfo]](list)
    dataset.id.chunk_iter(lambda chunk: found[chunk.chunk_offset[0]].append(chunk))
    return found


def _open(path: Path, swmr: bool) -> h5py.File:
    try:
        # With a larger cache, HDF5 would load a whole uncompressed frame to give a few of its rows.
        return h5py.File(path, "r", swmr=swmr, locking=False, rdcc_nbytes=1 << 16)
    except OSError as error:
        if "already open for" not in str(error):
            raise
        raise not_closed(path, is_readable=not swmr) from error


def open_like(dataset: h5py.Dataset, path: Path) -> h5py.File:
    """A source of a virtual dataset, in the mode in which HDF5 itself opens it."""
    note_reached(path)
    return _open(path, dataset.file.swmr_mode)


def find(group: h5py.Group, name: str) -> h5py.Dataset | None:
    """A dataset of numbers that can be read, or None if there is nothing of that name."""
    if (dataset := get(group, name)) is None:
        refuse_broken_link(group, name)
        return None
    if is_log(dataset):
        return find(dataset, "value")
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


def refuse_broken_link(group: h5py.Group, name: str, advice: str = "") -> None:
    if link := broken_link(group, name):
        raise invalid(
            f"{PurePosixPath(group.name, name)} is a link to {link.path} in {link.filename}, which cannot be "
            f"opened. Put that file beside {group.file.filename}.{advice}"
        )


def require(group: h5py.Group, name: str) -> h5py.Dataset:
    if (dataset := find(group, name)) is None:
        raise invalid(f"{group.file.filename} has no {PurePosixPath(group.name, name)}.")
    return dataset


def get(group: h5py.Group, name: str) -> h5py.HLObject | None:
    """Whatever has that name, if it can be opened."""
    with contextlib.suppress(OSError, *FAILURES):
        node = group[name]
        if node.id.fileno == group.id.fileno:
            return node
        if not is_astray(linked := Path(node.file.filename), Path(group.file.filename)):
            note_reached(linked)
            return node
    return None


def is_astray(found: Path, master: Path) -> bool:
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
            if not isinstance(link, h5py.ExternalLink):
                return None
            note_reached(Path(group.file.filename).parent / link.filename)
            return link
        if not isinstance(child, h5py.Group):
            break
        group = child
    return None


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


def has_own_fill(dataset: h5py.Dataset) -> bool:
    """Whether the writer chose a fill value other than 0."""
    is_defined = dataset.id.get_create_plist().fill_value_defined() == h5py.h5d.FILL_VALUE_USER_DEFINED
    return bool(is_defined and dataset.fillvalue)


def number(group: h5py.Group, name: str) -> float | None:
    """Optional fields hold all sorts of things. Anything but one finite number, perhaps repeated, counts as absent."""
    dataset = get(group, name)
    if not is_numbers(dataset) or not 0 < dataset.size <= MAX_LIST:
        return None
    distinct = np.unique(dataset[()])
    return float(distinct[0]) if len(distinct) == 1 and np.isfinite(distinct[0]) else None


def is_set(group: h5py.Group, name: str) -> bool:
    return bool(number(group, name)) or text(get(group, name)).lower() == "true"


def is_log(node: h5py.HLObject | None) -> TypeGuard[h5py.Group]:
    """An NXlog stands for one field, whose `value` changes with `time`."""
    return isinstance(node, h5py.Group) and "value" in node and "time" in node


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


def in_seconds(dataset: h5py.Dataset) -> float:
    """Its unit, or NaN if that is no time."""
    unit = re.fullmatch(r"(.*?)(?:s|secs?|seconds?)", units(dataset).casefold() or "s")
    return _SECONDS.get(unit[1], np.nan) if unit else np.nan


def is_numbers(node: h5py.HLObject | None) -> TypeGuard[h5py.Dataset]:
    return isinstance(node, h5py.Dataset) and node.dtype.kind in "buif" and node.shape is not None
