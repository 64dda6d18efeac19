"""Finding frames in an HDF5 file that is neither DXchange nor NXtomo."""

import fnmatch
import re
from collections.abc import Sequence
from pathlib import PurePath

import h5py

from slicefarm.model.errors import invalid
from slicefarm.model.scan import FrameKind
from slicefarm.sources.files import hdf5
from slicefarm.sources.files.contents import listed
from slicefarm.sources.files.dxchange import is_dxchange
from slicefarm.sources.files.named_frames import in_turn
from slicefarm.sources.files.names import by_series, in_natural_order
from slicefarm.sources.files.nexus import find_entries

SERIES = 8
"""With fewer datasets of one frame each, a file is not taken for a scan unless the user says so."""
_CALIBRATION = re.compile(r".*/instrument/.*/(flatfield|pixel_mask)[a-z_]*")
"""NeXus's `flatfield` is a detector's gain, and no image of the beam."""


def is_plain(file: h5py.File) -> bool:
    return not is_dxchange(file) and not find_entries(file)


def of_master(file: h5py.File) -> str | None:
    """Where a Dectris master file has its frames. It links a dataset in each data file, or joins them as one."""
    if hdf5.get(file, "/entry/data/data") is not None:
        return "/entry/data/data" if hdf5.text(hdf5.get(file, "/entry/definition")) == "NXmx" else None
    first = "/entry/data/data_000001"
    return "/entry/data/data_*" if hdf5.get(file, first) is not None or hdf5.broken_link(file, first) else None


def stacks(file: h5py.File) -> dict[str, str]:
    """Each by its first path, with words for the user. A broken link may be one too, and comes last."""
    found: dict[object, tuple[str, str]] = {}
    for name, dataset in sorted(hdf5.walk(file), key=lambda entry: entry[1] is None):
        if dataset is None or dataset.ndim > 2:
            found.setdefault(
                name if dataset is None else dataset, (name, f"{name} {getattr(dataset, 'shape', '(a broken link)')}")
            )
    return dict(found.values())


def images(file: h5py.File) -> list[PurePath]:
    """The datasets of one frame each."""
    found = [
        PurePath(name)
        for name, dataset in hdf5.walk(file)
        if hdf5.is_numbers(dataset)
        and dataset.ndim > 1
        and {*dataset.shape[:-2]} <= {1}
        and not _CALIBRATION.fullmatch(name)
    ]
    return in_natural_order(found)


def matching(file: h5py.File, where: str, ndim: int = 2) -> list[PurePath]:
    """The datasets of frames that are in a group, or match a pattern. A broken link may be one too."""
    pattern = f"/{where.strip('/')}".rstrip("/")
    found = [
        PurePath(name)
        for name, dataset in hdf5.walk(file)
        if (fnmatch.fnmatchcase(name, pattern) or name.startswith(f"{pattern}/"))
        and (dataset is None or (hdf5.is_numbers(dataset) and dataset.ndim >= ndim))
        and not _CALIBRATION.fullmatch(name)
    ]
    return in_natural_order(found)


def several(file: h5py.File, where: str, ndim: int = 2) -> list[PurePath]:
    """The datasets of a pattern, or of names and patterns with commas between them. One plain name has none."""
    if hdf5.get(file, where) is not None or hdf5.broken_link(file, where):
        return []
    return [name for some in in_turn(where, lambda one: matching(file, one, ndim)) for name in some]


def references(file: h5py.File, inside: str | None, kind: FrameKind) -> Sequence[PurePath | str]:
    """The datasets that `inside` names, or else the only stack or series of a plain file. There are none for a scan."""
    if inside is None and not is_plain(file):
        return []
    if (inside := inside or of_master(file)) is not None:
        if not isinstance(node := hdf5.get(file, inside), h5py.Group):
            return [inside] if node is not None else several(file, inside) or [inside]
        if find_entries(node) or hdf5.get(node, "instrument") is not None:
            return []
        if len(series := by_series(names := matching(file, inside))) < 2:
            return names
        raise invalid(
            f"{inside} has several series of frames: {listed(series)}. Name the {kind} as {file.filename}::/PATTERN."
        )
    whole, single = stacks(file), images(file)
    if len(whole) == 1 or (len(by_series(single)) == 1 and len(whole) in (0, len(single))):
        return list(whole) if len(whole) == 1 else single
    if len(single) >= SERIES:
        return []
    found = listed(whole.values() or single) or "none"
    raise invalid(f"Say which dataset has the {kind}, as {file.filename}::/DATASET. Its stacks of frames: {found}.")
