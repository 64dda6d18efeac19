"""A scan whose files are still being written. Each *look* opens them afresh, as the reader of finished files does.

A scan must be declared before its first frame is sent. So it is assembled from the *plan*, with a stand-in for every
frame, and real frames take the stand-ins' places once they are whole. The finished files may still turn out to hold
another scan than was planned, so they are compared with it before the last frame is sent.
"""

import contextlib
import itertools
import math
from collections.abc import Callable, Collection, Generator, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import is_dir
from slicefarm.model.scan import FRAME_KINDS, FrameKind
from slicefarm.sources.files import hdf5
from slicefarm.sources.files.assembly import assemble
from slicefarm.sources.files.awaited import Awaited
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.comparison import Slot, digest_of_pixels
from slicefarm.sources.files.contents import Frame, Frames, reach, reading
from slicefarm.sources.files.facts import IDS_UNUSED, ids_of
from slicefarm.sources.files.file_scan import FileScan
from slicefarm.sources.files.further_axes import Selection
from slicefarm.sources.files.hdf5_frames import DatasetStack
from slicefarm.sources.files.hdf5_writers import is_marked_open
from slicefarm.sources.files.names import parse_ahead
from slicefarm.sources.files.opening import Opening
from slicefarm.sources.files.places import places_of
from slicefarm.sources.files.plans import NEARLY_HALF_A_TURN_DEG, planned_projections
from slicefarm.sources.files.settling import Counting, SettledTiffs, Succession, rest_after_s
from slicefarm.sources.files.stamps import Stamps, stamp_of, stamping
from slicefarm.sources.source import Pixels, read_frame

_Whole = Callable[[FrameKind, int], Frame | None]
"""Gives a frame of the files, if it is whole."""
_OPEN = "Its writer has not closed it."
_THETA_S, _THETA_SHARE = 45, 1 / 6
"""Angles may be added to a closed file. They get most of the usual deadline, or more with a long `quiet_s`."""
_SHORT = "It has fewer frames than were planned."


class Look:
    """What the files hold at one moment."""

    def __init__(self, opening: Opening, files: hdf5.Hdf5Files, choices: Choices) -> None:
        self.opening, self._files, self._choices = opening, files, choices
        self.contents = opening.contents(choices)
        self._frames: dict[FrameKind, Frames] = {}

    def frames(self, kind: FrameKind) -> Frames:
        """No cached method, whose cycle would keep linked files open. HDF5 shows nothing new of an open file."""
        if kind not in self._frames:
            borrowed = self.opening.borrowed(kind, self.contents, self._choices)
            self._frames[kind] = self.contents.frames(kind) if borrowed is None else borrowed
        return self._frames[kind]

    @property
    def has_a_writer(self) -> bool:
        """Only HDF5 shows that."""
        return any(file.swmr_mode for file in self._files.opened.values())

    @property
    def is_laid_out(self) -> bool:
        """Whether the projections are in one HDF5 dataset that cannot grow."""
        file, names = self._files.opened.get(Path(self.contents.name)), self.contents.projection_names()
        stack = hdf5.get(file, str(names[0])) if file and len(names) == 1 else None
        return hdf5.is_numbers(stack) and stack.maxshape == stack.shape

    def before_a_gap(self, planned: int | None) -> int:
        """How many projections there are before the first one that their ids or names show to be missing."""
        count = len(self.frames("projections"))
        if (places := places_of(ids := ids_of(self.contents, ()), count, None)) is None:
            return 0
        is_sound = ids and ids.ran_on and (count == planned or (np.diff(places) > 1).all())
        return count if is_sound else int((places == np.arange(count)).sum())


class Survey(NamedTuple):
    """What a look shows before anything is sent."""

    plan: FileScan | None = None
    projections: int = 0
    awaits_projections: bool = False
    lack: str = ""
    """Why the files cannot be finished yet."""


