"""Which angle each projection has.

A file *stores* some projections, and the stage *planned* as many or more. Frame ids give each stored projection its
*place* in the plan. A list of angles may have one for each stored projection, one for each planned one, or one for
every frame, flats and darks included. Files that are named by their angles need no ids. Whenever the numbers allow
two readings, the user is asked.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from slicefarm.model.errors import Problem, invalid
from slicefarm.sources.files import named_angles
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import AngleList, Contents, FrameIds, Rotation, listed, runs

Degrees = NDArray[np.float64]
Indexes = NDArray[np.intp]

_ADVICE = "Give a list with --angles, or the first and last angle in degrees with --angle-range."
_MISSING_LAST = "The file ends with fewer projections than planned. The missing ones are taken to be the last."
_BY_NAME = "The files are named by their angles, so each has the angle in its name, whatever their order."
_DEGREES, _RADIANS = ("deg", "degs", "degree", "degrees", "°"), ("rad", "rads", "radian", "radians")
_TURN_IN_RADIANS = (2.7, 6.6)
_NARROW_DEG, _SHORT_DEG = 45, 170
_GOLDEN_STEPS_RAD = np.outer([math.pi, 2 * math.pi], ((math.sqrt(5) - 1) / 2) ** np.array([1, 2]))
_LARGEST_DEG = 1e6
_FEW = 8
_STILL = 0.05
"""A stage that moves by less than this share of a step stands still."""


@dataclass(frozen=True)
class _Plan:
    degrees: Degrees
    """Of the stored projections, as far as it goes."""
    places: Indexes
    count: int


def angles_of(contents: Contents, given: AngleList | None, written: Indexes, stored: int, choices: Choices) -> Degrees:
    """The angles of the `written` ones among the `stored` projections. Notes any that are lost."""
    notes = contents.notes
    if choices.angle_range is not None:
        plan = _over_range(choices.angle_range, contents, stored)
    elif (angles := given or contents.angles()) is not None:
        plan = _from_list(contents.for_projections(angles), given is not None, contents, written, stored, choices)
    elif rotation := contents.rotation():
        plan = _from_rotation(rotation, contents, stored)
    else:
        raise invalid(f"{contents.name} has no angles. {_ADVICE}")
    if (lost := np.setdiff1d(np.arange(plan.count), plan.places[written])).size:
        contents.lost_projections = len(lost)
        notes.append(
            f"Incomplete: {len(lost)} of {plan.count} projections were lost or never taken "
            f"(counting from 0: {listed(runs(lost))}). The others keep their own angles."
        )
    degrees: Degrees = plan.degrees[written]
    if 0 < (span := float(np.ptp(degrees))) < _TURN_IN_RADIANS[1]:
        notes.append(f"The angles span only {span:.3g} degrees. If they are radians, give --angle-units radians.")
    return degrees


def _over_range(ends: tuple[float, float], contents: Contents, stored: int) -> _Plan:
    """The range is from the first projection in the file to the last."""
    if not all(abs(end) <= _LARGEST_DEG for end in ends):
        raise invalid(f"--angle-range is {ends[0]:g} {ends[1]:g}, but must be two angles in degrees.")
    places = _certain_places(contents, stored, None)
    count = int(places[-1]) + 1
    if named_angles.run_backwards(contents.name_fields(), ends):
        contents.notes.append(_BY_NAME)
        return _Plan(ends[1] + (ends[0] - ends[1]) * places / max(1, count - 1), count - 1 - places, count)
    return _Plan(ends[0] + (ends[1] - ends[0]) * places / max(1, count - 1), places, count)


def _from_rotation(rotation: Rotation, contents: Contents, stored: int) -> _Plan:
    places = _certain_places(contents, stored, rotation.count)
    contents.notes.append(
        f"Angles run from {rotation.start_deg:g} in steps of {rotation.step_deg:g} degrees, as the stage was set."
    )
    count = max(int(places[-1]) + 1, rotation.count or 0)
    if count > places[-1] + 1:
        contents.notes.append(_MISSING_LAST)
    return _Plan(rotation.start_deg + rotation.step_deg * places, places, count)


def _from_list(
    angles: AngleList, given: bool, contents: Contents, written: Indexes, stored: int, choices: Choices
) -> _Plan:
    values, ids = angles.values, contents.frame_ids()
    if not len(values):
        raise invalid(f"{angles.name} has no angles. {_ADVICE}")
    if (named := _named_places(angles, given, contents, stored)) is not None:
        values, own = named
        return _Plan(_in_degrees(angles, values[own], written, contents, choices), own, len(values))
    places = _places(ids, stored, len(values))
    gaps = places is None or places[-1] >= stored
    if written[-1] < len(values) <= stored:
        if gaps and not given and _is_even(values):
            if rotation := contents.rotation():
                contents.notes.append(f"{angles.name} ignores the frames that were lost, so it is not used.")
                return _from_rotation(rotation, contents, stored)
            raise invalid(
                f"The frame numbers have gaps, but the angles in {angles.name} have none. If frames were lost, give "
                f"the first and last angle with --angle-range. If not, confirm the list with --angles {angles.name}."
            )
        if places is None or (gaps and _is_even(values)):
            contents.notes.append(f"The frame numbers have gaps, but {angles.name} is used as it is.")
            places = np.arange(stored)
        return _Plan(_in_degrees(angles, values, written, contents, choices), places, int(places[-1]) + 1)
    if len(values) > stored and len(moving := _while_moving(values)) < len(values):
        places_while_moving = _places(ids, stored, len(moving))
        if places_while_moving is not None and places_while_moving[-1] + 1 == len(moving):
            contents.notes.append(
                f"{angles.name} has {len(values)} angles for {len(moving)} projections. Those where the stage stands "
                f"still are taken to be of flats and darks, which leaves these, from 1: {listed(runs(moving + 1))}."
            )
            values, places = values[moving], places_while_moving
    if places is None:
        raise _uncertain_gap()
    last = int(places[-1])
    if last >= len(values):
        of_plan = f", and {last + 1 - stored} more were lost" if gaps else ""
        raise invalid(f"{angles.name} has {len(values)} angles for {stored} projections{of_plan}. {_ADVICE}")
    if last + 1 < len(values) and ids and ids.from_camera and not given:
        contents.notes.append(_MISSING_LAST)
    elif last + 1 < len(values) and not choices.stopped_early:
        if (bad := np.flatnonzero(~np.isfinite(values))).size:
            raise invalid(f"Angle {bad[0] + 1} of {len(values)} in {angles.name} is {values[bad[0]]:g}. {_ADVICE}")
        raise invalid(
            f"{angles.name} has {len(values)} angles for {last + 1} projections. If the missing projections are the "
            "last ones, give --stopped-early. Otherwise give other angles with --angles or --angle-range."
        )
    return _Plan(_in_degrees(angles, values[places], written, contents, choices), places, len(values))


def _named_places(angles: AngleList, given: bool, contents: Contents, stored: int) -> tuple[Degrees, Indexes] | None:
    """If the files are named by the listed angles: the planned angles, and each file's place among them."""
    fields, values = [field for field in contents.name_fields() if len(field.values) == stored], angles.values
    if not fields or len(values) < stored or not (np.abs(values) <= _LARGEST_DEG).all():
        return None
    planned = values[_while_moving(values)] if len(values) > stored else values
    planned = planned[np.sort(np.unique(planned, return_index=True)[1])]
    for field in sorted(fields, key=named_angles.is_marked, reverse=True):
        if named_angles.may_be_angles(field) and (places := named_angles.places(field, planned)) is not None:
            if (np.diff(places) < 0).any():
                if not named_angles.is_marked(field):
                    if given:
                        continue
                    raise invalid(
                        f"The numbers in the names may be the angles in {angles.name}, or a counter. If they are the "
                        f"angles, list them in ascending order. If they count, confirm with --angles {angles.name}."
                    )
                contents.notes.append(_BY_NAME)
            elif len(planned) == stored < len(values):  # A log of the stage, whose note says which lines are used.
                return None
            return planned, places
    if (np.diff(planned) > 0).all():
        return None
    for field in (field for field in fields if field.leads):
        if field.says_degrees and not given:
            raise invalid(
                f"The files are named by angles, but not by those in {angles.name}, so their order is unknown. List "
                f"the angles from the lowest name to the highest, and confirm that with --angles {angles.name}."
            )
        if field.says_degrees or named_angles.places(field, planned) is not None:
            contents.notes.append(
                f"The numbers in the names are taken as a counter, so the lowest has the first angle in {angles.name}."
            )
    return None


