"""Which angle each projection has.

A file *stores* some projections, and the stage *planned* as many or more. Frame ids give each stored projection its
*place* in the plan. A list of angles may have one for each stored projection, one for each planned one, or one for
every frame, flats and darks included. Whenever the numbers allow several `readings`, each is given.
"""

import functools
import math
from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from slicefarm.model.errors import Problem, invalid
from slicefarm.sources.files.angle_steps import LARGEST_DEG, Indexes, Mask, is_even, while_moving
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import AngleList, Contents, FrameIds, Rotation, listed, runs
from slicefarm.sources.files.readings import Reading, by_names, in_orders, in_units

_ADVICE = "Give a list with --angles, or the first and last angle in degrees with --angle-range."
_MISSING_LAST = "The file ends with fewer projections than planned. The missing ones are taken to be the last."
_BY_NAME = "The files are named by their angles, so each has the angle in its name, whatever their order."
_UNCERTAIN_GAP = (
    "Frames were lost next to flats or darks in the middle of the scan, and the file does not say how many were "
    "projections. Give one angle for each projection in the file with --angles."
)


class Angles:
    """Of the `written` ones among the stored projections. A list that the user has `given` replaces the file's.

    `is_projection` is false for those of the file's projections that the user calls flats or darks.
    """

    def __init__(
        self, contents: Contents, given: AngleList | None, written: Indexes, is_projection: Mask, choices: Choices
    ) -> None:
        self._contents, self._given, self._choices = contents, given, choices
        self._written, self._is_projection, self._stored = written, is_projection, int(is_projection.sum())
        self._ids, self._fields = contents.frame_ids(), contents.name_fields()
        if choices.sinograms:  # Then the names count rows.
            self._ids, self._fields = None, []
        elif (ids := self._ids) and len(ids.projections) == len(is_projection) > self._stored:
            numbers = np.array(ids.projections)
            others = [*ids.others, *numbers[~is_projection]]
            self._ids, self._fields = FrameIds(numbers[is_projection].tolist(), others, ids.from_camera), []

    def readings(self) -> list[Reading]:
        if (ends := self._choices.angle_range) is not None:
            return self._around_jump(functools.partial(self._over_range, ends))
        if (angles := self._given or self._contents.angles()) is not None:
            columns = (angles, *angles.rivals)
            return _those_that_fit([functools.partial(self._of_column, column, len(columns) > 1) for column in columns])
        if rotation := self._contents.rotation():
            return [self._from_rotation(rotation)]
        raise invalid(f"{self._contents.name} has no angles. {_ADVICE}")

    def _over_range(self, ends: tuple[float, float], ids: FrameIds | None) -> Reading:
        """The range is from the first projection in the file to the last, unless their names say the reverse."""
        if not all(abs(end) <= LARGEST_DEG for end in ends):
            raise invalid(f"--angle-range is {ends[0]:g} {ends[1]:g}, but must be two angles in degrees.")
        places, notes = self._certain_places(ids, None), tuple[str, ...]()
        last = int(places[-1])
        for field in self._fields:
            if field.is_marked and np.allclose((field.values[-1], field.values[0]), ends, 0, 0.501):
                places, notes = last - places, (_BY_NAME,)
                break
        places = places[self._written]
        return Reading(ends[0] + (ends[1] - ends[0]) * places / max(1, last), places, last + 1, notes)

    def _from_rotation(self, rotation: Rotation, *notes: str) -> Reading:
        places = self._certain_places(self._ids, rotation.count)
        planned = max(int(places[-1]) + 1, rotation.count or 0)
        notes += (
            f"Angles run from {rotation.start_deg:g} in steps of {rotation.step_deg:g} degrees, as the stage was set.",
        )
        notes += (_MISSING_LAST,) if planned > places[-1] + 1 else ()
        places = places[self._written]
        return Reading(rotation.start_deg + rotation.step_deg * places, places, planned, notes)

    def _of_column(self, column: AngleList, has_rivals: bool) -> list[Reading]:
        angles, units = self._contents.for_projections(column), self._choices.angle_units
        if len(angles.values) == len(self._is_projection):
            angles = replace(angles, values=angles.values[self._is_projection])
        if not len(angles.values):
            raise invalid(f"{angles.name} has no angles. {_ADVICE}")
        field, named, named_units = by_names(self._fields, angles.values) or (None, None, None)
        if field and named and (field.is_marked or (np.diff(named.places) > 0).all()):
            notes: tuple[str, ...] = () if (np.diff(named.places) > 0).all() else (_BY_NAME,)
            if field.before_degrees and not units and not angles.units:
                notes += (f"{angles.name} has no units, but the names show that it is in {named_units}.",)
            certain = units or (named_units if field.before_degrees else None)
            found = [Reading(named.degrees[self._written], named.places[self._written], named.planned, notes)]
        elif (rotation := self._better_than(angles)) is not None:
            return [
                self._from_rotation(rotation, f"{angles.name} ignores the frames that were lost, so it is not used.")
            ]
        else:
            certain = units or ("degrees" if self._contents.recorded() and not self._given else None)
            found = self._around_jump(functools.partial(self._in_turn, angles))
            if self._fields:
                may_be_angles = not self._given and (field is not None or self._fields[0].before_degrees)
                found[:1] = in_orders(found[0], angles.name, self._fields[0], may_be_angles)
        if not (usable := np.abs(values := found[0].degrees) <= LARGEST_DEG).all():
            bad = usable.argmin()
            raise invalid(f"{angles.name} gives projection {self._written[bad]} the angle {values[bad]:g}. {_ADVICE}")
        if len(values) > 1 and not np.ptp(values):
            raise invalid(f"Every angle in {angles.name} is {values[0]:g}. {_ADVICE}")
        way = f"{column.column} of {column.name}" if has_rivals else ""
        return [reading for one in found for reading in in_units(one.taken(way, column.doubt), angles, certain)]

    def _better_than(self, angles: AngleList) -> Rotation | None:
        """The stage's settings, if the list was made from the number of frames, although some were lost."""
        return self._contents.rotation() if self._ignores_gaps(angles, self._ids) and not self._given else None

    def _ignores_gaps(self, angles: AngleList, ids: FrameIds | None) -> bool:
        places = _places(ids, self._stored, len(angles.values))
        has_gaps = places is None or places[-1] >= self._stored
        return bool(has_gaps and self._written[-1] < len(angles.values) <= self._stored and is_even(angles.values))

    def _in_turn(self, angles: AngleList, ids: FrameIds | None) -> Reading:
        values, stored, written, notes = angles.values, self._stored, self._written, tuple[str, ...]()
        places = _places(ids, stored, len(values))
        if written[-1] < len(values) <= stored:
            if self._ignores_gaps(angles, ids) and not self._given:
                raise invalid(
                    f"The frame numbers have gaps, but the angles in {angles.name} have none. If frames were lost, "
                    "give the first and last angle with --angle-range. If not, confirm the list with "
                    f"--angles {angles.name}."
                )
            if places is None or self._ignores_gaps(angles, ids):
                places, notes = (
                    np.arange(stored),
                    (f"The frame numbers have gaps, but {angles.name} is used as it is.",),
                )
            return Reading(values[written], places[written], int(places[-1]) + 1, notes)
        if len(values) > stored and len(moving := while_moving(values)) < len(values):
            places_while_moving = _places(ids, stored, len(moving))
            if places_while_moving is not None and places_while_moving[-1] + 1 == len(moving):
                notes = (
                    f"{angles.name} has {len(values)} angles for {len(moving)} projections. Those where the stage "
                    "stands still are taken to be of flats and darks, which leaves these, from 1: "
                    f"{listed(runs(moving + 1))}.",
                )
                values, places = values[moving], places_while_moving
        if places is None:
            raise invalid(_UNCERTAIN_GAP)
        if (count := int(places[-1]) + 1) > len(values):
            of_plan = f", and {count - stored} more were lost" if count > stored else ""
            raise invalid(
                f"{angles.name} has {len(values)} angles for {stored} projections{of_plan}. {_ADVICE} If some are "
                "flats, name their range with --flats FIRST:STOP. If the images are sinograms, give --sinograms."
            )
        if count < len(values) and ids and ids.from_camera and not self._given:
            notes += (_MISSING_LAST,)
        elif count < len(values) and not self._choices.stopped_early:
            if (bad := np.flatnonzero(~np.isfinite(values))).size:
                raise invalid(f"Angle {bad[0] + 1} of {len(values)} in {angles.name} is {values[bad[0]]:g}. {_ADVICE}")
            raise invalid(
                f"{angles.name} has {len(values)} angles for {count} projections. If the missing projections are the "
                "last ones, give --stopped-early. Otherwise give other angles with --angles or --angle-range, or "
                "--sinograms if each image has a row for each angle."
            )
        return Reading(values[places[written]], places[written], len(values), notes)

    def _around_jump(self, read: Callable[[FrameIds | None], Reading]) -> list[Reading]:
        """A wide jump in the numbers is lost frames, or numbers that were skipped, or a counter that wrapped."""
        if (ids := self._ids) is None or (jump := ids.may_wrap_at) is None:
            return [read(ids)]
        steps, count = np.diff(ids.projections), len(self._written)
        doubt = (
            f"The files' numbers jump from {ids.projections[jump - 1]} to {ids.projections[jump]}. If the counter "
            "wrapped there, or only numbers were skipped, renumber the projections in the order taken, without a gap. "
            f"If frames were lost, give all {steps.sum() // np.gcd.reduce(steps) + 1} planned angles with --angles."
        )

        def lost() -> list[Reading]:
            reading = read(ids)
            keeps_pace = reading.planned > count and is_even(
                np.interp(range(reading.planned), reading.places, reading.degrees)
            )
            is_clear = keeps_pace and self._choices.angle_range is None
            return [reading.taken("with frames lost where the numbers jump", "" if is_clear else doubt)]

        def none_lost() -> list[Reading]:
            reading = read(None)
            wrapped = replace(reading, degrees=np.roll(reading.degrees, jump))
            both = [reading.taken("in the order of the numbers"), wrapped.taken("from the file after the jump")]
            return both if len(set(steps)) == 2 and count == self._stored else []

        return _those_that_fit([lost, none_lost], doubt)

    def _certain_places(self, ids: FrameIds | None, planned: int | None) -> Indexes:
        if (places := _places(ids, self._stored, planned)) is None:
            raise invalid(_UNCERTAIN_GAP)
        return places


