"""Tells a file's format, and follows the flags that name parts of a scan in it or elsewhere.

Such a flag's value is a *locator*: a file or folder, `FILE::/dataset`, a `/dataset` of the scan's own file, a
pattern of the names of TIFF files or datasets, or ranges of the scan's own frames.
"""

import contextlib
import dataclasses
import functools
import itertools
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path, PurePath

import h5py
import numpy as np
from msgspec.structs import replace

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import exists, is_dir, is_file
from slicefarm.model.scan import FrameKind
from slicefarm.model.series import NOT_FOR_SERIES
from slicefarm.sources.files import hdf5, hdf5_lists, hdf5_search, tiff
from slicefarm.sources.files.angle_text import read_angles
from slicefarm.sources.files.angles import OF_ONE_STEP
from slicefarm.sources.files.assembly import assemble
from slicefarm.sources.files.choices import FRAME_RANGES, Choices
from slicefarm.sources.files.contents import AngleList, Contents, Frames, listed, reading
from slicefarm.sources.files.coverage import of_projections
from slicefarm.sources.files.dxchange import Dxchange, is_dxchange
from slicefarm.sources.files.facts import ids_of
from slicefarm.sources.files.file_scan import FileScan
from slicefarm.sources.files.further_axes import Selection
from slicefarm.sources.files.hdf5_frames import count_frames, without_spare_places
from slicefarm.sources.files.named_frames import NamedFrames, in_turn
from slicefarm.sources.files.names import by_series, pattern_of, says_only
from slicefarm.sources.files.nexus import KeyedFrames, find_entries
from slicefarm.sources.files.tiff_pages import frames_in
from slicefarm.sources.files.views import across_sinograms
from slicefarm.sources.files.wholeness import require_one_scan

_ABSENT = {"flats": "the sample", "darks": "the beam"}


@contextlib.contextmanager
def open_scan(path: Path, choices: Choices) -> Iterator[FileScan]:
    selection = Selection(choices.select, choices.window)
    with hdf5.Hdf5Files(selection, "dead" if choices.stopped_early else "done") as files:
        with reading(path, *hdf5.FAILURES):
            opening = Opening(path, files)
            scan = opening.scan(contents := opening.contents(choices), choices)
            if (step := selection.later_time_step()) and not (choices.angle_range or choices.angles):
                own = contents.angles()
                if not own or len(own.values) < 2 * scan.settings.angles:
                    _check_among_time_steps(scan, path, choices, *step)
        yield scan


def _check_among_time_steps(scan: FileScan, path: Path, choices: Choices, others: str, number: int) -> None:
    """A time step's own frames cannot show where the stage stood. Its angles must be those in the series of all."""
    every = replace(choices, select=others, window=scan.settings.angles, turn=None, **dict.fromkeys(NOT_FOR_SERIES))
    try:
        with open_scan(path, every) as series:
            volume = series.volume(min(number, series.settings.windowing.count - 1))
            ends = ([each.frame("projections", end).read() for each in (volume, scan)] for end in (0, -1))
            is_the_same = all(np.array_equal(one, other, equal_nan=True) for one, other in ends)
    except Problem as problem:
        if OF_ONE_STEP in str(problem) and number % 2:
            raise
        return
    off_deg = np.abs((np.subtract(volume.settings.angles_deg, scan.settings.angles_deg) + 180) % 360 - 180)
    if is_the_same and off_deg.min() > abs(series.settings.angle_step_deg or 0) / 2:
        going_on, again = (f"{it.settings.angles_deg[0]:.9g} {it.settings.angles_deg[-1]:.9g}" for it in (volume, scan))
        raise invalid(
            "The selected frames carry on from those before them, but the file has the angles of only one part. If "
            f"the stage turned on, give --angle-range {going_on}. If it began again, give --angle-range {again}."
        )