def _in_degrees(angles: AngleList, values: Degrees, used: Indexes, contents: Contents, choices: Choices) -> Degrees:
    if not (usable := np.abs(values[used]) <= _LARGEST_DEG).all():
        bad = used[usable.argmin()]
        raise invalid(f"{angles.name} gives projection {bad} the angle {values[bad]:g}. {_ADVICE}")
    span = float(np.ptp(values[used]))
    if len(used) > 1 and not span:
        raise invalid(f"Every angle in {angles.name} is {values[used[0]]:g}. {_ADVICE}")
    units = choices.angle_units or angles.units.lower()
    if units in _RADIANS:
        if span > 90 and choices.angle_units is None:
            raise invalid(f"{angles.name} says radians, but spans {span:.4g}. Settle it with --angle-units.")
        return values * (180 / math.pi)
    if units and units not in _DEGREES:
        raise invalid(f"{angles.name} is in {units!r}, which is neither degrees nor radians. Give --angle-units.")
    if not units:
        if len(used) >= _FEW and _looks_like_radians(values[used]):
            raise invalid(
                f"{angles.name} has no units and spans {span:.4g}, which looks like radians. "
                "Give --angle-units radians, or --angle-units degrees."
            )
        contents.notes.append(f"{angles.name} has no units, so the angles are taken as degrees.")
    return values


