"""Looks at the files that stream documents name, with the readers of `submit --follow`. It runs in `reader`'s process.

Each look opens the files afresh, and yields a result for each place: a `Problem` if that cannot be had yet. A document
may come before a shared file system shows its frames. So while a file is open, zeros at its end may be places that are
only set aside. They are believed once more follows, or the file is closed, or the look is the `last`.
"""

import contextlib
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from urllib.parse import unquote

import numpy as np

from slicefarm.bluesky.runs import Resource
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import is_file
from slicefarm.sources.files import hdf5, hdf5_lists
from slicefarm.sources.files.contents import Frame, reading
from slicefarm.sources.files.further_axes import Selection
from slicefarm.sources.files.hdf5_frames import DatasetStack, count_frames, frames_at
from slicefarm.sources.files.hdf5_writers import is_marked_open
from slicefarm.sources.files.stamps import Stamps, stamping
from slicefarm.sources.files.tiff_pages import frames_in

HDF5, TIFF = "application/x-hdf5", "multipart/related;type=image/tiff"
_FILE_URI = re.compile("file:(?://[^/]*)?(/.*)", re.DOTALL)
_UNWRITTEN, _ANEW = "It has not been written.", "It has been written anew."
_BATCH_FRAMES, _BATCH_BYTES = 256, 1 << 26


def require_readable(resource: Resource) -> None:
    if resource.mimetype not in (HDF5, TIFF) or not _FILE_URI.fullmatch(resource.uri):
        raise invalid(f"{resource.uri} is {resource.mimetype}, but only HDF5 and TIFF files on this machine are read.")


class Files:
    def __init__(self) -> None:
        self._witnesses: dict[Resource, tuple[int, bytes]] = {}
        """The first frame with any light, by its place and its middle row. A later run may write the same files."""
        self._angles: dict[Resource, dict[int, float]] = {}
        """Those that were given."""

    def camera_ids(self, resource: Resource, places: Sequence[int], last: bool) -> Iterator[int | Problem | None]:
        """Of frames that are whole. None if the file records none."""
        with self._frames(resource, places, last) as frames:
            yield from (frame if isinstance(frame, Problem) else frame.facts.id for frame in frames)

    def pixels(self, resource: Resource, places: Sequence[int], last: bool) -> Iterator[np.ndarray | Problem]:
        """A caller may take long over them, so each batch is read, and then the file is checked again."""
        while places:
            batch, size_bytes = list[np.ndarray | Problem](), 0
            with self._frames(resource, places[:_BATCH_FRAMES], last) as frames:
                for frame in frames:
                    batch.append(found := _pixels_of(frame))
                    if (size_bytes := size_bytes + getattr(found, "nbytes", 0)) >= _BATCH_BYTES:
                        break
            with self._frames(resource, [], last):
                places = places[len(batch) :]
            yield from batch

    def angles(self, resource: Resource, places: Sequence[int], last: bool) -> Iterator[float | Problem]:
        if resource.mimetype != HDF5:
            raise invalid("Angles are read only from HDF5 files.")
        path, reached = _path_of(resource.uri), Stamps()
        with hdf5.Hdf5Files(writer="alive") as files, reading(path, *hdf5.FAILURES), stamping(reached):
            found = hdf5_lists.angle_list(hdf5.require(files.open(path), resource.part))
        count = len(found.values)
        if not last and _are_open(reached):
            are_fills = np.isin(found.values, list(found.fills)) | np.isnan(found.values)
            count = len(np.trim_zeros(~are_fills, "b"))
        given = self._angles.setdefault(resource, {})
        if max(given, default=-1) >= len(found.values) or found.values[[*given]].tolist() != [*given.values()]:
            raise invalid(_ANEW)
        for place in places:
            is_there = place < count and np.isfinite(found.values[place])
            yield given.setdefault(place, float(found.values[place])) if is_there else invalid(_UNWRITTEN)

    @contextlib.contextmanager
    def _frames(self, resource: Resource, places: Sequence[int], last: bool) -> Iterator[Sequence[Frame | Problem]]:
        known = self._witnesses.get(resource)
        with _whole_frames(resource, [*places, *(known or ())[:1]], last) as frames:
            if known and (isinstance(witness := frames[-1], Problem) or _middle_row(witness) != known[1]):
                raise witness if isinstance(witness, Problem) else invalid(_ANEW)
            for place, frame in () if known else zip(places, frames, strict=True):
                if isinstance(frame, Frame) and any(row := _middle_row(frame)):
                    self._witnesses[resource] = place, row
                    break
            yield frames[: len(places)]


def _pixels_of(frame: Frame | Problem) -> np.ndarray | Problem:
    try:
        return frame if isinstance(frame, Problem) else frame.read()
    except Problem as problem:
        return problem


def _middle_row(frame: Frame) -> bytes:
    middle = frame.stack.frame_shape[0] // 2
    return frame.read(range(middle, middle + 1)).tobytes()


@contextlib.contextmanager
def _whole_frames(resource: Resource, places: Sequence[int], last: bool) -> Iterator[Sequence[Frame | Problem]]:
    if resource.mimetype == TIFF:
        yield [_tiff_frame(resource, place) for place in places]
        return
    path, reached = _path_of(resource.uri), Stamps()
    with hdf5.Hdf5Files(writer="alive") as files, reading(path, *hdf5.FAILURES), stamping(reached):
        file = files.open(path)
        frames = frames_at(file, resource.part, files, places)
        is_open, begun = _are_open(reached), -1
        if is_open and not last:
            end = [count_frames(hdf5.require(file, resource.part), files) - 1] if any(frames) else []
            known = zip([*places, *end], [*frames, *frames_at(file, resource.part, files, end)], strict=True)
            latest_first = sorted(known, key=lambda pair: -pair[0])
            begun = next((place for place, frame in latest_first if frame and not frame.is_blank()), -1)

        def if_whole(frame: Frame | None, place: int) -> Frame | Problem:
            if not frame or (is_open and not last and place > begun):
                return invalid(_UNWRITTEN)
            if is_open and isinstance(frame.stack, DatasetStack) and frame.stack.is_virtual:
                return invalid("It is pieced together from files that are still open.")
            if is_open and not last and frame.facts.ids_name and frame.facts.id is None:
                return invalid("Its id has not been written.")
            return frame

        yield list(map(if_whole, frames, places))


def _tiff_frame(resource: Resource, place: int) -> Frame | Problem:
    try:
        frames = frames_in(path := _path_of(resource.uri, resource.part.format(place)), Selection())
    except Problem as problem:
        return problem
    return frames[0] if len(frames) == 1 else invalid(f"{path} has {len(frames)} frames, and not one.")


def _are_open(reached: Stamps) -> bool:
    return any(is_marked_open(Path(name)) for name in reached)


def _path_of(uri: str, name: str = "") -> Path:
    """Some programs escape a path in its URI, and ophyd-async does not."""
    as_is = _FILE_URI.sub(r"\1", uri)
    spellings = list(dict.fromkeys(Path(folder, name) for folder in (as_is, unquote(as_is))))
    if len(found := list(filter(is_file, spellings))) > 1:
        raise invalid(f"Both {found[0]} and {found[1]} exist, and the URI may mean either.")
    if not found:
        raise invalid(f"There is no file {spellings[0]}.")
    return found[0]
