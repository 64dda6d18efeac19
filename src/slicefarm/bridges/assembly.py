"""Scans being put together from labelled frames. Pure: frames appear here by serial number, without their pixels.

A protocol decides what each frame is, and then does exactly one thing with it: places it in the open scan, sets it
aside for a person to look at, or drops it.
"""

import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import msgspec

from slicefarm.bridges.pixels import Shape
from slicefarm.model.records import digest_of
from slicefarm.model.scan import FRAME_KINDS, MAX_REFERENCE_FRAMES, FrameKind, ScanSettings
from slicefarm.model.selection import runs_of

NEVER_CAME, NOT_HELD, DAMAGED = "never came", "could not be held", "came damaged"
UNHEARD = "Nothing has come since the connection to the detector was lost. Any frames that it took meanwhile are lost."
_SETTLE_EVERY = 256
SPARED = 1 << 40
"""The first index of closing flats or darks that their series does without."""


class Frame(msgspec.Struct, frozen=True, array_like=True):
    serial: int | None
    """What its pixels are held under. None if there was no room for them."""
    number: int
    """The detector's own: `image_id` or `uniqueId`."""
    shape: Shape


class References(msgspec.Struct):
    """Flats or darks that were taken before the projections."""

    taken: int
    frames: dict[int, Frame] = {}
    """By index, of those that came."""
    may_be_earlier: bool = False
    """They could also be the trailing ones of the scan before."""
    were_taken: bool = False
    """The detector, tomoscan or the ids said so. Options alone do not prove it, if none came."""


class Geometry(msgspec.Struct, frozen=True, kw_only=True):
    angles_deg: tuple[float, ...] = ()
    turning: tuple[float, float, int] | None = None
    """In their place for a series: the first angle, the step, and the most projections."""
    helical_rows_per_turn: float | None = None
    fps: float | None = None
    pixel_size_um: float | None = None
    saturation_value: float | None = None
    dark_value: float | None = None
    flat_value: float | None = None
    """What the detector's control system gives in place of darks or flats."""


