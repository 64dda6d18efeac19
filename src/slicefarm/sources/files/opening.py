"""Tells a file's format, and follows the flags that name parts of a scan in it or elsewhere.

Such a flag's value is a *locator*: a file or folder, `FILE::/dataset`, a `/dataset` of the scan's own file, or a
pattern of TIFF names.
"""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path

import h5py
import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.model.scan import FrameKind
from slicefarm.sources.files import hdf5, tiff
from slicefarm.sources.files.angle_text import read_angles
from slicefarm.sources.files.assembly import FileScan, assemble
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import AngleList, Contents, Frames, listed, reading
from slicefarm.sources.files.dxchange import Dxchange, is_dxchange
from slicefarm.sources.files.hdf5_frames import frames_of
from slicefarm.sources.files.nexus import KeyedFrames, find_entries


@contextlib.contextmanager
def open_scan(path: Path, choices: Choices) -> Iterator[FileScan]:
    with hdf5.Hdf5Files() as files:
        with reading(path, *hdf5.FAILURES):
            scan = _Opening(path, files).scan(choices)
        yield scan


class _Opening:
    def __init__(self, path: Path, files: hdf5.Hdf5Files) -> None:
        self._path, self._files = path, files
        self._folder = path if path.is_dir() else None
        self._lists: list[Path] = []

    def scan(self, choices: Choices) -> FileScan:
        locators: dict[FrameKind, str | None] = {"flats": choices.flats, "darks": choices.darks}
        _at_most_one(flats=choices.flats, flat_value=choices.flat_value, flats_from="flats" in choices.reused or None)
        _at_most_one(darks=choices.darks, darks_from="darks" in choices.reused or None)
        _at_most_one(angles=choices.angles, angle_range=choices.angle_range)
        _at_most_one(angle_units=choices.angle_units, angle_range=choices.angle_range)
        taken = [path for locator in locators.values() if locator for path in self._tiffs(locator)]
        contents = self._contents(self._path, choices, taken)
        if type(contents) is tiff.TiffFiles and len(contents.frames("projections")) == 1:
            raise invalid(f"{self._path} is a single image. For a scan with a file for each frame, give their folder.")
        borrowed = {
            kind: self._references(kind, locator, contents.notes)
            for kind, locator in locators.items()
            if locator is not None
        }
        angles = None if choices.angles is None else self._angles(choices.angles)
        scan = assemble(contents, choices, angles, borrowed)
        scan.files |= {*self._files.opened, *self._lists, *contents.lists}
        return scan

    def _contents(self, path: Path, choices: Choices, taken: Sequence[Path] = ()) -> Contents:
        if not path.is_dir() and not path.is_file():
            raise invalid(f"There is no file {path}.")
        if path.is_file() and h5py.is_hdf5(path):
            return self._hdf5_contents(self._files.open(path), choices)
        if choices.entry or choices.image_key:
            raise invalid(f"--entry and --image-key are for HDF5 files, and {path} is not one.")
        if path.is_dir():
            return tiff.TiffFolder(path, choices.projections, taken)
        if not tiff.is_tiff(path):
            raise invalid(f"{path} is not an HDF5 file, a TIFF file or a folder of TIFF files.")
        if choices.projections:
            raise invalid(f"--projections chooses among the files of a folder, and {path} is one file.")
        return tiff.TiffFiles(str(path), [path])

    def _hdf5_contents(self, file: h5py.File, choices: Choices) -> Contents:
        if choices.entry is not None:
            if not isinstance(entry := hdf5.get(file, choices.entry), h5py.Group):
                hdf5.find(file, f"{choices.entry}/definition")  # Names the file, if this is a broken link.
                raise invalid(f"{file.filename} has no entry {choices.entry}. It has: {listed(file)}.")
            return KeyedFrames(entry, self._files, choices)
        if is_dxchange(file) and not (choices.projections or choices.image_key):
            return Dxchange(file, self._files)
        entries = find_entries(file)
        if choices.projections:  # An entry's keys and angles are for its own frames only.
            frames = hdf5.require(file, choices.projections)
            own = [
                entry
                for name, entry in entries.items()
                if frames == hdf5.get(entry, "instrument/detector/data") or frames.name.startswith(f"{name}/")
            ]
            return KeyedFrames(own[0] if len(own) == 1 else file, self._files, choices)
        if len(entries) > 1:
            raise invalid(f"{file.filename} holds {len(entries)} scans: {listed(entries)}. Choose one with --entry.")
        if entries:
            return KeyedFrames(next(iter(entries.values())), self._files, choices)
        for name in file:
            hdf5.find(file, f"{name}/definition")  # Names the file, if the entry is behind a broken link.
        raise invalid(
            f"{file.filename} is neither DXchange nor NXtomo. Name its datasets with --projections, --angles, and "
            f"either --image-key or --flats and --darks. Its stacks of frames: {listed(_stacks(file)) or 'none'}."
        )

    def _references(self, kind: FrameKind, locator: str, notes: list[str]) -> Frames:
        path, inside = self._split(locator)
        if inside is not None and not isinstance(hdf5.get(self._files.open(path), inside), h5py.Group):
            notes.append(f"The {kind} are {inside}" + ("." if path == self._path else f" of {path.name}."))
            return frames_of(hdf5.require(self._files.open(path), inside), self._files)
        notes.append(f"The {kind} are from {path.name}.")
        if not path.exists() and (paths := self._tiffs(locator)):
            return tiff.TiffFiles(locator, paths).frames("projections")
        other = self._contents(path, Choices(entry=inside))
        if any(frames := other.frames(kind)) and not (len(frames) == 1 and frames[0] and frames[0].is_blank()):
            return frames
        # Flats and darks are often recorded as a scan of their own, in which the stage stands still.
        unlabelled = other.frames("projections")
        angles = other.angles() if unlabelled else None
        if not unlabelled or (angles is not None and angles.values.size and np.ptp(angles.values) > 1):
            raise invalid(f"{path} has no {kind}. Name a dataset of them as {path}::/DATASET, or TIFFs by a pattern.")
        return unlabelled

    def _angles(self, locator: str) -> AngleList:
        path, inside = self._split(locator)
        if inside is not None:
            return hdf5.angle_list(hdf5.require(self._files.open(path), inside))
        if path.exists() and not path.is_dir() and not h5py.is_hdf5(path):
            self._lists.append(path)
            return read_angles(path)
        other = self._contents(path, Choices())
        if (angles := other.angles()) is None:
            raise invalid(f"{path} has no angles.")
        return other.for_projections(angles)

    def _split(self, locator: str) -> tuple[Path, str | None]:
        """The file, and the path inside it."""
        name, separator, inside = locator.partition("::")
        path = Path(name).expanduser()
        if self._folder and not path.exists() and (self._folder / path).exists():
            path = self._folder / path
        if separator:
            return path, inside
        if not path.exists() and self._path.is_file() and h5py.is_hdf5(self._path):
            file = self._files.open(self._path)
            if hdf5.get(file, locator) is not None or hdf5.broken_link(file, locator):
                return self._path, locator
            if not self._tiffs(locator):
                raise invalid(f"{locator} is neither a file nor a dataset of {self._path}.")
        return path, None

    def _tiffs(self, locator: str) -> list[Path]:
        found = (
            tiff.matching(pattern, root)
            for root in (Path(), self._folder)
            if root
            for pattern in (locator, f"{locator}/*")
        )
        return next(filter(None, found), [])


def _stacks(file: h5py.File) -> list[str]:
    names: list[str] = []
    file.visititems(lambda name, node: names.append(f"/{name} {node.shape}") if getattr(node, "ndim", 0) == 3 else None)
    return names


def _at_most_one(**flags: object) -> None:
    if len(given := [f"--{name.replace('_', '-')}" for name, value in flags.items() if value is not None]) > 1:
        raise invalid(f"Give only one of {' and '.join(given)}.")
