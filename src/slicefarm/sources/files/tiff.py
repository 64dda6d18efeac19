"""Scans in TIFF files: a folder of them, or one with many pages."""

import contextlib
import glob
import itertools
import re
from collections.abc import Sequence
from pathlib import Path, PurePath

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.scan import MAX_ANGLES, FrameKind
from slicefarm.sources.files import tiff_names
from slicefarm.sources.files.angle_text import read_angles
from slicefarm.sources.files.contents import AngleList, Contents, Frame, FrameIds, NameField, listed, reading
from slicefarm.sources.files.tiff_pages import frames_in, pixel_size_um

_SIGNATURES = (b"II*\0", b"MM\0*", b"II+\0", b"MM\0+")
_ANGLE_FILE = re.compile(r".*(angle|theta|rotation).*\.(txt|csv|tsv|dat|npy)|.*\.(tlt|rawtlt|ang)|angles", re.I)


def is_tiff(path: Path) -> bool:
    with reading(path), path.open("rb") as file:
        return file.read(4) in _SIGNATURES


def matching(pattern: str, folder: Path) -> list[Path]:
    """The TIFF files that a pattern such as `flat_*.tif` names."""
    names = map(PurePath, glob.glob(pattern, root_dir=folder))  # noqa: PTH207 (It may be absolute.)
    return [folder / name for name in tiff_names.in_natural_order(list(filter(_is_named_tiff, names)))]


class TiffFiles(Contents):
    """Files that are all projections, in the order given."""

    def __init__(self, name: str, projections: Sequence[Path]) -> None:
        super().__init__(name)
        self._paths: dict[FrameKind, Sequence[Path]] = {"projections": projections, "flats": [], "darks": []}
        self._frames: dict[Path, list[Frame]] = {}
        self._wrap: tiff_names.Wrap | None = None

    def frames(self, kind: FrameKind) -> list[Frame]:
        return [frame for path in self._paths[kind] for frame in self._frames_in(path)]

    def frame_ids(self) -> FrameIds | None:
        if (numbers := self._counter()) is None:
            return None
        ends = map(tiff_names.last_number, (*self._paths["flats"], *self._paths["darks"]))
        others = [number for number in ends if number is not None]
        if (wrap := self._wrap) and wrap.certain:
            return FrameIds(list(map(wrap.unwrapped, numbers)), list(map(wrap.unwrapped, others)))
        return FrameIds(numbers, others, may_wrap=wrap is not None)

    def name_fields(self) -> list[NameField]:
        return tiff_names.fields(self._paths["projections"])

    def pixel_size_um(self) -> float | None:
        return pixel_size_um(self._paths["projections"][0])

    def _counter(self) -> list[int] | None:
        return tiff_names.counter([PurePath(path.name) for path in self._paths["projections"]])

    def _frames_in(self, path: Path) -> list[Frame]:
        if path not in self._frames:
            self._frames[path] = frames_in(path)
        return self._frames[path]


class TiffFolder(TiffFiles):
    """The files in a folder and in the folders directly inside it, told apart by their names.

    `projections` is the user's pattern for those. `taken` are files that the user has named as flats or darks.
    """

    def __init__(self, folder: Path, projections: str | None = None, taken: Sequence[Path] = ()) -> None:
        super().__init__(str(folder), [])
        self._folder = folder
        with reading(folder):
            paths = itertools.chain(folder.glob("[!.]*"), folder.glob("[!.]*/[!.]*"))
            self._names = tiff_names.in_natural_order([path.relative_to(folder) for path in paths])
        if not (tiffs := list(filter(_is_named_tiff, self._names))):
            inside = [name for name in self._names if name.suffix.lower() in (".h5", ".hdf5", ".nx", ".nxs")]
            raise invalid(f"{folder} has no TIFF files." + (f" Name one scan: {listed(inside)}." if inside else ""))
        chosen = [] if projections is None else matching(projections, folder) or matching(projections, Path())
        if projections is not None and not chosen:
            raise invalid(f"No TIFF file in {folder} matches --projections {projections}.")
        named = {path.absolute() for path in (*taken, *chosen)}
        kinds = {
            kind: [name for name in names if (folder / name).absolute() not in named]
            for kind, names in tiff_names.by_kind(tiffs).items()
        }
        self._paths = {kind: [folder / name for name in kinds[kind]] for kind in self._paths}
        self._paths["projections"] = chosen or self._main_series(kinds["projections"])
        if (count := len(self._paths["projections"])) > MAX_ANGLES:
            raise invalid(f"{folder} has {count} files of projections, but a scan can have at most {MAX_ANGLES}.")
        self._follow_wrap()

    def frames(self, kind: FrameKind) -> list[Frame]:
        if kind == "projections" and not self._paths[kind]:
            raise invalid(
                f"The TIFF files in {self.name} are all named like flats, darks or results. Give the scan's own "
                "folder, or name the projections with --projections 'PATTERN'."
            )
        if kind != "projections":
            series = tiff_names.by_series([path.relative_to(self._folder) for path in self._paths[kind]])
            if len(series) > 1:
                self.notes.append(f"The {kind} are in {len(series)} series, and all are averaged: {listed(series)}.")
        return super().frames(kind)

    def angles(self) -> AngleList | None:
        lists = [name for name in self._names if _ANGLE_FILE.fullmatch(name.name) and (self._folder / name).is_file()]
        if len(lists) > 1:
            raise invalid(f"{self.name} has several lists of angles: {listed(lists)}. Choose one with --angles.")
        self.lists = [self._folder / name for name in lists]
        return read_angles(self.lists[0]) if lists else None

    def _follow_wrap(self) -> None:
        numbers, paths = self._counter() or [], self._paths["projections"]
        self._wrap = tiff_names.wrap_of(numbers)
        if self._wrap and self._wrap.certain:
            start = numbers.index(self._wrap.first)
            self._paths["projections"] = [*paths[start:], *paths[:start]]
            self.notes.append(
                f"The counter wraps from {paths[-1].name} to {paths[0].name}, so the scan is taken to begin with "
                f"{paths[start].name}."
            )

    def _main_series(self, names: list[PurePath]) -> list[Path]:
        """The one series with several frames. Lone images beside it are strays."""
        series = tiff_names.by_series(names)
        long = [pattern for pattern, some in series.items() if len(some) > 1 or self._is_stack(some[0])]
        if len(candidates := long or list(series)) > 1:
            found = listed(f"{pattern} ({len(series[pattern])})" for pattern in candidates)
            raise invalid(
                f"{self.name} has several series of TIFF files: {found}. Choose one with --projections 'PATTERN'. "
                "If the others are flats or darks, name them with --flats and --darks."
            )
        main = series.pop(candidates[0]) if candidates else []
        if len(main) > 1 and all(len(set(field)) < len(main) for field in tiff_names.changing_numbers(main)):
            raise invalid(
                f"No one number counts through {candidates[0]} in {self.name}, so these may be several scans. "
                "Choose the files with --projections 'PATTERN'."
            )
        if series:
            self.notes.append(f"Left out, as not of the series: {listed(some[0] for some in series.values())}.")
        return [self._folder / name for name in main]

    def _is_stack(self, name: PurePath) -> bool:
        with contextlib.suppress(Problem):  # A stray may be anything.
            return len(self._frames_in(self._folder / name)) > 1
        return False


def _is_named_tiff(name: PurePath) -> bool:
    return name.suffix.lower() in (".tif", ".tiff")
