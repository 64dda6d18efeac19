"""Which angle each projection has.

A file *stores* some projections, and the stage *planned* as many or more. Frame ids give each stored projection its
*place* in the plan. A list of angles may have one for each stored projection, one for each planned one, or one for
every frame, flats and darks included. Whenever the numbers allow several `readings`, each is given.
"""

import functools
from collections.abc import Callable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.places import even_angles
from slicefarm.model.selection import runs
from slicefarm.sources.files.angle_steps import LARGEST_DEG, Degrees, Indexes, are_usable, is_even, while_moving
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import AngleList, Contents, FrameIds, Frames, Rotation
from slicefarm.sources.files.coverage import covers_all_frames, of_projections, open_coverage
from slicefarm.sources.files.facts import ids_for_a_range, ids_of
from slicefarm.sources.files.fills import lacking_after_zero, unlikely_fills
from slicefarm.sources.files.further_axes import WAYS, WHOLE, Part
from slicefarm.sources.files.names import may_restart_at
from slicefarm.sources.files.places import lost_at_the_start, places_in_range, places_of
from slicefarm.sources.files.readings import BY_NAME, Reading, by_names, in_orders, in_units, those_that_fit

_ADVICE = "Give a list with --angles, or the first and last angle in degrees with --angle-range."
OF_ONE_STEP = "has the angles of one time step"
_MISSING_LAST = "The file ends with fewer projections than planned. The missing ones are taken to be the last."


