"""A scan whose files are still being written. Each *look* opens them afresh, as the reader of finished files does.

A scan must be declared before its first frame is sent. So it is assembled from the *plan*, with a stand-in for every
frame, and real frames take the stand-ins' places once they are whole. The finished files may still turn out to hold
another scan than was planned. `ending` says so, before the last frame is sent.
"""

import contextlib
import functools
import gc
from collections.abc import Callable, Collection, Generator, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import is_dir
from slicefarm.model.records import digest_of
from slicefarm.model.scan import FRAME_KINDS, FrameKind
from slicefarm.sources.files import hdf5
from slicefarm.sources.files.assembly import assemble
from slicefarm.sources.files.awaited import Awaited
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import Frame, Frames, reading
from slicefarm.sources.files.file_scan import FileScan
from slicefarm.sources.files.further_axes import Selection
from slicefarm.sources.files.hdf5_frames import DatasetStack
from slicefarm.sources.files.names import parse_ahead
from slicefarm.sources.files.opening import Opening
from slicefarm.sources.files.places import places_of
from slicefarm.sources.files.plans import NEARLY_HALF_A_TURN_DEG, planned_projections, unlike
from slicefarm.sources.files.settling import Counting, SettledTiffs, Stamp, Succession, is_locked, stamp_of, stamps_in
from slicefarm.sources.source import Pixels, read_frame

Slot = tuple[FrameKind, int]
_Whole = Callable[[FrameKind, int], Frame | None]
"""Gives a frame of the files, if it is whole."""
_OPEN = "Its writer has not closed it."


class Look:
    """What the files hold at one moment."""

    def __init__(self, opening: Opening, files: hdf5.Hdf5Files, choices: Choices) -> None:
        self.opening, self._files, self._choices = opening, files, choices
        self.contents = opening.contents(choices)
        self.frames = functools.cache(self._frames)

    def _frames(self, kind: FrameKind) -> Frames:
        borrowed = self.opening.borrowed(kind, self.contents, self._choices)
        return self.contents.frames(kind) if borrowed is None else borrowed

    @property
    def has_a_writer(self) -> bool:
        """Only HDF5 shows that."""
        return any(file.swmr_mode for file in self._files.opened.values())

    def before_a_gap(self) -> int:
        """How many projections there are before the first one that their ids or names show to be missing."""
        count = len(self.frames("projections"))
        places = places_of(self.contents.frame_ids(), count, None)
        return 0 if places is None else int((places == np.arange(count)).sum())


class Survey(NamedTuple):
    """What a look shows before anything is sent."""

    stamps: object
    plan: FileScan | None = None
    projections: int = 0
    has_ended: bool = False
    lack: str = ""
    """Why the files cannot be finished yet."""


class Ending(NamedTuple):
    differences: list[str]
    """From the plan, in words."""
    rewritten: list[tuple[Slot, str]]
    """The frames whose TIFF files have changed since they were read, with their digests now."""


