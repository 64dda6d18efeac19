"""Puts to use what files record about their frames. What cannot be used is named in a note.

Projections are sent with their own counts, since a cluster keeps them for re-runs. So whatever can be is a setting, and
the rest is put into the flats and darks.
"""

import itertools
import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace

import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.model.exposures import exposure_note
from slicefarm.model.flips import FLIPPED_BACK, SIDES
from slicefarm.model.scan import MAX_REFERENCE_FRAMES, FrameKind
from slicefarm.model.selection import runs
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import Contents, Facts, Flips, Frame, FrameIds, Frames
from slicefarm.sources.files.places import places_of, planned_by
from slicefarm.sources.files.views import flipped, marked, rescaled

IDS_UNUSED = "does not match the projections, so lost frames cannot be told from it."
_SAME_EXPOSURE = 0.02


def camera_ids(projections: Frames, references: Frames, borrowed: Frames, notes: list[str]) -> FrameIds | None:
    """None if the camera's ids say nothing. Flats and darks take up ids too, even those `borrowed` from other files."""
    if not (ids := _ids(projections)):
        return None
    name, steps = (
        next(frame.facts.ids_name for frame in projections if frame and frame.facts.id is not None),
        np.diff(ids),
    )
    lists = {id(frame.facts.all_ids): frame.facts.all_ids for frame in (*projections, *references) if frame}
    listed = Counter(itertools.chain(*set(lists.values()))) - Counter(ids)
    between = {number for number in _ids(borrowed) if ids[0] < number < ids[-1]}
    found = FrameIds(ids, [*listed, *(() if between & {*ids} else between)], from_camera=True)
    is_short = any(projections[len(ids) :])
    between_wraps = np.split(ids, np.flatnonzero(steps < 1) + 1)
    if len(between_wraps) > 1 and any(have_gaps(FrameIds(some.tolist(), found.others)) for some in between_wraps):
        return FrameIds(
            (), (), doubt=f"The camera's ids in {name} jump to and fro, so frames are lost or out of order."
        )
    if is_short and have_gaps(found):
        return FrameIds((), (), doubt=f"{name} shows lost frames, but ends before the projections do.")
    if is_short or (steps < 1).any():
        notes.append(f"{name} {IDS_UNUSED}")
        return None
    every = [*ids, *range(ids[-1] + 1, ids[-1] + 1 + len(projections) - len(ids))]
    return FrameIds(every, found.others, bool(found.others) or have_gaps(found))  # A plain count vouches for no list.


def _ids(frames: Frames) -> list[int]:
    """Up to the first written frame that has none. A place that was never written follows on from its neighbour."""
    numbered = list(itertools.takewhile(lambda frame: not frame or frame.facts.id is not None, frames))
    known = {place: frame.facts.id for place, frame in enumerate(numbered) if frame and frame.facts.id is not None}
    ids = list[int]()
    for place in range(max(known, default=-1) + 1):
        ids.append(known.get(place, ids[-1] + 1) if ids else known[min(known)] - min(known))
    return ids


def ids_of(contents: Contents, borrowed: Frames) -> FrameIds | None:
    return contents.frame_ids(_of_the_camera(contents, borrowed)[0])


def ids_for_a_range(contents: Contents, borrowed: Frames, count: int, choices: Choices) -> FrameIds | None:
    """The user may have said that the `count` projections in the file are all."""
    camera, may_have_run_on = _of_the_camera(contents, borrowed)
    if not camera or count > len(camera.projections):  # A plan counts those that are yet to come.
        return contents.ids_for_a_range(camera)
    fits = count == planned_by(choices.angle_range or (0, 0))
    if camera.ran_on and (fits or count == choices.planned):
        contents.notes.append("The camera's ids have gaps, but there is a projection for each angle.")
        camera = None
    elif may_have_run_on:
        doubt = "The camera's ids have gaps, where it either lost frames or ran unrecorded."
        advice = f" If none was lost, add --planned {count}." * camera.ran_on
        camera = FrameIds((), (), doubt=doubt + advice)
    elif fits and have_gaps(camera):
        doubt = f"The camera's ids show lost frames, but the range is meant for just these {count} projections."
        camera = FrameIds((), (), doubt=doubt)
    return contents.ids_for_a_range(camera)


def _of_the_camera(contents: Contents, borrowed: Frames) -> tuple[FrameIds | None, bool]:
    """And whether it may have run unrecorded, as between the points of a step scan, or between two files."""
    frames = contents.frames("projections")
    if not any(frame and frame.facts.id is not None for frame in frames):
        return None, False
    ids = camera_ids(frames, contents.references(), borrowed, contents.notes)
    if not ids or (places := places_of(ids, len(frames), None)) is None or places[-1] < len(frames):
        return ids, False
    sides = [frames[gap : gap + 2] for gap in np.flatnonzero(np.diff(places) > 1).tolist()]
    lists = ((one.facts.all_ids, other.facts.all_ids) for one, other in sides if one and other)
    between_files = sum(len(one) > 1 and one != other for one, other in lists)
    ran_on = len(sides) in (len(frames) - 1, between_files)
    return replace(ids, ran_on=ran_on), 2 * len(sides) > len(frames) or between_files > 0


def have_gaps(ids: FrameIds | None) -> bool:
    """Whether they rise, and frames were lost between the projections."""
    if ids is None or len(ids.projections) < 2 or np.diff(ids.projections).min() < 1:
        return False
    places = places_of(ids, len(ids.projections), None)
    return places is None or bool(places[-1] >= len(places))


def without_room_for_lost(frames: Frames) -> Frames:
    """A stack that was sized for the plan has a place left over at its end for each frame that was lost."""
    count = len(_ids(frames))
    is_spare = have_gaps(camera_ids(frames[:count], (), (), [])) and all(
        not one or one.is_blank() for one in frames[count:]
    )
    return frames[:count] if is_spare else frames