class LiveScan(msgspec.Struct, kw_only=True):
    name: str
    number: int = 0
    """Its place in the order of taking, from 1."""
    unseen_after: int | None = None
    """The number of the last earlier scan after which the bridge may have missed something. It borrows only from later
    ones. Spools up to 0.8.0 lack this, so their scans borrow from none."""
    shape: Shape
    geometry: Geometry
    notes: list[str]
    counts: dict[FrameKind, int]
    uncounted: list[FrameKind] = []
    """Kinds of which an unknown number is still to follow. The scan cannot be declared until then."""
    unchecked: dict[FrameKind, int] = {}
    """How many flats and darks lead the scan. Until it is declared, each start looks for damaged ones among them."""
    left_out: dict[FrameKind, int] = {}
    """How many it found. Protocols go on counting slots as if they were there."""
    has_lost_flats: bool = False
    has_lost_darks: bool = False
    """It took some, and none of them is in a slot. It may borrow older ones, but does not lend those on."""
    has_unfit_darks: bool = False
    """Some that led it had another size or type."""
    placed: dict[FrameKind, dict[int, int | None]]
    """By index, the serial number of each frame that is to be sent, and None once it is saved or lost."""
    settled: list[tuple[int, int]] = []
    """In a series, runs of projections that are saved or lost, and have left `placed`. So its state stays small."""
    may_lack_its_last: bool = False
    """The bridge has lost track of the detector since its latest projection."""
    queue: list[tuple[FrameKind, int]] = []
    """Those that delivery has not taken up yet."""
    lost: dict[str, list[tuple[FrameKind, int]]] = {}
    """By cause. Frames that never came are added at the end."""
    ended: bool = False
    doubt: str | None = None
    """Only in a spool of 0.4.0, which gave this warning if some projections could be live view."""
    chosen: dict[str, Any] | None = None
    """The `Choices` that it was taken with. Spools up to 0.7.0 lack them."""
    is_unsure: bool = False
    """The cluster may have frames that count as lost here, such as those that an earlier start did not write down."""

    settings: ScanSettings | None = None
    """Once the cluster has accepted it."""
    acquisition: str | None = None
    """Spools up to 0.10.0 lack this."""
    lenders: dict[FrameKind, str] = {}
    lent_parts: dict[FrameKind, list[int]] = {}
    """The frames that it gets from a lender which lacks some."""

    @property
    def lacks_its_warning(self) -> bool:
        return bool(self.doubt and self.settings and self.doubt not in self.settings.notes)

    @property
    def group(self) -> str:
        return self.name.partition("/")[0]

    @property
    def is_full(self) -> bool:
        known = sum(map(len, self.placed.values())) + sum(last + 1 - first for first, last in self.settled)
        return not self.uncounted and known == sum(self.counts.values())

    @property
    def projections_so_far(self) -> int:
        """Up to the latest that came."""
        return 1 + max([*self.placed["projections"], *(last for _, last in self.settled)], default=-1)

    def knows(self, kind: FrameKind, index: int) -> bool:
        runs = self.settled if kind == "projections" else ()
        return index in self.placed[kind] or any(first <= index <= last for first, last in runs)

    def settle(self) -> None:
        placed, runs = self.placed["projections"], list[tuple[int, int]]()
        for index in (done := [index for index, serial in placed.items() if serial is None]):
            del placed[index]
        for first, last in sorted([*self.settled, *map(tuple, runs_of(done))]):
            runs.append((runs.pop()[0] if runs and runs[-1][1] + 1 == first else first, last))
        self.settled = runs

    def unsaved(self) -> list[tuple[FrameKind, int, int]]:
        frames = ((kind, index, serial) for kind in FRAME_KINDS for index, serial in self.placed[kind].items())
        return [(kind, index, serial) for kind, index, serial in frames if serial is not None]

    def has_lost(self, kind: FrameKind) -> bool:
        return {"flats": self.has_lost_flats, "darks": self.has_lost_darks}.get(kind, False) and not self.placed[kind]

    def was_stopped_before(self, kind: FrameKind) -> bool:
        """It is a series that was seen to end early, and all its frames of that kind were to come last."""
        turning = self.geometry.turning
        is_short = turning and self.counts["projections"] < turning[2] and not self.may_lack_its_last
        never_came = sum(each == kind for each, _ in self.lost.get(NEVER_CAME, ()))
        return bool(is_short) and 0 < never_came == self.counts[kind]

    def lose_all(self, kind: FrameKind) -> None:
        self.has_lost_flats |= kind == "flats"
        self.has_lost_darks |= kind == "darks"

    def lose(self, cause: str, kind: FrameKind, index: int) -> None:
        self.placed[kind][index] = None
        self.lost.setdefault(cause, []).append((kind, index))

    def find(self, kind: FrameKind, index: int) -> None:
        """The cluster has this frame, although an earlier start did not write down that it came."""
        if not self.knows(kind, index):
            self.placed[kind][index] = None
            self.counts[kind] = max(self.counts[kind], index + 1)  # A series may have been ended too early.
            self.ended |= self.is_full

    def leave_out(self, kind: FrameKind, gone: int) -> None:
        """Takes away the slot of a leading flat or dark, before the scan is declared."""

        def moved(slots: list[tuple[FrameKind, int]]) -> list[tuple[FrameKind, int]]:
            return [(each, i - (each == kind and i > gone)) for each, i in slots if (each, i) != (kind, gone)]

        self.placed[kind] = {i - (i > gone): serial for i, serial in self.placed[kind].items() if i != gone}
        self.queue, self.lost = moved(self.queue), {cause: moved(slots) for cause, slots in self.lost.items()}
        self.counts[kind] -= 1
        self.unchecked[kind] -= 1
        self.left_out[kind] = self.left_out.get(kind, 0) + 1
        if not self.placed[kind]:
            self.lose_all(kind)

    def absent(self) -> list[tuple[FrameKind, int]]:
        """Slots of which nothing is known yet. In a series, only those before its latest projection count."""
        stop = self.projections_so_far if self.geometry.turning else self.counts["projections"]
        edges = itertools.pairwise([(-1, -1), *self.settled, (stop, stop)])
        spans = [(kind, range(self.counts[kind])) for kind in FRAME_KINDS if kind != "projections"]
        gaps: list[tuple[FrameKind, range]] = [("projections", range(a + 1, b)) for (_, a), (b, _) in edges]
        slots = ((kind, index) for kind, span in (*spans, *gaps) for index in span)
        return [(kind, index) for kind, index in slots if index not in self.placed[kind]]


class Aside(msgspec.Struct, frozen=True, array_like=True):
    folder: str
    number: int
    serial: int
    may_be_live_view: bool = False