class GrowingScan:
    """`planned` is what the user says about the numbers of frames. Only one thread may use this at a time."""

    def __init__(self, path: Path, choices: Choices, planned: Mapping[FrameKind, int]) -> None:
        self.path, self.choices, self.planned = path, choices, planned
        self._selection = Selection(choices.select, choices.window)
        self._tiffs = SettledTiffs(self._selection)
        self._awaited: dict[str, Awaited] = {}
        self._was_followable = False
        self._folders_plan: int | None = None
        """A list of angles that was seen ahead of the frames stays the plan once they have caught up."""
        self._wanted = set[Slot]()
        self._counting: Counting | None = None
        self.stamps: object = None
        """It changes whenever a look finds that the files have."""
        self.trouble = ""
        """Why the last look failed. Files that are being written may be unreadable for a moment."""
        self._succession = Succession()
        self._read: dict[Slot, tuple[object, Stamp | None]] = {}
        """Where each frame was read from, and how its TIFF file stood then."""

    @contextlib.contextmanager
    def _look(self) -> Iterator[Look]:
        self.stamps, self.trouble = self._tiffs.refresh(self.path) if is_dir(self.path) else stamp_of(self.path), ""
        files = hdf5.Hdf5Files(self._selection, writer="alive")
        try:
            with files, reading(self.path, *hdf5.FAILURES):
                yield Look(
                    Opening(self.path, files, self._tiffs.frames), files, replace(self.choices, stopped_early=True)
                )
        except Problem as problem:
            self.trouble, self._counting = str(problem), None
            raise

    def survey(self) -> Survey:
        try:
            with self._look() as look:
                there = {kind: len(list(filter(None, look.frames(kind)))) for kind in self._kinds}
                given, projections = look.opening.angles(self.choices), there["projections"]
                count = self.planned.get("projections") or planned_projections(
                    look.contents, given, projections, self.choices
                )
                count = count or self._folders_plan
                self._was_followable |= look.has_a_writer
                if count and (look.has_a_writer or is_dir(self.path)) and (plan := self._plan(look, count)):
                    self._folders_plan = count if is_dir(self.path) else None
                    return Survey(self.stamps, plan, projections)
                is_open = look.has_a_writer or is_locked(self.path)
                is_short = any(
                    there[kind] < (count if kind == "projections" else self._planned(look, kind))
                    for kind in there
                    if count
                )
        except Problem:  # The files that it links to may be the ones that grow.
            return Survey((self.stamps, stamps_in(self.path.parent, depth=0)), lack=self.trouble)
        if self.choices.angle_range and not count:
            raise invalid("A range fits any number of projections. Say how many are to come, as in --planned 1800.")
        if is_open or is_short:
            return Survey(self.stamps, lack=_OPEN if is_open else "It has fewer frames than were planned.")
        return Survey(self.stamps, has_ended=not is_dir(self.path) and bool(count or self._was_followable))

    def is_whole(self) -> bool:
        """Whether the files are closed, and hold a scan that lacks nothing, as far as they or the user say."""
        with contextlib.suppress(Problem), self._look() as look:
            references = (kind for kind in self._kinds if kind != "projections")
            if look.has_a_writer or is_locked(self.path):
                return False
            if any(len(list(filter(None, look.frames(kind)))) < self._planned(look, kind) for kind in references):
                return False
            scan = look.opening.scan(look.contents, replace(self.choices, stopped_early=False)).settings
            covers = np.ptp(scan.first_volume.angles_deg) > NEARLY_HALF_A_TURN_DEG
            return bool(look.contents.recorded() or (covers and not scan.lost_frames and not scan.blank_projections))
        return False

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

        def awaited(kind: FrameKind, number: int) -> Frames:
            stand_in = next((frame for frame in look.frames(kind) if frame and not frame.is_blank()), first)
            stack = self._awaited[kind] = Awaited(kind, stand_in)
            return [Frame(stack, index) for index in range(number)]

        numbers: dict[FrameKind, int] = {
            kind: self._planned(look, kind) for kind in self._kinds if kind != "projections"
        }
        references = {kind: awaited(kind, number) for kind, number in numbers.items() if number}
        return assemble(
            look.contents, awaited("projections", count), choices, look.opening.angles(choices), references, []
        )

    def whole_frames(self, scan: FileScan, wanted: Collection[Slot]) -> Generator[tuple[Slot, Pixels], None, None]:
        """Those of the planned `scan` that are wanted, and wholly written by now."""
        with contextlib.suppress(Problem), contextlib.ExitStack() as looking:
            is_more = not self._wanted.issuperset(wanted)  # Flats that are there already may then be among them.
            self._wanted = set(wanted)
            whole = (None if is_more else self._counted_on()) or self._whole(looking.enter_context(self._look()))
            for slot in wanted:
                frame = scan.frame(*slot)
                if stack := self._awaited.get(frame.stack.name):
                    if not (real := whole(stack.kind, frame.number)):
                        continue
                    stack.show(frame := real)
                pixels = read_frame(scan, *slot)
                self._read[slot] = _origin(frame), self._tiffs.stamp(frame.stack.path)
                yield slot, pixels

    def ending(self, planned: FileScan, is_last_try: bool) -> Ending | None:
        """None until the files are finished. tomoscan closes its file, and only then adds the angles."""
        with contextlib.suppress(Problem), _collecting_later(), self._look() as look:
            if look.has_a_writer or is_locked(self.path):
                raise invalid(_OPEN)
            if is_last_try or self.choices.angles or self.choices.angle_range or look.contents.angles():
                return self._compared(planned, look.opening.scan(look.contents, replace(self.choices, planned=None)))
        return None

    def _compared(self, planned: FileScan, finished: FileScan) -> Ending:
        if differences := unlike(planned.settings, finished.settings):
            return Ending(differences, [])
        rewritten = []
        for slot, (origin, stamp) in self._read.items():
            if _origin(frame := finished.frame(*slot)) != origin:
                return Ending([f"its {slot[0]} in another order"], [])
            if self._tiffs.stamp(frame.stack.path) != stamp:
                rewritten.append((slot, digest_of(read_frame(finished, *slot).tobytes())))
        return Ending([], rewritten)

    def _counted_on(self) -> _Whole | None:
        """A look reads every name in a folder. That can be spared while the only new files are the next projections."""
        if not self._counting or (count := self._counting.count_in(stamps := self._tiffs.refresh(self.path))) is None:
            return None
        self.stamps, path_of = stamps, self._counting.path_of

        def whole(kind: FrameKind, number: int) -> Frame | None:
            if kind != "projections" or number >= count:
                return None
            parse_ahead((path := Path(path_of(number))).relative_to(self.path))
            return self._tiffs.frames(path)[0]

        return whole

    def _whole(self, look: Look) -> _Whole:
        kinds = [stack.kind for stack in self._awaited.values()]
        if look.has_a_writer:
            known = self._succession.begun
            whole = self._succession.whole({kind: _begun(look.frames(kind), known[kind]) for kind in kinds})
        else:
            whole = {kind: [*look.frames(kind), None].index(None) for kind in kinds}
        whole["projections"] = min(whole["projections"], look.before_a_gap())
        files, others = look.contents.projection_names(), (kind for kind in kinds if kind != "projections")
        may_count_on = len(files) == len(look.frames("projections")) and all(all(look.frames(kind)) for kind in others)
        self._counting = Counting.of(files, self._tiffs.paths) if is_dir(self.path) and may_count_on else None
        return lambda kind, number: look.frames(kind)[number] if number < whole[kind] else None


@contextlib.contextmanager
def _collecting_later() -> Iterator[None]:
    """A full collection would add a tenth of a second to the tail."""
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


def _begun(frames: Frames, known: int) -> int:
    """Zeros may be a place that is only set aside. So may the fill value of a frame that HDF5 pieces together."""
    for index, frame in enumerate(frames[known:], known):
        if not frame or (isinstance(frame.stack, DatasetStack) and frame.stack.is_virtual) or frame.is_blank():
            return index
    return len(frames)


def _origin(frame: Frame) -> object:
    return frame.stack.path, frame.stack.name, frame.number