class Corrections:
    """For one scan. A frame whose file is silent about something is taken to be like the projections."""

    def __init__(self, frames: Mapping[FrameKind, Sequence[Frame]], as_stored: bool, notes: list[str]) -> None:
        self._as_stored, self._notes = as_stored, notes
        self._facts = {kind: [Facts() if as_stored else one.facts for one in some] for kind, some in frames.items()}
        every, own = list(itertools.chain(*self._facts.values())), self._facts["projections"]
        if refusal := next((facts.refusal for facts in every if facts.refusal), ""):
            raise invalid(refusal)
        notes += dict.fromkeys(note for facts in every for note in facts.unused)
        self._flips = next((facts.flips for facts in own if facts.flips), None)
        self._scaling = own[0].scaling
        self._masks = {id(facts.mask): (facts.mask, self._flips_of(facts)) for facts in every if facts.mask is not None}
        if any(
            (facts.scaling and not self._scaling) or (any(facts.flips or ()) and not self._flips) for facts in every
        ):
            notes.append(
                "Some frames have a recorded offset, factor or flip. The projections have none, so it is not used."
            )
        self.flipped_sides = list(itertools.compress(SIDES, self._flips or ()))
        if self.flipped_sides:
            notes.append(
                f"The detector is flipped {' and '.join(self.flipped_sides)}, {FLIPPED_BACK}. Rows and the centre are "
                "counted after that."
            )

    def alike(self, frames: Iterable[Frame]) -> list[Frame]:
        """Upright, and in the stored counts of the first projection."""
        upright = [flipped(frame, self._flips_of(frame.facts)) for frame in frames]
        return list(map(self._in_own_counts, upright)) if self._scaling else upright

    def _flips_of(self, facts: Facts) -> Flips:
        return (facts.flips or self._flips) if self._flips else Flips()

    def _in_own_counts(self, frame: Frame) -> Frame:
        if not (own := self._scaling) or (theirs := frame.facts.scaling or own)[:2] == own[:2]:
            return frame
        gain = theirs.factor / own.factor
        return rescaled([frame], gain, theirs.offset * gain - own.offset)[0]

    def dark_level(self) -> tuple[float, str] | None:
        """The stored count that means none, and what says so. With darks, an offset and a factor cancel out."""
        return (-self._scaling.offset, self._scaling.name) if self._scaling and self._scaling.offset else None

    def exposure_s(self, kind: FrameKind) -> float:
        """0 if none is recorded."""
        return float(np.median([one.exposure_s for one in self._facts[kind] if one.exposure_s] or [0]))

    def darks_by_exposure(self, flats_have_theirs: bool) -> tuple[list[int], list[int]]:
        """The darks that the projections must do without, and those of them that the flats need."""
        times = {kind: [one.exposure_s for one in some if one.exposure_s] for kind, some in self._facts.items()}
        if not times["projections"]:
            return [], []
        for kind in "projections", "flats":
            if times[kind] and not _are_close(low := min(times[kind]), high := max(times[kind])):
                self._notes.append(f"The {kind} have exposures from {low:g} to {high:g} s, which are not evened out.")
        own_s, flats_s = self.exposure_s("projections"), self.exposure_s("flats") or self.exposure_s("projections")
        if not _are_close(flats_s, own_s):
            self._notes.append(exposure_note(flats_s, own_s))
        own = of_flats = self._nearest_darks("projections", own_s)
        if not flats_have_theirs and not _are_close(flats_s, own_s):
            of_flats = self._nearest_darks("flats", flats_s)
        if others := [index for index in range(len(self._facts["darks"])) if index not in own]:
            self._notes.append(f"{len(others)} darks have another exposure than the projections, which skip them.")
        return others, of_flats if of_flats != own else []

    def _nearest_darks(self, kind: FrameKind, wanted_s: float) -> list[int]:
        times = [facts.exposure_s or wanted_s for facts in self._facts["darks"]]
        nearest_s = min(times, key=lambda time_s: abs(time_s - wanted_s), default=wanted_s)
        if not _are_close(nearest_s, wanted_s):
            self._notes.append(
                f"The {kind} have an exposure of {wanted_s:g} s, but their darks of {nearest_s:g} s. If the camera has "
                "dark current, the values are off. Name darks of the right exposure with "
                f"{'--darks-of-flats' if kind == 'flats' else '--darks'}."
            )
        return [index for index, time_s in enumerate(times) if _are_close(time_s, nearest_s)]

    @property
    def has_a_mask(self) -> bool:
        return bool(self._masks)

    def masked(self, darks: Sequence[Frame], dtype: str) -> tuple[list[Frame], list[Frame]]:
        """A pixel whose darks measured nothing has no beam, so the engine fills it in every projection.

        Also gives the darks with their own counts. The scan keeps those after the others, and skips them.
        """
        if not self._masks:
            return list(darks), []
        bad = np.logical_or.reduce([flips.of(mask) for mask, flips in self._masks.values()])
        unmarked = list(darks[: min(len(self._facts["darks"]), MAX_REFERENCE_FRAMES - len(darks))])
        fate = (
            "They are marked so in the darks, and filled." if darks else "That is not used with another scan's darks."
        )
        if unmarked:
            copies = runs(range(len(darks), len(darks) + len(unmarked)))
            fate += f" Darks {copies} are unmarked copies, so any other list of darks to skip should have them too."
        self._notes.append(f"The detector's pixel_mask has {bad.sum()} bad pixels. {fate}")
        return marked(darks, bad, dtype), unmarked


def _are_close(one_s: float, other_s: float) -> bool:
    return math.isclose(one_s, other_s, rel_tol=_SAME_EXPOSURE)