class GrowingScan:
    """`planned` is what the user says about the numbers of frames. Only one thread may use this at a time."""

    def __init__(self, path: Path, choices: Choices, planned: Mapping[FrameKind, int]) -> None:
        self.path, self.choices, self.planned = path, choices, planned
        self._selection = Selection(choices.select, choices.window)
        self._tiffs = SettledTiffs(self._selection)
        self._awaited: dict[str, Awaited] = {}
        self._count: int | None = None
        """A list of angles that was seen ahead of the frames stays the plan once they have caught up."""
        self._wanted = set[Slot]()
        self._counting: Counting | None = None
        self.stamps = Stamps()
        """Of the scan's files, as the last look found them."""
        self.linked = set[str]()
        """Every HDF5 file that a look has reached, or has missed."""
        self.trouble = ""
        """Why the last look failed. Files that are being written may be unreadable for a moment."""
        self._succession = Succession()
        self.digests: dict[Slot, str] = {}
        """Of the frames that `whole_frames` has given."""
        self.is_retaken = False
        """The first projection with any light is no longer the one that was given. No more frames are given then."""
        self._first_lit: Slot | None = None
        self.may_get_theta = False
        """Its plan came from rotation settings, and a list of angles may yet replace them."""
        self._reached = Stamps()
        self._ahead_s = 0.0
        """The most by which the first frame of a kind was ever seen to be newer than its last."""

    @contextlib.contextmanager
    def _look(self) -> Iterator[Look]:
        files, reached, self.trouble = hdf5.Hdf5Files(self._selection, writer="alive"), Stamps(), ""
        try:
            with files, reading(self.path, *hdf5.FAILURES), stamping(reached):
                self._reached = reached
                is_folder = is_dir(self.path)
                self.stamps = self._tiffs.refresh(self.path) if is_folder else {str(self.path): stamp_of(self.path)}
                yield Look(
                    Opening(self.path, files, self._tiffs.frames), files, replace(self.choices, stopped_early=True)
                )
        except Problem as problem:
            self.trouble, self._counting = str(problem), None
            raise
        finally:
            self.linked.update(reached)
            self.stamps = {name: reached.get(name) or stamp_of(name) for name in self.linked} | self.stamps

    def survey(self) -> Survey:
        try:
            with self._look() as look:
                count = self._planned_projections(look)
                may_follow = look.has_a_writer or (is_dir(self.path) and not self._is_being_overwritten(look))
                if count and may_follow and (plan := self._plan(look, count)):
                    self.may_get_theta = self._may_get_theta(look)
                    return Survey(plan, there := reach(look.frames("projections")), there < count)
                is_open, is_short = look.has_a_writer, count and self._is_short(look, count)
        except Problem:
            return Survey(lack=self.trouble)
        if self.choices.angle_range and not count:
            raise invalid("A range fits any number of projections. Say how many are to come, as in --planned 1800.")
        return Survey(lack=_OPEN if is_open else _SHORT if is_short else "")

    def rest_s(self, quiet_s: float) -> float:
        """How long the files must stay as they are to count as finished.

        It is infinite unless they themselves show the scan's end: they are closed, they say how long it is, and they
        lack nothing. Otherwise only a silence of `quiet_s` tells the end from a pause.
        """
        with contextlib.suppress(Problem), self._look() as look:
            count, contents = self._planned_projections(look), look.contents
            if self._is_open:
                raise invalid(_OPEN)
            if self._is_short(look, count or len(look.frames("projections"))):
                raise invalid(_SHORT)
            scan = look.opening.scan(contents, replace(self.choices, planned=len(look.frames("projections"))))
            if is_dir(self.path):  # Another scan may be under way beside it.
                self.stamps = {str(path): self._tiffs.stamp(path) for path in scan.files}
            if not self._is_open and (contents.recorded() or (self._has_its_end(look, scan) and self._is_full(scan))):
                theta_s = max(_THETA_S, quiet_s * _THETA_SHARE) if self._may_get_theta(look) else 0
                return max(theta_s, rest_after_s(self._longest_pause_s(look, scan, quiet_s)))
        return math.inf

    @property
    def _is_open(self) -> bool:
        return any(is_marked_open(Path(name)) for name in self._reached)

    def _planned_projections(self, look: Look) -> int | None:
        there, given = reach(look.frames("projections")), look.opening.angles(look.contents, self.choices)
        said = self.planned.get("projections") or planned_projections(look.contents, given, there, self.choices)
        self._count = said or (self._count if self._count and there <= self._count else None)
        return self._count

    def _is_short(self, look: Look, count: int) -> bool:
        wanted = {kind: count if kind == "projections" else self._planned(look, kind) for kind in self._kinds}
        has_gaps = any(len(list(filter(None, look.frames(kind)))) < number for kind, number in wanted.items())
        return has_gaps or reach(look.frames("projections")) < count

    def _may_get_theta(self, look: Look) -> bool:
        are_given = self.choices.angles or self.choices.angle_range
        return bool(not are_given and look.contents.rotation() and not look.contents.angles())

    def _has_its_end(self, look: Look, scan: FileScan) -> bool:
        """Angles that grow with the frames fit them at every pause."""
        if self._count or self.digests:
            return True
        if np.ptp(scan.settings.first_volume.angles_deg) <= NEARLY_HALF_A_TURN_DEG:
            return False
        return look.is_laid_out or self._has_a_list_from_before(scan)

    def _has_a_list_from_before(self, scan: FileScan) -> bool:
        """Whether the angles are in a text file that was whole before the last three projections came."""
        of_frames = {frame.stack.path for kind in FRAME_KINDS for frame in _all(scan, kind)}
        lists = [stamp_of(path) for path in scan.files - of_frames if str(path) not in self._reached]
        late = stamp_of(scan.frame("projections", max(0, scan.settings.angles - 3)).stack.path or self.path)
        return any(one and late and one.written_ns < late.written_ns for one in lists)

    def _is_full(self, scan: FileScan) -> bool:
        """Zeros may be yet to be filled, unless they are a counting detector's darks that were seen to come."""
        kinds: list[FrameKind] = ["flats"] if self.digests or is_dir(self.path) else ["flats", "darks"]
        has_zeros = any(frame.is_blank() for kind in kinds for frame in _all(scan, kind)[-1:])
        return not (has_zeros or scan.blanks or scan.settings.lost_frames or scan.settings.blank_projections)

    def _written_s(self, frames: Iterable[Frame | None]) -> list[float]:
        """Of those that are in the folder's TIFF files, or in the files that an HDF5 file leads to."""
        paths = (frame.stack.path for frame in frames if frame)
        stamps = map(self._tiffs.stamp, paths) if is_dir(self.path) else map(self._reached.get, map(str, paths))
        return [stamp.written_ns / 1e9 for stamp in stamps if stamp]

    def _is_being_overwritten(self, look: Look) -> bool:
        """The last frames of some kind are then an earlier acquisition's. Closing flats may be long in coming."""
        ahead_s = {kind: some[0] - some[-1] for kind in self._kinds if (some := self._written_s(look.frames(kind)))}
        self._ahead_s = max([self._ahead_s, *ahead_s.values()])
        return self._ahead_s > rest_after_s(0) or ahead_s.get("projections", 0) > 0

    def _written_in_place_after_s(self, scan: FileScan) -> float:
        """For how long the last projection's file had been there when the first was written, by its folder's time."""
        first, last = (scan.frame("projections", index).stack.path for index in (0, scan.settings.angles - 1))
        written, folder = self._tiffs.stamp(first), stamp_of(last.parent) if last and last != first else None
        return (written.written_ns - folder.written_ns) / 1e9 if written and folder else 0

    def _longest_pause_s(self, look: Look, scan: FileScan, quiet_s: float) -> float:
        """As the files' times show it. If they are half overwritten, that is the time between the two acquisitions.

        Flats and darks from long before the projections make no longer pause than that. Nor does a large file.
        """
        self._is_being_overwritten(look)
        between_s, is_folder = max(self._ahead_s, self._written_in_place_after_s(scan)), is_dir(self.path)
        began_s = min(self._written_s(_all(scan, "projections")), default=0)
        times = sorted(self._written_s(frame for kind in FRAME_KINDS for frame in _all(scan, kind)))
        gaps = [(after - before, after) for before, after in itertools.pairwise(times)]
        pauses = [gap_s for gap_s, end_s in gaps if is_folder and (end_s > began_s or gap_s < quiet_s)]
        return max([*pauses, min(between_s, max(gaps, default=(0, 0))[0])])

    @property
    def _kinds(self) -> list[FrameKind]:
        unused = self.choices.reused | ({"flats"} if self.choices.flat_value is not None else set())
        return [kind for kind in FRAME_KINDS if kind not in unused]

    def _planned(self, look: Look, kind: FrameKind) -> int:
        """How many flats or darks: as the user or the file says, or else those that came before the projections."""
        said = self.planned.get(kind, None if getattr(self.choices, kind) else look.contents.planned(kind))
        frames = look.frames(kind)
        is_placeholder = len(frames) == 1 and frames[0] and frames[0].is_blank()
        return len(frames) * (not is_placeholder) if said is None else said

    def _plan(self, look: Look, count: int) -> FileScan | None:
        """The scan as it will be. That is not known before two projections have come."""
        stored, choices = look.frames("projections"), self.choices
        if len(stored) < 2 or not (first := stored[0]) or not stored[1] or stored[1].is_blank():
            return None
        if choices.window or choices.sinograms or choices.darks_of_flats or look.contents.may_lack_projections():
            return None
        if "darks" in self._kinds and len({dark.facts.exposure_s for dark in look.frames("darks") if dark}) > 1:
            return None  # The flats may have darks of their own, as with --darks-of-flats.

        def awaited(kind: FrameKind, number: int) -> Frames:
            stand_in = next((frame for frame in look.frames(kind) if frame and not frame.is_blank()), first)
            stack = self._awaited[kind] = Awaited(kind, stand_in)
            return [Frame(stack, index, facts=stand_in.facts) for index in range(number)]

        numbers: dict[FrameKind, int] = {
            kind: self._planned(look, kind) for kind in self._kinds if kind != "projections"
        }
        references = {kind: awaited(kind, number) for kind, number in numbers.items() if number}
        angles, part = look.opening.angles(look.contents, choices), self._selection.part(len(stored))
        plan = assemble(look.contents, awaited("projections", count), choices, angles, references, [], part)
        notes = (note for note in plan.settings.notes if IDS_UNUSED not in note)  # A writer saves them later.
        plan.settings = replace(plan.settings, notes=tuple(notes))
        return plan

    def whole_frames(self, scan: FileScan, wanted: Collection[Slot]) -> Generator[tuple[Slot, Pixels], None, None]:
        """Those of the planned `scan` that are wanted, and wholly written by now."""
        with contextlib.suppress(Problem), contextlib.ExitStack() as looking:
            is_more = not self._wanted.issuperset(wanted)  # Flats that are there already may then be among them.
            self._wanted = set(wanted)
            whole = (None if is_more else self._counted_on()) or self._whole(looking.enter_context(self._look()))
            if self._first_lit and (pixels := self._read(scan, whole, self._first_lit)) is not None:
                self.is_retaken |= digest_of_pixels(pixels) != self.digests[self._first_lit]
            for slot in () if self.is_retaken else wanted:
                if (pixels := self._read(scan, whole, slot)) is not None:
                    self.digests[slot] = digest_of_pixels(pixels)
                    if not self._first_lit and slot[0] == "projections" and pixels.any():
                        self._first_lit = slot
                    yield slot, pixels

    def _read(self, scan: FileScan, whole: _Whole, slot: Slot) -> Pixels | None:
        if stack := self._awaited.get((frame := scan.frame(*slot)).stack.name):
            if not (real := whole(stack.kind, frame.number)):
                return None
            stack.show(real)
        return read_frame(scan, *slot)

    def _counted_on(self) -> _Whole | None:
        """A look reads every name in a folder. That can be spared while the only new files are the next projections."""
        if not self._counting or (count := self._counting.count_in(stamps := self._tiffs.refresh(self.path))) is None:
            return None
        self.stamps, path_of = stamps, self._counting.path_of

        def whole(kind: FrameKind, number: int) -> Frame | None:
            if kind != "projections" or number >= count:
                return None
            parse_ahead((path := Path(path_of(number))).relative_to(self.path))
            frame, first = (self._tiffs.frames(one)[0] for one in (path, Path(path_of(0))))
            if frame and first and first.facts.id is not None and frame.facts.id != first.facts.id + number:
                self._counting = None  # A look tells whether a frame was lost.
                return None
            return frame

        return whole

    def _whole(self, look: Look) -> _Whole:
        kinds = [stack.kind for stack in self._awaited.values()]
        if self._is_open:
            known = self._succession.begun
            whole = self._succession.whole({kind: _begun(look.frames(kind), known[kind]) for kind in kinds})
        else:
            whole = {kind: [*look.frames(kind), None].index(None) for kind in kinds}
            whole["projections"] = reach(look.frames("projections")[: whole["projections"]])
        whole["projections"] = min(whole["projections"], look.before_a_gap(self._count))
        files, others = look.contents.projection_names(), (kind for kind in kinds if kind != "projections")
        may_count_on = len(files) == len(look.frames("projections")) and all(all(look.frames(kind)) for kind in others)
        self._counting = Counting.of(files, self._tiffs.paths) if is_dir(self.path) and may_count_on else None
        return lambda kind, number: look.frames(kind)[number] if number < whole[kind] else None


def _all(scan: FileScan, kind: FrameKind) -> list[Frame]:
    return [scan.frame(kind, index) for index in range(scan.settings.count(kind))]


def _begun(frames: Frames, known: int) -> int:
    """Zeros may be a place that is only set aside. So may the fill value of a frame that HDF5 pieces together."""
    for index, frame in enumerate(frames[known:], known):
        if not frame or (isinstance(frame.stack, DatasetStack) and frame.stack.is_virtual) or frame.is_blank():
            return index
    return len(frames)