def _those_that_fit(ways: Sequence[Callable[[], list[Reading]]], doubt: str = "") -> list[Reading]:
    """If the first way does not fit the file, that is a doubt about the others, which only the frames can settle."""
    readings: list[Reading] = []
    for way in ways:
        try:
            readings += [reading if readings else reading.taken("", doubt * (way is not ways[0])) for reading in way()]
        except Problem as problem:
            doubt = doubt or str(problem)
    if not readings:
        raise invalid(doubt)
    return readings


def _places(ids: FrameIds | None, stored: int, planned: int | None) -> Indexes | None:
    """None if ids are missing beside flats or darks, and the plan does not settle whether those were projections."""
    if ids is None or stored < 2 or len(ids.projections) != stored or (steps := np.diff(ids.projections)).min() < 1:
        return np.arange(stored)
    others = np.unique(ids.others)
    if np.isin(others, ids.projections).any():  # Then each kind has a counter of its own.
        others = others[:0]
    between = np.diff(np.searchsorted(others, ids.projections))
    stride = max(1, math.gcd(*steps[between == 0].tolist()))
    lost = np.maximum(steps // stride - 1 - between, 0)
    if lost.sum() > 10 * stored:  # Not a counter.
        return np.arange(stored)
    certain = np.where(between == 0, lost, 0)
    if planned is not None and planned == stored + lost.sum():
        certain = lost
    elif certain.sum() < lost.sum() and planned != stored + certain.sum():
        return None
    return np.concatenate([[0], np.cumsum(certain + 1)])
