"""Which files are wholly written. It works by polling, as it must on a network's disk."""

import contextlib
import itertools
import re
import statistics
import time
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path, PurePath

from slicefarm.model.errors import Problem
from slicefarm.model.paths import is_dir
from slicefarm.model.scan import FrameKind
from slicefarm.sources.files import tiff
from slicefarm.sources.files.contents import Frames
from slicefarm.sources.files.further_axes import Selection
from slicefarm.sources.files.stamps import Stamp, Stamps, stamp_of, stamps_in
from slicefarm.sources.files.tiff_pages import frames_in

_REST_S = 0.02
_THREADS = 4
"""So many files of a scan may be written at once, and end in any order."""
_ZEROS_S = 2
"""A writer may give a file its full size first. So one that ends in zeros must stay as it is for this long."""


def own_stamps(path: Path, linked: Iterable[str] = ()) -> Stamps:
    """Of a scan's file or the files of its folder, and of those that it leads to. A log beside them does not count."""
    stamps: Stamps = {str(path): stamp_of(path)}
    if is_dir(path):
        stamps = {name: stamp for name, stamp in stamps_in(path).items() if tiff.is_read(name.rpartition("/")[2])}
    return stamps | {name: stamp_of(name) for name in linked if name not in stamps}


def rest_after_s(pause_s: float) -> float:
    """How long files that look finished must stay as they are, if this was their writer's longest pause."""
    return max(2, 3 * pause_s)


def overwritten_head(times_s: Sequence[float]) -> int:
    """How many of the first files were written anew, in order, well after all the others. One alone may be a repair."""
    earliest = list(itertools.accumulate(times_s, min))
    latest = list(itertools.accumulate(reversed(times_s), max))[::-1]
    counts = (count for count in range(2, len(times_s)) if times_s[0] <= times_s[count - 1])
    return next((count for count in counts if earliest[count - 1] - latest[count] > rest_after_s(0)), 0)


def passed_over(times_s: Sequence[float]) -> int:
    """How many files are from well before the first, if most were written in order from that one on."""
    new = [time_s for time_s in times_s if time_s >= times_s[0] - rest_after_s(0)]
    is_in_order = all(early <= late for early, late in zip(new, new[_THREADS:], strict=False))
    return old if 0 < (old := len(times_s) - len(new)) < len(new) and is_in_order else 0


def left_from_before(times_s: Sequence[float], folder_s: float, references_s: float) -> int:
    """How many files a retake has left, if most were written after a long gap. That alone may be a pause of one scan.

    Two facts rule a pause out. The folder got its last file before the gap's end, so the later ones were overwritten.
    Or the gap follows the first few projections, and the scan's very first flat or dark was written in it.
    """
    ordered = sorted(times_s)
    gaps_s = [after - before for before, after in itertools.pairwise(ordered)]
    for old, gap_s in enumerate(gaps_s[: (len(ordered) - 1) // 2], 1):
        if gap_s > rest_after_s(0) and gap_s > rest_after_s(statistics.median(gaps_s)):
            last_old_s, first_new_s = ordered[old - 1 : old + 1]
            were_first = max(times_s[:old]) == last_old_s
            is_begun_anew = were_first and last_old_s + rest_after_s(0) < references_s <= first_new_s
            if is_begun_anew or ordered[0] < folder_s < first_new_s - rest_after_s(0):
                return old
    return 0


class Succession:
    """HDF5 may show a frame that is only partly written. It is whole once its writer has begun another."""

    def __init__(self) -> None:
        self.begun = self._earlier = self._left = Counter[FrameKind]()

    def whole(self, begun: Mapping[FrameKind, int]) -> dict[FrameKind, int]:
        """From how many of each kind one look finds begun.

        A look reads the kinds one by one, so a frame that is new in it surely came after only those of two looks ago.
        """
        if Counter(begun) - self.begun:
            self._left = self._earlier
        self._earlier, self.begun = self.begun, Counter(begun)
        return {kind: min(count, max(count - 1, self._left[kind])) for kind, count in begun.items()}


@dataclass
class Counting:
    """Files whose names count up by one, in a folder with these `others`."""

    before: str
    first: str
    after: str
    others: set[str]

    @classmethod
    def of(cls, files: Sequence[PurePath], folder: Collection[str]) -> "Counting | None":
        paths = list(map(str, files))
        others = set(folder).difference(paths)
        ways = (
            cls(paths[0][: at.start()], at[0], paths[0][at.end() :], others) for at in re.finditer("[0-9]+", paths[0])
        )
        return next((way for way in ways if len(paths) > 1 and way.count_in(folder) == len(paths)), None)

    def path_of(self, number: int) -> str:
        return f"{self.before}{int(self.first) + number:0{len(self.first)}}{self.after}"

    def count_in(self, folder: Collection[str]) -> int | None:
        """None if there is a gap, or any other file has come or gone."""
        count = len(folder) - len(self.others)
        return count if self.others.union(map(self.path_of, range(count))) == set(folder) else None


@dataclass
class _File:
    stamp: Stamp
    since_s: float
    frames: Frames | None = None


class SettledTiffs:
    def __init__(self, selection: Selection) -> None:
        self._selection, self._files, self._now_s = selection, dict[str, _File](), 0.0

    def refresh(self, folder: Path) -> Stamps:
        """New files are listed again a moment later, so that they count at once if they are at rest."""
        stamps = self._list(folder)
        if all(file.since_s <= self._now_s - _REST_S for file in self._files.values()):
            return stamps
        time.sleep(_REST_S)
        return self._list(folder)

    def _list(self, folder: Path) -> Stamps:
        self._now_s, known, stamps = time.monotonic(), self._files, own_stamps(folder)
        self._files = {
            path: known[path] if path in known and known[path].stamp == stamp else _File(stamp, self._now_s)
            for path, stamp in stamps.items()
            if stamp
        }
        return stamps

    @property
    def paths(self) -> Collection[str]:
        return self._files.keys()

    def stamp(self, path: Path | None) -> Stamp | None:
        return file.stamp if (file := self._files.get(str(path))) else None

    def frames(self, path: Path) -> Frames:
        """One unwritten frame, unless the file has all its pixels and has not changed since the listing before."""
        if (file := self._files.get(str(path))) and not file.frames and file.since_s < self._now_s:
            with contextlib.suppress(Problem):
                last = (frames := frames_in(path, self._selection))[-1]
                if last.read(range(last.stack.frame_shape[0])[-1:]).any():
                    file.frames = [*frames[:-1], last._replace(has_counts=True)]
                elif max(self._now_s - file.since_s, file.stamp.age_s) > _ZEROS_S:
                    file.frames = frames
        return (file and file.frames) or [None]