def _looks_like_radians(values: Degrees) -> bool:
    """Beyond one turn, radians are told by steps that nobody would choose in degrees."""
    span = float(np.ptp(values))
    if span < _TURN_IN_RADIANS[1]:
        return span > _TURN_IN_RADIANS[0]
    if _has_round_steps(values):
        return False
    golden = np.abs(span / (len(values) - 1) - _GOLDEN_STEPS_RAD).min() < 1e-5 and _is_even(values)
    return bool(span < _NARROW_DEG or (span < _SHORT_DEG and _has_round_steps(np.degrees(values))) or golden)


def _has_round_steps(degrees: Degrees) -> bool:
    twentieths = (degrees - degrees[0]) * 20
    return bool(np.abs(twentieths - np.rint(twentieths)).max() < 0.02)


def _is_even(values: Degrees) -> bool:
    with np.errstate(all="ignore"):
        steps = np.diff(values)
        return len(steps) > 1 and bool(np.ptp(steps) < np.abs(steps).min() / 2)


def _while_moving(values: Degrees) -> Indexes:
    """Where a log of the stage has its projections: one wherever it stopped, except where it was only parked."""
    if not (np.abs(values) <= _LARGEST_DEG).all() or not np.ptp(values):
        return np.arange(len(values))
    steps = np.abs(np.diff(values))
    step = np.percentile(steps[steps > 0], 75, method="lower")
    stops = np.split(np.arange(len(values)), np.flatnonzero(steps > _STILL * step) + 1)
    if len(stops) > 2:
        if len(stops[0]) > 1 and steps[stops[0][-1]] > 1.5 * step:
            del stops[0]
        if len(stops[-1]) > 1 and steps[stops[-1][0] - 1] > 1.5 * step:
            del stops[-1]
    return np.array([stop[-1] if stop[0] == 0 else stop[0] for stop in stops])


def _certain_places(contents: Contents, stored: int, planned: int | None) -> Indexes:
    if (places := _places(contents.frame_ids(), stored, planned)) is None:
        raise _uncertain_gap()
    return places


def _uncertain_gap() -> Problem:
    return invalid(
        "Frames were lost next to flats or darks in the middle of the scan, and the file does not say how many were "
        "projections. Give one angle for each projection in the file with --angles."
    )


def _places(ids: FrameIds | None, stored: int, planned: int | None) -> Indexes | None:
    """None if ids are missing beside flats or darks, and the plan does not settle whether those were projections."""
    if ids is None or stored < 2 or len(ids.projections) != stored or (steps := np.diff(ids.projections)).min() < 1:
        return np.arange(stored)
    if ids.may_wrap and (planned or 0) < (whole := steps.sum() // np.gcd.reduce(steps) + 1):
        before, after = ids.projections[int(steps.argmax()) :][:2]
        raise invalid(
            f"The files' numbers jump from {before} to {after}. If the scan began at {after} and its counter wrapped "
            f"to {ids.projections[0]}, rename the files in the order taken. If frames were lost, give all "
            f"{whole} planned angles with --angles."
        )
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
