"""Whether a list of angles is in degrees or in radians."""

import math

import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.sources.files import named_angles
from slicefarm.sources.files.angle_steps import Degrees, Indexes, is_even
from slicefarm.sources.files.choices import AngleUnits, Choices
from slicefarm.sources.files.contents import AngleList, Contents

_DEGREES, _RADIANS = ("deg", "degs", "degree", "degrees", "°"), ("rad", "rads", "radian", "radians")
_TURN_IN_RADIANS = (2.7, 6.6)
_NARROW_DEG, _SHORT_DEG = 45, 170
_GOLDEN_STEPS_RAD = np.outer([math.pi, 2 * math.pi], ((math.sqrt(5) - 1) / 2) ** np.array([1, 2]))
_FEW = 8


def in_degrees(angles: AngleList, values: Degrees, used: Indexes, contents: Contents, choices: Choices) -> Degrees:
    """`values` are the projections' own among the `angles`. Only the `used` ones are judged."""
    span = float(np.ptp(values[used]))
    units = choices.angle_units or angles.units.lower() or _unstated_units(angles.name, values, used, contents)
    if units in _RADIANS:
        if span > 90 and angles.units and choices.angle_units is None:
            raise invalid(f"{angles.name} says radians, but spans {span:.4g}. Settle it with --angle-units.")
        return values * (180 / math.pi)
    if units not in _DEGREES:
        raise invalid(f"{angles.name} is in {units!r}, which is neither degrees nor radians. Give --angle-units.")
    return values


def note_if_narrow(degrees: Degrees, contents: Contents, choices: Choices) -> None:
    if choices.angle_units or choices.angle_range:  # The user has said which.
        return
    if 0 < (span := float(np.ptp(degrees))) < _TURN_IN_RADIANS[1]:
        contents.notes.append(
            f"The angles span only {span:.3g} degrees. If they are radians, give --angle-units radians."
        )


def _unstated_units(name: str, values: Degrees, used: Indexes, contents: Contents) -> AngleUnits:
    if len(used) >= _FEW and _looks_like_radians(values[used]):
        if units := named_angles.units(contents.name_fields(), values):
            contents.notes.append(f"{name} has no units, but the files' names show that it is in {units}.")
            return units
        span = float(np.ptp(values[used]))
        raise invalid(
            f"{name} has no units and spans {span:.4g}, which looks like radians. If the scan covers "
            f"{math.degrees(span):.4g} degrees, give --angle-units radians. If only {span:.4g}, --angle-units degrees."
        )
    contents.notes.append(f"{name} has no units, so the angles are taken as degrees.")
    return "degrees"


def _looks_like_radians(values: Degrees) -> bool:
    """Unless they span about a turn or a half, radians are told by steps that nobody would choose in degrees."""
    span, (half_turn, turn) = float(np.ptp(values)), _TURN_IN_RADIANS
    if _has_round_steps(values):
        return half_turn < span < turn and bool(np.abs(values).min() < turn)
    if span <= half_turn:
        return _has_round_steps(np.degrees(values))
    golden = np.abs(span / (len(values) - 1) - _GOLDEN_STEPS_RAD).min() < 1e-5 and is_even(values)
    return bool(span < _NARROW_DEG or (span < _SHORT_DEG and _has_round_steps(np.degrees(values))) or golden)


def _has_round_steps(degrees: Degrees) -> bool:
    twentieths = (degrees - degrees[0]) * 20
    return bool(np.abs(twentieths - np.rint(twentieths)).max() < 0.02)
