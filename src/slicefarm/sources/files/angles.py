"""Which angle each projection has.

A file *stores* some projections, and the stage *planned* as many or more. Frame ids give each stored projection its
*place* in the plan. A list of angles may have one for each stored projection, one for each planned one, or one for
every frame, flats and darks included. Files that are named by their angles need no ids. Whenever the numbers allow
two readings, the user is asked.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from slicefarm.model.errors import Problem, invalid
from slicefarm.sources.files import angle_units, named_angles
from slicefarm.sources.files.angle_steps import LARGEST_DEG, Degrees, Indexes, is_even, keep_pace, while_moving
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import AngleList, Contents, FrameIds, Rotation, listed, runs

_ADVICE = "Give a list with --angles, or the first and last angle in degrees with --angle-range."
_MISSING_LAST = "The file ends with fewer projections than planned. The missing ones are taken to be the last."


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
    angle_units.note_if_narrow(degrees, contents, choices)
    return degrees


def _over_range(ends: tuple[float, float], contents: Contents, stored: int) -> _Plan:
    """The range is from the first projection in the file to the last."""
    if not all(abs(end) <= LARGEST_DEG for end in ends):
        raise invalid(f"--angle-range is {ends[0]:g} {ends[1]:g}, but must be two angles in degrees.")
    places = _certain_places(contents, stored, None)
    count = int(places[-1]) + 1
    if named_angles.run_backwards(contents.name_fields(), ends):
        contents.notes.append(named_angles.NOTE)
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
    if (named := named_angles.match(angles, given, contents, stored)) is not None:
        values, own = named
        return _Plan(_in_degrees(angles, values[own], written, contents, choices), own, len(values))
    if ids and ids.may_wrap and keep_pace(values, ids.projections):  # After a wrap, the angles would not jump too.
        ids = replace(ids, may_wrap=False)
    places = _places(ids, stored, len(values))
    gaps = places is None or places[-1] >= stored
    if written[-1] < len(values) <= stored:
        if gaps and not given and is_even(values):
            if rotation := contents.rotation():
                contents.notes.append(f"{angles.name} ignores the frames that were lost, so it is not used.")
                return _from_rotation(rotation, contents, stored)
            raise invalid(
                f"The frame numbers have gaps, but the angles in {angles.name} have none. If frames were lost, give "
                f"the first and last angle with --angle-range. If not, confirm the list with --angles {angles.name}."
            )
        if places is None or (gaps and is_even(values)):
            contents.notes.append(f"The frame numbers have gaps, but {angles.name} is used as it is.")
            places = np.arange(stored)
        return _Plan(_in_degrees(angles, values, written, contents, choices), places, int(places[-1]) + 1)
    if len(values) > stored and len(moving := while_moving(values)) < len(values):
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


def _in_degrees(angles: AngleList, values: Degrees, used: Indexes, contents: Contents, choices: Choices) -> Degrees:
    if not (usable := np.abs(values[used]) <= LARGEST_DEG).all():
        bad = used[usable.argmin()]
        raise invalid(f"{angles.name} gives projection {bad} the angle {values[bad]:g}. {_ADVICE}")
    if len(used) > 1 and not np.ptp(values[used]):
        raise invalid(f"Every angle in {angles.name} is {values[used[0]]:g}. {_ADVICE}")
    return angle_units.in_degrees(angles, values, used, contents, choices)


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
            f"to {ids.projections[0]}, or only numbers were skipped, renumber the projections in the order taken, "
            f"without a gap. If frames were lost, give all {whole} planned angles with --angles, and no --angle-range."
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