class Angles:
    """Of the `written` ones among the stored projections. A list that the user has `given` replaces the file's.

    `is_projection` is false for those of the file's projections that the user calls flats or darks.
    `references` counts the scan's flats and darks, of which the user may have `borrowed` some from elsewhere.
    """

    def __init__(
        self,
        contents: Contents,
        given: AngleList | None,
        written: Indexes,
        is_projection: NDArray[np.bool_],
        choices: Choices,
        references: Callable[[], int] = lambda: 0,
        part: Part = WHOLE,
        borrowed: Frames = (),
    ) -> None:
        self._contents, self._given, self._choices, self._written = contents, given, choices, written
        self._is_projection, self._stored = is_projection, int(is_projection.sum())
        self._references, self._part = references, part
        if choices.sinograms:  # Their numbers count rows.
            ids = None
        elif choices.angle_range:
            ids = ids_for_a_range(contents, borrowed, self._stored, choices)
        else:
            ids = ids_of(contents, borrowed)
        self._all_ids, self._ids = ids, ids and ids.keeping(is_projection)
        self._fields = contents.name_fields() if is_projection.all() and not choices.sinograms else []

    def readings(self) -> list[Reading]:
        if (ends := self._choices.angle_range) is not None:
            return self._around_jump(functools.partial(self._over_range, ends))
        if (angles := self._given or self._contents.angles()) is not None:
            return those_that_fit([functools.partial(self._of_part, one) for one in (angles, *angles.rivals)])
        if rotation := self._contents.rotation():
            return self._from_rotation(rotation)
        raise invalid(f"{self._contents.name} has no angles. {_ADVICE}")

    def as_taken(self, reading: Reading) -> Indexes:
        """The order of the plan, unless a counter beside the angles in the names says otherwise."""
        return np.arange(len(reading.places)) if self._has_counter else np.argsort(reading.places, kind="stable")

    @property
    def _has_counter(self) -> bool:
        counts = any(not field.is_marked and (np.diff(field.values) > 0).all() for field in self._fields)
        return counts and any(field.is_marked for field in self._fields)

    def _over_range(self, ends: tuple[float, float], ids: FrameIds | None) -> Reading:
        """The range is from the first projection in the file to the last, unless their names say the reverse."""
        if not are_usable(np.array(ends)):
            raise invalid(f"--angle-range is {ends[0]:g} {ends[1]:g}, but must be two angles in degrees.")
        if (recorded := self._contents.recorded()) and (own := self._contents.angles()) is not None:
            plan = np.array(even_angles(own.values[self._is_projection].tolist(), recorded.lost_frames, *ends))
            return self._from_plan(plan, np.arange(self._stored))  # An export has only its angles to show its gaps.
        named = self._places_by_name(ends)
        places = self._certain_places(ids, None) if named is None else named
        plan = ends[0] + (ends[1] - ends[0]) * np.arange(places.max() + 1) / max(1, places.max())
        return self._from_plan(plan, places).noting(BY_NAME * bool((np.diff(places) < 0).any()))

    def _places_by_name(self, ends: tuple[float, float]) -> Indexes | None:
        """If the names have the angles: they span the range, or say `deg`."""
        for field in (field for field in self._fields if field.is_marked):
            try:
                places = places_in_range(field, ends, field.before_degrees and field is self._fields[-1])
            except Problem:
                steps = np.diff(np.unwrap(field.values, period=360)) * np.sign(ends[1] - ends[0])
                if self._has_counter and 0 < steps.max() < 1.8 * steps.min():  # An encoder's readings, with no gap.
                    return None
                raise
            if places is not None:
                return places
        return None

    def _from_rotation(self, rotation: Rotation) -> list[Reading]:
        """It may describe the whole stack or one time step. Past its own count, the stage went on or began again."""
        start, step, count, part = rotation.start_deg, rotation.step_deg, rotation.count, self._part
        note = f"Angles run from {start:g} in steps of {step:g} degrees, as the stage was set."
        places = self._certain_places(self._ids, count)
        steps = np.arange(float(max(places[-1] + 1, count or 0)))

        def read(steps: Degrees) -> Reading:
            return self._to_the_end(start + step * steps, places, self._ids).noting(note)

        if part.numbers and not count and not _are_whole_turns(step * (np.array(part.numbers[:2]) - (0, 1))):
            raise part.in_doubt("The file's rotation has no number of angles")
        if len(plans := self._plans_in(steps, "The file's rotation")) > 1:
            return self._either_way([[read(plan)] for plan in plans], f"The file's rotation has {count} angles")
        if len(steps := plans[0]) <= places[-1] or (count == part.total and self._stored < len(part.numbers)):
            raise part.in_doubt(f"The file's rotation has {count} angles")
        if not count or len(steps) <= count + 1 or _are_whole_turns(np.array([step * count])):
            return [read(steps)]
        going_on = read(steps).taken("going on past the rotation's number of angles")
        again = read(steps % count).taken(f"beginning again after every {count}")
        doubt = (
            f"The file's rotation has {count} angles for {len(steps)} projections, so the stage may have turned on or "
            "begun again. If it turned on, give the first and last angle with --angle-range. If not, give --angles."
        )
        swinging = read(np.where(steps // count % 2, ~steps.astype(int), steps) % count)
        objection = _not_begun_again("The file's rotation", "went back and forth")
        return [going_on.taken("", doubt * (len(steps) >= 2 * count)), again, replace(swinging, objection=objection)]

    def _plans_in(self, values: Degrees, name: str) -> list[Degrees]:
        places = places_of(self._ids, self._stored, len(values))
        is_its_own = places is not None and places[-1] + 1 == len(values) != self._part.total
        return [values] if is_its_own else self._part.plans_in(values, name, self._stored, self._choices.stopped_early)

    def _either_way(self, ways: list[list[Reading]], fact: str) -> list[Reading]:
        doubt = str(self._part.in_doubt(fact))
        return [one.taken(way, doubt) for way, some in zip(WAYS, ways, strict=True) for one in some]

    def _of_part(self, angles: AngleList) -> list[Reading]:
        """The list is cut to one time step, or repeated for all, like the frames."""
        part, values = self._part, angles.values
        if (steps := self._steps) > 1 and len(values) in (part.step_length, self._stored / steps):
            return self._for_each_step(angles, steps)
        plans = [part.of(values)] if angles.axes else self._plans_in(values, angles.name)
        if len(plans) == 1:
            return self._of_column(replace(angles, values=plans[0]))
        most = None if self._choices.stopped_early else len(part.numbers)
        ways = [self._of_column(replace(angles, values=plan[:most])) for plan in plans]
        return self._either_way(ways, f"{angles.name} has {len(values)} angles")

    @property
    def _steps(self) -> int:
        """How many time steps were joined for a series."""
        labels = self._contents.labels()
        return (
            self._part.step_length and len(self._is_projection if labels is None else labels) // self._part.step_length
        )

    def _for_each_step(self, angles: AngleList, steps: int) -> list[Reading]:
        """One step's list serves all, unless the frames show that the stage did not begin again."""
        note = f"Each of the {steps} time steps has the same {len(angles.values)} angles."
        every = replace(angles, values=np.tile(angles.values, steps), fills=frozenset())
        again = [one.noting(note) for one in self._of_column(every)]
        length, rivals = self._stored // steps, list[Reading]()
        for one in again:
            is_odd, there_and_back = one.places // length % 2, one.degrees.min() + one.degrees.max() - one.degrees
            ways = {"turned on": one.degrees + 180, "went back and forth": there_and_back}
            for way, degrees in ways.items():
                objection = _not_begun_again(angles.name, way)
                rivals.append(replace(one, degrees=np.where(is_odd, degrees, one.degrees), objection=objection))
        return again + rivals

    def _of_column(self, column: AngleList) -> list[Reading]:
        angles, may_be_a_log = self._for_projections(column)
        certain: str | None = self._choices.angle_units or (
            "degrees" if self._contents.recorded() and not self._given else None
        )
        if not len(angles.values):
            raise invalid(f"{angles.name} has no angles. {_ADVICE}")
        if named := by_names(self._fields, angles.values):
            plan, places, units = named
            is_news = (np.diff(places) < 0).any() or (units and not angles.units)
            found, certain = [self._from_plan(plan, places).noting(BY_NAME if is_news else "")], certain or units
        elif self._ignores_gaps(angles, self._ids) and not self._given and (rotation := self._contents.rotation()):
            note = f"{angles.name} ignores the frames that were lost, so it is not used."
            return [one.noting(note) for one in self._from_rotation(rotation)]
        else:
            plain, *others = self._around_jump(functools.partial(self._in_turn, angles, may_be_a_log))
            found = in_orders(plain, angles, self._fields, confirmed=bool(self._given)) + others
        if not are_usable(values := found[0].degrees):
            bad = (np.abs(values) <= LARGEST_DEG).argmin()
            raise invalid(f"{angles.name} gives projection {self._written[bad]} the angle {values[bad]:g}. {_ADVICE}")
        if len(values) > 1 and not np.ptp(values):
            raise invalid(f"Every angle in {angles.name} is {values[0]:g}. {_ADVICE}")
        self._refuse_fills(angles, found[0])
        return [
            reading for one in found for reading in in_units(one.taken(angles.column, angles.doubt), angles, certain)
        ]

    def _for_projections(self, angles: AngleList) -> tuple[AngleList, bool]:
        """Without the angles of the stack's other frames. If it has none, the list may still be a log of the stage."""
        is_projection, count, said = self._is_projection, len(angles.values), self._choices.angles_of
        if (labels := self._contents.labels()) is not None and labels.sum() == len(is_projection):
            is_projection = np.isin(np.arange(len(labels)), np.flatnonzero(labels)[is_projection])
        if is_projection.all() or not count:
            return angles, said != "projections"
        if count > len(is_projection) and (places := places_of(self._all_ids, len(is_projection), count)) is not None:
            is_projection = np.isin(np.arange(places[-1] + 1), places[~is_projection], invert=True)  # With lost frames.
        taken, own = int(self._written[-1]) + 1, places_of(self._ids, self._stored, count)
        is_exact = count == taken or (own is not None and count == own[taken - 1] + 1)
        if said:
            covers_all = said == "frames"
        else:
            is_certain = not self._given and self._contents.lists_every_frame(angles)
            covers_all = is_certain or covers_all_frames(angles, is_projection, taken, is_exact)
        return replace(angles, values=of_projections(angles.values, is_projection)) if covers_all else angles, False

    def _refuse_fills(self, angles: AngleList, reading: Reading) -> None:
        if self._choices.trust_angles or self._choices.window:  # A series must have even steps anyway.
            return
        places = unlikely_fills(reading.degrees, reading.places, angles.fills)
        if places == [reading.places[0]] and (lacking := lacking_after_zero(reading.degrees)):
            self._contents.notes.append(
                f"The angles leave 0 by {lacking + 1} steps at once, which is taken as a gap. If the first angle was "
                "never written instead, add --skip-projections 0."
            )
        elif places:
            raise invalid(
                f"{angles.name} gives the angle {reading.degrees[reading.places == places[0]][0]:g} to projections "
                f"{runs(places)}, out of step with the others. An angle that was never written reads so. {_ADVICE} "
                "Only if the stage really stood there, give --trust-angles."
            )

    def _around_jump(self, read: Callable[[FrameIds | None], Reading]) -> list[Reading]:
        """A wide jump in the numbers is lost frames, or numbers that were skipped, or a counter that began again."""
        numbers = self._ids.projections if self._ids and not self._ids.from_camera else ()
        if (jump := may_restart_at(numbers)) is None:
            return [read(self._ids)]
        doubt = (
            f"The files' numbers jump from {numbers[jump - 1]} to {numbers[jump]}. If the counter wrapped there, or "
            "numbers were skipped, renumber the projections in the order taken, without a gap. If frames were lost, "
            f"give all {np.ptp(numbers) // np.gcd.reduce(np.diff(numbers)) + 1} planned angles with --angles."
        )

        def lost() -> list[Reading]:
            one = read(self._ids)
            keeps_pace = one.planned > len(numbers) and is_even(np.interp(range(one.planned), one.places, one.degrees))
            return [one.taken("with frames lost", "" if keeps_pace and not self._choices.angle_range else doubt)]

        def none_lost() -> list[Reading]:
            wrapped = replace(one := read(None), degrees=np.roll(one.degrees, jump), places=np.roll(one.places, jump))
            return [one.taken("in the order of the numbers"), wrapped.taken("from the file after the jump")]

        is_whole = len(set(np.diff(numbers))) == 2 and len(numbers) == len(self._written)
        return those_that_fit([lost, none_lost] if is_whole else [lost], doubt)

    def _ignores_gaps(self, angles: AngleList, ids: FrameIds | None) -> bool:
        """Whether the list was made from the number of frames, although their ids show that some were lost."""
        places = places_of(ids, self._stored, len(angles.values))
        has_gaps = (places is None or places[-1] >= self._stored) and not (ids and ids.ran_on)
        return bool(has_gaps and self._written[-1] < len(angles.values) <= self._stored and is_even(angles.values))

    def _in_turn(self, angles: AngleList, may_be_a_log: bool, ids: FrameIds | None) -> Reading:
        """A log of the stage has lines for flats and darks that are kept elsewhere. It stands still for those."""
        count, taken, is_said = len(angles.values), int(self._written[-1]) + 1, self._choices.angles_of == "frames"
        is_in_the_file = not self._given and not self._contents.lists
        if not may_be_a_log or (not is_said and count <= (self._stored if is_in_the_file else taken)):
            return self._one_each(angles, ids)
        moving = while_moving(angles.values)
        own = places_of(ids, self._stored, len(moving))
        fits = own is not None and own[-1] + 1 == len(moving)
        if len(moving) < count and (fits or (is_said and count - len(moving) == self._references())):
            return self._one_each(replace(angles, values=angles.values[moving]), ids).noting(
                f"{angles.name} has {count} angles for {len(moving)} projections. Those where the stage stands still "
                f"are taken to be of flats and darks, which leaves these, from 1: {runs(moving + 1)}."
            )
        if is_said and count != self._stored:
            raise invalid(f"{angles.name} does not show which of its angles are those of flats and darks. {_ADVICE}")
        places = places_of(ids, self._stored, count)
        needed = taken if places is None else int(places[taken - 1]) + 1
        if needed < count and (moving[:needed] != np.arange(len(moving))[:needed]).any():
            raise open_coverage(angles, taken)
        return self._one_each(angles, ids)

    def _one_each(self, angles: AngleList, ids: FrameIds | None) -> Reading:
        values, name, stored, note = angles.values, angles.name, self._stored, ""
        if self._written[-1] < len(values) <= stored:
            if (ignores_gaps := self._ignores_gaps(angles, ids)) and not self._given:
                doubt = (ids and ids.doubt) or (
                    f"The frame numbers have gaps, but the angles in {name} have none. If frames were lost, give the "
                    "first and last angle with --angle-range."
                )
                raise invalid(f"{doubt} If none was lost, confirm the list with --angles {name}.")
            if (places := places_of(ids, stored, len(values))) is None or ignores_gaps or (ids and ids.ran_on):
                places, note = np.arange(stored), f"The frame numbers have gaps, but {name} is used as it is."
            return Reading(values[self._written], places[self._written], int(places[-1]) + 1).noting(note)
        places = self._certain_places(ids, len(values))
        count, is_in_the_file = int(places[-1]) + 1, not self._given and not self._contents.lists
        ends_early = bool(ids and ids.from_camera and is_in_the_file)
        if count > len(values) or (count < len(values) and not (ends_early or self._choices.stopped_early)):
            if (bad := np.flatnonzero(~np.isfinite(values))).size:
                raise invalid(f"Angle {bad[0] + 1} of {len(values)} in {name} is {values[bad[0]]:g}. {_ADVICE}")
            lost = f", and {count - stored} more were lost" if count > stored else ""
            cause = (
                "some are flats, give --flats FIRST:STOP"
                if count > len(values)
                else "the last are missing, give --stopped-early"
            )
            if count < len(values) and ids and (first := ids.projections[0]) > 1:
                hint = "" if ids.from_camera else f", as their numbers begin at {first}"
                cause = f"the first are missing{hint}, take their angles off the list. Only if {cause}"
            raise invalid(
                f"{name} has {len(values)} angles for {stored} projections{lost}. If {cause}. If the images are "
                f"sinograms, give --sinograms. {_ADVICE}"
            )
        return self._to_the_end(values, places, ids) if ends_early else self._from_plan(values, places)

    def _to_the_end(self, plan: Degrees, places: Indexes, ids: FrameIds | None) -> Reading:
        """The plan may be longer than the file, at either end."""
        missing, early = len(plan) - int(places[-1]) - 1, None
        if not missing or not ids or self._choices.stopped_early or (early := lost_at_the_start(ids, missing)) == 0:
            return self._from_plan(plan, places).noting(_MISSING_LAST * bool(missing))
        if early is None:
            raise invalid(
                f"The file has {missing} projections fewer than planned, and its ids jump before the first one. So it "
                "is not known whether the first or the last are missing. If the last are, give --stopped-early. If "
                "not, give one angle for each projection in the file with --angles."
            )
        return self._from_plan(plan, places + early)

    def _from_plan(self, plan: Degrees, places: Indexes) -> Reading:
        return Reading(plan[places[self._written]], places[self._written], len(plan))

    def _certain_places(self, ids: FrameIds | None, planned: int | None) -> Indexes:
        if (places := places_of(ids, self._stored, planned)) is None:
            doubt = (ids and ids.doubt) or (
                "Frames were lost next to flats or darks in the middle of the scan, and the file does not say how "
                "many were projections."
            )
            raise invalid(f"{doubt} Give one angle for each projection in the file with --angles.")
        return places


def _not_begun_again(name: str, way: str) -> str:
    advice = "Give those of all the scan's projections with --angles."
    return f"{name} {OF_ONE_STEP}, but the frames show that the stage {way}. {advice}"


def _are_whole_turns(degrees: Degrees) -> bool:
    return bool(np.allclose((degrees + 180) % 360, 180, rtol=0, atol=1e-3))
