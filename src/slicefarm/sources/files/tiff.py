"""Scans in TIFF files: a folder of them, or one with many pages."""

import glob
import itertools
import re
from collections.abc import Callable, Sequence
from pathlib import Path, PurePath

from slicefarm.model.errors import invalid
from slicefarm.model.paths import is_file
from slicefarm.model.scan import FrameKind
from slicefarm.sources.files import splits
from slicefarm.sources.files.angle_text import read_angles
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import AngleList, Contents, Frame, Frames, listed, reading
from slicefarm.sources.files.further_axes import Selection
from slicefarm.sources.files.named_frames import NamedFrames, in_turn
from slicefarm.sources.files.names import by_series, in_natural_order, path_named, pattern_of
from slicefarm.sources.files.tiff_pages import axis_in, frames_in, pixel_size_um

SUFFIXES = (".tif", ".tiff")
_SIGNATURES = (b"II*\0", b"MM\0*", b"II+\0", b"MM\0+")
_ANGLE_FILE = re.compile(r".*(angle|theta|rotation).*\.(txt|csv|tsv|dat|npy)|.*\.(tlt|rawtlt|ang)|angles", re.I)


def is_tiff(path: Path) -> bool:
    with reading(path), path.open("rb") as file:
        return file.read(4) in _SIGNATURES


def is_read(name: str) -> bool:
    """Whether a folder's reader may use a file of this name."""
    return not name.startswith(".") and (name.lower().endswith(SUFFIXES) or bool(_ANGLE_FILE.fullmatch(name)))


def matching(pattern: str, folder: Path) -> list[Path]:
    """The TIFF files that a pattern such as `flat_*.tif` names."""
    names = map(PurePath, glob.glob(pattern, root_dir=folder))  # noqa: PTH207 (It may be absolute.)
    return [folder / name for name in in_natural_order(list(filter(_is_named_tiff, names)))]


class TiffFile(Contents):
    """One file, whose pages are all projections."""

    def __init__(self, path: Path, selection: Selection) -> None:
        super().__init__(str(path))
        self._path, self._selection, self._frames = path, selection, frames_in(path, selection)

    def frames(self, kind: FrameKind) -> list[Frame]:
        return self._frames if kind == "projections" else []

    def pixel_size_um(self) -> float | None:
        return pixel_size_um(self._path)

    def projection_names(self) -> list[PurePath]:
        return [self._path]

    def refuse_a_first_part(self, has_range: bool) -> None:
        """It has the name of the whole stack, so it is easily taken for that.

        Equally long stacks beside it may also be repeats. A list of angles shows which, but a range fits either.
        """
        folder, own = self._path.parent, PurePath(self._path.name)
        beside = [PurePath(path.name) for path in matching(f"{glob.escape(own.name.partition('.')[0])}*", folder)]
        for rest in by_series([name for name in beside if splits.may_lead(own, [name])]).values():
            pages = [len(frames_in(folder / name, self._selection)) for name in (own, *rest)]
            may_go_on = splits.are_parts(rest[-1], pages) or (has_range and splits.may_be_parts(pages))
            if may_go_on and splits.follows_at_once(own, rest):
                raise invalid(
                    f"{self._path} seems to go on in {rest[0]}. Give the folder {folder} in its place, with "
                    f"--projections '{pattern_of([own])},{pattern_of(rest)}'. Only if its {pages[0]} frames are one "
                    f"whole scan, add --planned {pages[0]}."
                )


class TiffFolder(NamedFrames):
    """The files in a folder and in the folders directly inside it. `taken` are the user's flats and darks."""

    def __init__(
        self, folder: Path, choices: Choices, read: Callable[[Path], Frames], taken: Sequence[Path] = ()
    ) -> None:
        self._folder, pattern = folder, choices.projections
        with reading(folder):
            found = itertools.chain(*(glob.glob(depth, root_dir=folder) for depth in ("*", "*/*")))  # noqa: PTH207 (Quicker.)
            self._all = list(map(path_named, sorted(found)))
        if not (tiffs := list(filter(_is_named_tiff, self._all))):
            inside = [name for name in self._all if name.suffix.lower() in (".h5", ".hdf5", ".nx", ".nxs")]
            raise invalid(f"{folder} has no TIFF files." + (f" Name one scan: {listed(inside)}." if inside else ""))
        chosen = (
            in_turn(pattern, lambda one: self._inside(matching(one, folder) or matching(one, Path())))
            if pattern
            else []
        )
        if pattern is not None and not chosen:
            raise invalid(f"No TIFF file in {folder} matches --projections {pattern}.")
        super().__init__(
            str(folder),
            tiffs,
            lambda name: read(folder / name),
            chosen,
            self._inside(taken),
            choices.sinograms,
        )
        self.refuse_a_further_axis(lambda name: axis_in(folder / name), choices.angle_range is not None)

    def projection_names(self) -> list[PurePath]:
        return [self._folder / name for name in self.names["projections"]]

    def angles(self) -> AngleList | None:
        lists = [name for name in self._all if _ANGLE_FILE.fullmatch(name.name) and is_file(self._folder / name)]
        if len(lists) > 1:
            raise invalid(f"{self.name} has several lists of angles: {listed(lists)}. Choose one with --angles.")
        if lists and self.has_other_scans:
            raise invalid(
                f"{lists[0]} in {self.name} may be another scan's. Give this one's --angles or --angle-range."
            )
        self.lists = [self._folder / name for name in lists]
        return read_angles(self.lists[0]) if lists else None

    def pixel_size_um(self) -> float | None:
        return pixel_size_um(self._folder / self.names["projections"][0])

    def _inside(self, paths: Sequence[Path]) -> list[PurePath]:
        """From the folder, or else from the root."""
        folder, whole = self._folder.absolute(), map(Path.absolute, paths)
        return [path.relative_to(folder) if path.is_relative_to(folder) else path for path in whole]


def _is_named_tiff(name: PurePath) -> bool:
    return name.suffix.lower() in SUFFIXES