class Remark(msgspec.Struct, frozen=True):
    text: str
    is_loss: bool


class Owner(msgspec.Struct, frozen=True):
    """Whom a start of the bridge takes scans for, and with which `Choices`."""

    stem: str
    chosen: dict[str, Any] | None

    @property
    def group(self) -> str:
        return self.stem.partition("/")[0]

    def takes_as_series(self, projections: int) -> bool:
        """With `--window`, any scan that is longer than that."""
        return projections > ((self.chosen or {}).get("window") or projections)


class Assembly(msgspec.Struct):
    stem: str = ""
    """`GROUP/PREFIX`. A scan is named when it is taken, so that no later start hands it to another group."""
    chosen: dict[str, Any] | None = None
    """Likewise, the `Choices` that new scans get."""
    scans: list[LiveScan] = []
    """Those not yet delivered, oldest first. Only the last can be open."""
    aside: list[Aside] = []
    gone: set[int] = set()
    """Frames that a crash took while they waited for their scan."""
    taken: int = 0
    """How many scans have begun."""
    unseen_after: int = 0
    """How many had begun when the bridge last lost track of the detector."""

    # What the shell has yet to act on.
    dropped: list[int | None] = []
    remarks: list[Remark] = []

    @property
    def open(self) -> LiveScan | None:
        return self.scans[-1] if self.scans and not self.scans[-1].ended else None

    @property
    def owner(self) -> Owner:
        return Owner(self.stem, self.chosen)

    def lose_track(self) -> None:
        """Scans, flats or darks may have been taken unseen, so no later scan borrows from one that has begun by now."""
        self.unseen_after = self.taken
        if self.open:
            self.open.may_lack_its_last = True

    def lend_nothing_across(self, lost: LiveScan) -> None:
        """For a scan that leaves with no trace. It may have had newer flats or darks than the earlier ones."""
        self.unseen_after = max(self.unseen_after, lost.number)
        for scan in self.scans:
            if scan.number > lost.number and scan.unseen_after is not None:
                scan.unseen_after = max(scan.unseen_after, lost.number)

    def begin(
        self,
        label: str,
        source: str,
        shape: Shape,
        plan: Geometry,
        lead: Mapping[FrameKind, References],
        owner: Owner | None = None,
    ) -> None:
        """Opens a scan at its first projection. It declares only the leading flats and darks that are in hand.

        `owner` is for frames that an earlier start may have taken.
        """
        self.end()
        owner = owner or self.owner
        name = f"{owner.stem}-{label}"
        projections = plan.turning[2] if plan.turning else len(plan.angles_deg)
        counts: dict[FrameKind, int] = {"darks": 0, "flats": 0, "projections": projections}
        placed: dict[FrameKind, dict[int, int | None]] = {kind: {} for kind in FRAME_KINDS}
        scan = LiveScan(name=name, shape=shape, geometry=plan, notes=[source], counts=counts, placed=placed)
        scan.acquisition = digest_of(source.encode())
        self.taken += 1
        scan.number, scan.unseen_after, scan.chosen = self.taken, self.unseen_after, owner.chosen
        self.scans.append(scan)
        for kind, references in lead.items():
            frames = sorted(references.frames.items())
            usable = {index: frame for index, frame in frames if self._is_held(frame) and frame.shape == shape}
            if others := [frame for _, frame in frames if frame.shape != shape]:
                self.set_aside(f"{label}/{kind}", others, f"they are {others[0].shape}, and the projections {shape}")
                scan.has_unfit_darks |= kind == "darks"
            if missing := [index for index in range(references.taken) if index not in usable]:
                text = f"Of {references.taken} leading {kind}, these were lost and are left out: {ranges(missing, 20)}."
                scan.notes.append(text)
                self.remark(f"{name}: {text}", is_loss=True)
            if references.taken and not usable and (references.were_taken or len(frames) > len(others)):
                scan.lose_all(kind)
            if references.may_be_earlier and usable:
                scan.notes.append(f"The leading {kind} follow a scan that was cut short, and may be its trailing ones.")
                self.remark(f"{name}: {scan.notes[-1]}")
            for index, frame in enumerate(usable.values(), self.expect(kind, len(usable))):
                self.place(kind, index, frame)
            scan.unchecked[kind] = counts[kind]

    def spares(self, kind: FrameKind) -> bool:
        """Every volume of a series would wait for closing flats or darks, and none come if it is stopped early."""
        return bool(self.scans[-1].geometry.turning and self.scans[-1].counts[kind])

    def expect(self, kind: FrameKind, count: int) -> int:
        """Adds slots for flats or darks to the open scan, and returns the index of the first."""
        if self.spares(kind):
            self.remark(f"{self.scans[-1].name}: A series uses only its leading {kind}. Others go to aside/closing.")
            return SPARED
        scan = self.scans[-1]
        first = scan.counts[kind]
        scan.counts[kind] = min(first + count, MAX_REFERENCE_FRAMES)
        if first + count > MAX_REFERENCE_FRAMES:
            self.remark(f"{scan.name}: Only the first {MAX_REFERENCE_FRAMES} {kind} are used.")
        return first + scan.left_out.get(kind, 0)

    def place(self, kind: FrameKind, index: int, frame: Frame) -> None:
        """The scan ends by itself once every slot is accounted for."""
        if index >= SPARED:
            self.set_aside(f"closing/{kind}", [frame], None)
            return
        index -= self.open.left_out.get(kind, 0) if self.open else 0
        if (scan := self.open) is None or scan.knows(kind, index) or index >= scan.counts[kind]:
            self.set_aside(f"surplus/{kind}", [frame], f"their scan has no free slot for {kind} {index}")
            return
        scan.has_lost_flats &= kind != "flats"
        scan.may_lack_its_last &= kind != "projections"
        if scan.geometry.turning and index % _SETTLE_EVERY == 0:
            scan.settle()
        if frame.shape != scan.shape:
            scan.lose(f"had another size or type than {scan.shape}", kind, index)
            self.set_aside(f"{scan.name}/misshapen", [frame], None)
        elif not self._is_held(frame):
            scan.lose(NOT_HELD, kind, index)
        else:
            scan.placed[kind][index] = frame.serial
            scan.queue.append((kind, index))
        scan.ended = scan.is_full

    def stop_awaiting(self) -> None:
        """The open scan, if there is one, does without the flats or darks whose number is still unknown."""
        if scan := self.open:
            for kind in scan.uncounted:
                scan.notes.append(f"No {kind} came after the projections.")
                self.remark(f"{scan.name}: {scan.notes[-1]}", is_loss=True)
            scan.uncounted = []
            scan.ended = scan.is_full

    def end(self) -> None:
        """No more frames will come for the open scan, if there is one."""
        self.stop_awaiting()
        if scan := self.open:
            for kind, index in scan.absent():
                scan.lose(NEVER_CAME, kind, index)
            if scan.geometry.turning:  # It may end at any time.
                scan.counts["projections"] = scan.projections_so_far
            scan.ended = True

    def set_aside(
        self,
        folder: str,
        frames: Sequence[Frame],
        why: str | None,
        is_loss: bool = True,
        may_be_live_view: bool = False,
    ) -> None:
        """Frames that cannot be given a place with certainty. Without `why`, the caller reports them itself."""
        held = filter(self._is_held, frames)
        self.aside += [Aside(folder, f.number, f.serial, may_be_live_view) for f in held if f.serial is not None]
        if any(frame.serial is None for frame in frames):
            self.remark(f"Some frames for aside/{folder} {NOT_HELD}.", is_loss=True)
        if frames and why:
            self.report_aside(folder, [frame.number for frame in frames], why, is_loss)

    def report_aside(self, folder: str, numbers: Iterable[int], why: str, is_loss: bool = True) -> None:
        text = f"The detector's frames {ranges(numbers)} are in no scan, since {why}."
        self.remark(f"{text} They go to aside/{folder} in the spool.", is_loss)

    def drop(self, frames: Iterable[Frame]) -> None:
        """Only for frames that are proved to be live view."""
        self.dropped += [frame.serial for frame in frames]

    def remark(self, text: str, is_loss: bool = False) -> None:
        self.remarks.append(Remark(text, is_loss))

    def _is_held(self, frame: Frame) -> bool:
        return frame.serial is not None and frame.serial not in self.gone


def ranges(numbers: Iterable[int], most: int | None = None) -> str:
    """Such as `0, 4-7`."""
    spans = runs_of(numbers)
    listed = ", ".join(f"{first}" if first == last else f"{first}-{last}" for first, last in spans[:most])
    return listed + (" and more" if most and len(spans) > most else "")