class Opening:
    """`read_tiff` gives the frames of a file in the scan's own folder."""

    def __init__(self, path: Path, files: hdf5.Hdf5Files, read_tiff: Callable[[Path], Frames] | None = None) -> None:
        self._read_own_tiff = read_tiff
        self._path, self._files, self._selection = path, files, files.selection
        self._folder = path if is_dir(path) else None
        self._lists: list[Path] = []

    def contents(self, choices: Choices) -> Contents:
        _at_most_one(flats=choices.flats, flat_value=choices.flat_value, flats_from="flats" in choices.reused or None)
        _at_most_one(darks=choices.darks, darks_from="darks" in choices.reused or None)
        for kind in choices.reused:
            _at_most_one(darks_of_flats=choices.darks_of_flats, **{f"{kind}_from": True})
        _at_most_one(darks_of_flats=choices.darks_of_flats, flat_value=choices.flat_value)
        _at_most_one(angles=choices.angles, angle_range=choices.angle_range)
        _at_most_one(angle_units=choices.angle_units, angle_range=choices.angle_range)
        if not choices.window and (choices.stride or choices.first_projection or choices.volumes):
            raise invalid("--stride, --first-projection and --volumes are for a series. Give its --window too.")
        taken = [*_elsewhere(choices).values(), *filter(None, [choices.darks_of_flats])]
        return self._contents(self._path, choices, taken)

    def borrowed(self, kind: FrameKind, contents: Contents, choices: Choices) -> Frames | None:
        """The flats or darks that replace the scan's own, if the user names any."""
        locator = _elsewhere(choices).get(kind)
        return None if locator is None else self._references(kind, locator, contents.notes)

    def angles(self, contents: Contents, choices: Choices) -> AngleList | None:
        return None if choices.angles is None else self._angles(choices.angles, contents)

    def scan(self, contents: Contents, choices: Choices) -> FileScan:
        stored = contents.frames("projections")
        if choices.sinograms:
            if (ids := ids_of(contents, ())) and (ids.doubt or len(set(np.diff(ids.projections))) > 1):
                raise invalid(f"The sinograms in {self._path} are numbered with gaps. Choose a run with --projections.")
            stored = across_sinograms(stored, self._files)
        elif isinstance(contents, tiff.TiffFile) and len(stored) == 1:
            raise invalid(
                f"{self._path} is a single image. For a scan with a file for each frame, give their folder. If it is "
                "a sinogram, with a row for each angle, give --sinograms."
            )
        if isinstance(contents, tiff.TiffFile) and not choices.planned:
            contents.refuse_a_first_part(choices.angle_range is not None)
        labels = None if choices.sinograms else contents.labels()
        part = self._selection.part(len(stored if labels is None else labels))
        borrowed = {kind: self.borrowed(kind, contents, choices) or [] for kind in _elsewhere(choices)}
        angles = self.angles(contents, choices)
        of_flats = self._references("darks", choices.darks_of_flats, []) if choices.darks_of_flats else []
        scan = assemble(contents, stored, choices, angles, borrowed, list(filter(None, of_flats)), part)
        self._selection.require_used()
        scan.files |= {*self._files.opened, *self._lists, *contents.lists}
        require_one_scan(scan, contents, len(stored), choices)
        return scan

    def _contents(self, path: Path, choices: Choices, taken: Sequence[str] = ()) -> Contents:
        """`taken` are the locators of the flats and darks."""
        if not is_dir(path) and not is_file(path):
            raise invalid(f"There is no file {path}.")
        if is_file(path) and h5py.is_hdf5(path):
            return self._hdf5_contents(self._files.open(path), choices, taken)
        if choices.entry or choices.image_key:
            raise invalid(f"--entry and --image-key are for HDF5 files, and {path} is not one.")
        if is_dir(path):
            return tiff.TiffFolder(
                path, choices, self._read_tiff, [one for locator in taken for one in self._tiffs(locator)]
            )
        if not tiff.is_tiff(path):
            raise invalid(f"{path} is not an HDF5 file, a TIFF file or a folder of TIFF files.")
        if choices.projections:
            raise invalid(f"--projections chooses among the files of a folder, and {path} is one file.")
        return tiff.TiffFile(path, self._selection)

    def _read_tiff(self, path: Path) -> Frames:
        is_own = self._path.parts in (path.parts[:-1], path.parts[:-2])
        return self._read_own_tiff(path) if self._read_own_tiff and is_own else frames_in(path, self._selection)

    def _hdf5_contents(self, file: h5py.File, choices: Choices, taken: Sequence[str]) -> Contents:
        if choices.entry is not None:
            if not isinstance(entry := hdf5.get(file, choices.entry), h5py.Group):
                hdf5.refuse_broken_link(file, choices.entry)
                raise invalid(f"{file.filename} has no entry {choices.entry}. It has: {listed(file)}.")
            return KeyedFrames(entry, self._files, choices)
        if is_dxchange(file) and not (choices.projections or choices.image_key):
            return Dxchange(file, self._files)
        entries = find_entries(file)
        if not entries and not choices.projections:
            choices = replace(choices, projections=hdf5_search.of_master(file))
        if choices.projections and hdf5.is_log(hdf5.get(file, choices.projections)):
            choices = replace(choices, projections=f"{choices.projections.rstrip('/')}/value")
        if choices.projections and not isinstance(node := hdf5.get(file, choices.projections), h5py.Dataset):
            matching = functools.partial(_reached, file, choices.stopped_early)
            if node is None and (chosen := in_turn(choices.projections, matching)):
                return self._named(file, choices, hdf5_search.images(file), chosen, taken)
            if inside := matching(choices.projections):  # Those in a group are still told apart by their names.
                if len({name.parent for name in set(inside) - set(hdf5_search.images(file))}) > 1:
                    raise invalid(f"Several groups have stacks: {listed(inside)}. Name the scan's with --projections.")
                return self._named(file, choices, inside, [], taken)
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
            only = KeyedFrames(next(iter(entries.values())), self._files, choices)
            if "/" not in entries and (gone := [name for name in file if hdf5.broken_link(file, name)]):
                raise invalid(
                    f"{file.filename} holds {listed(entries)}, and may hold other scans behind links that cannot be "
                    f"opened: {listed(gone)}. Put their files back, or choose a scan with --entry."
                )
            return only
        for name in file:
            hdf5.refuse_broken_link(file, name)
        images = hdf5_search.images(file)
        if any(len(series) >= hdf5_search.SERIES for series in by_series(images).values()):
            return self._named(file, choices, images, [], taken)
        raise invalid(
            f"{file.filename} is neither DXchange nor NXtomo. Name its datasets with --projections, --angles, and "
            "either --image-key or --flats and --darks. Its stacks of frames: "
            f"{listed(hdf5_search.stacks(file).values()) or 'none'}."
        )

    def _named(
        self,
        file: h5py.File,
        choices: Choices,
        names: list[PurePath],
        chosen: list[Sequence[PurePath]],
        taken: Sequence[str],
    ) -> Contents:
        others = [
            name
            for locator in taken
            for name in hdf5_search.matching(file, locator) or hdf5_search.several(file, locator)
        ]
        named = NamedFrames(file.filename, names, lambda name: self._frames(file, [name]), chosen, others)
        named.refuse_a_further_axis(
            lambda name: "axis1" if file[str(name)].shape[1:-2] > (1,) else None, choices.angle_range is not None
        )
        return named

    def _frames(self, file: h5py.File, names: Sequence[PurePath | str]) -> Frames:
        return [frame for name in names for frame in without_spare_places(file, str(name), self._files)]

    def _references(self, kind: FrameKind, locator: str, notes: list[str]) -> Frames:
        path, inside = self._split(locator)
        if (
            is_file(path)
            and h5py.is_hdf5(path)
            and (names := hdf5_search.references(file := self._files.open(path), inside, kind))
        ):
            if inside is None:
                found = [PurePath(name) for name in names]
                self._require_label(kind, path, found, len(self._frames(file, names)), f"{path}::{pattern_of(found)}")
            notes.append(
                f"The {kind} are {inside or listed(names)}" + ("." if path == self._path else f" of {path.name}.")
            )
            return self._frames(file, names)
        notes.append(f"The {kind} are from {path.name}.")
        if not exists(path) and (paths := self._tiffs(locator)):
            return [frame for one in paths for frame in self._read_tiff(one)]
        other = self._contents(path, Choices(entry=inside))
        if any(frames := other.frames(kind)) and not (len(frames) == 1 and frames[0] and frames[0].is_blank()):
            skipped = getattr(other.recorded(), f"skip_{kind}", ())
            return [frame for index, frame in enumerate(frames) if index not in skipped]
        # Flats and darks are often recorded as a scan of their own.
        if not (unlabelled := list(filter(None, other.frames("projections")))):
            raise invalid(f"{path} has no {kind}. Name a dataset of them as {path}::/DATASET, or TIFFs by a pattern.")
        found = other.projection_names()
        where = f"{path}::{pattern_of(found)}" if is_file(path) and h5py.is_hdf5(path) else pattern_of(found)
        self._require_label(kind, path, found, len(unlabelled), where, other.records_a_turn())
        return unlabelled

    def _require_label(
        self, kind: FrameKind, path: Path, inside: Sequence[PurePath], frames: int, where: str, turns: bool = False
    ) -> None:
        """Pixels cannot show that frames are no projections. So a name must say it, unless there is only one."""
        names = path.resolve().stem, inside[0].name
        scan = PurePath(self._path.resolve().stem)
        if frames > 1 and (turns or not any(says_only(kind, PurePath(name), scan) for name in names)):
            raise invalid(
                f"{path} has no frames that are labelled as {kind}, and its {frames} frames may be projections"
                f"{', since its stage turns' * turns}. Give a file that has {kind}. Only if these frames were all "
                f"taken without {_ABSENT[kind]}, name them as '{where}{'*' * exists(Path(where))}'."
            )

    def _angles(self, locator: str, contents: Contents) -> AngleList:
        path, inside = self._split(locator, ndim=1)
        if inside is not None:
            return self._listed_angles(self._files.open(path), inside, contents)
        if exists(path) and not is_dir(path) and not h5py.is_hdf5(path):
            self._lists.append(path)
            return read_angles(path)
        if is_file(path) and hdf5_search.is_plain(self._files.open(path)):
            raise invalid(f"{path} is not a scan. Name its list of angles as {path}::/DATASET.")
        other = self._contents(path, Choices())
        if (angles := other.angles()) is None:
            raise invalid(f"{path} has no angles.")
        if (labels := other.labels()) is not None and other.lists_every_frame(angles):
            return dataclasses.replace(angles, values=of_projections(angles.values, labels))
        return angles

    def _listed_angles(self, file: h5py.File, where: str, contents: Contents) -> AngleList:
        """Of one dataset, or of one for each part of the scan."""
        own = self._files.opened.get(self._path)
        stacks = [hdf5.find(own, str(name)) for name in contents.projection_names()] if own else []
        if not (names := hdf5_search.several(file, where, ndim=1)):
            return hdf5_lists.angle_list(hdf5.require(file, where), stacks[0] if len(stacks) == 1 else None)
        parts = [hdf5_lists.angle_list(hdf5.require(file, str(name))) for name in names]
        for part, stack in zip(parts[:-1], stacks, strict=False) if len(parts) == len(stacks) else ():
            if stack is not None and (count := count_frames(stack, self._files)) != len(part.values):
                raise invalid(
                    f"{part.name} has {len(part.values)} angles, but {stack.name} has {count} frames. Give one list "
                    "with an angle for each projection."
                )
        if len({part.units for part in parts}) > 1:
            raise invalid(
                f"The lists of --angles have different units: {listed(part.units or 'none' for part in parts)}."
            )
        values, fills = np.concatenate([part.values for part in parts]), (part.fills for part in parts)
        return AngleList(values, parts[0].units, where, fills=frozenset().union(*fills))

    def _split(self, locator: str, ndim: int = 2) -> tuple[Path, str | None]:
        """The file, and the path inside it. That may name several datasets, of at least `ndim` axes."""
        name, separator, inside = locator.partition("::")
        path = Path(name).expanduser()
        if self._folder and not exists(path) and exists(self._folder / path):
            path = self._folder / path
        if separator:
            return path, inside
        if not exists(path) and is_file(self._path) and h5py.is_hdf5(self._path):
            file = self._files.open(self._path)
            if (
                hdf5.get(file, locator) is not None
                or hdf5.broken_link(file, locator)
                or hdf5_search.several(file, locator, ndim)
            ):
                return self._path, locator
            if not self._tiffs(locator):
                raise invalid(f"{locator} is neither a file nor a dataset of {self._path}.")
        return path, None

    def _tiffs(self, locator: str) -> list[Path]:
        """A name that exists in the working directory means that, as in any command. A pattern may mean either."""
        here, there = (
            (tiff.matching(locator, root) or tiff.matching(f"{locator}/*", root)) if root else []
            for root in (Path(), self._folder)
        )
        if here and there and not exists(Path(locator)) and {*map(Path.resolve, here)} != {*map(Path.resolve, there)}:
            raise invalid(
                f"{locator} matches files in the scan's folder, and others in the working directory. Give either "
                f"'{self._path.absolute() / locator}' or '{Path.cwd() / locator}'."
            )
        return here or there


def _reached(file: h5py.File, stopped_early: bool, where: str) -> list[PurePath]:
    """A master file links every data file that was planned, also those that a stopped scan never began."""
    names = hdf5_search.matching(file, where)
    gone = list(itertools.takewhile(lambda name: hdf5.broken_link(file, str(name)), reversed(names[1:])))
    if gone and not stopped_early:
        hdf5.refuse_broken_link(file, str(gone[-1]), " If the scan stopped before it, give --stopped-early.")
    return names[: len(names) - len(gone)]


def _elsewhere(choices: Choices) -> dict[FrameKind, str]:
    """The locators of flats and darks that are not among the projections."""
    locators: dict[FrameKind, str | None] = {"flats": choices.flats, "darks": choices.darks}
    return {kind: text for kind, text in locators.items() if text is not None and not FRAME_RANGES.fullmatch(text)}


def _at_most_one(**flags: object) -> None:
    if len(given := [f"--{name.replace('_', '-')}" for name, value in flags.items() if value is not None]) > 1:
        raise invalid(f"Give only one of {' and '.join(given)}.")
