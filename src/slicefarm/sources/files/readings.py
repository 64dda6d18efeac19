"""The ways in which a file's angles can be read, by column, unit and order, and the choice among them.

The first reading is the plain one. The frames overrule it if they support just one other. If they cannot tell, the
plain one is taken, unless there is a doubt about it, which is then the refusal.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.sources.files.angle_steps import TURN_RAD, Degrees, Indexes, are_usable, may_be_radians, while_moving
from slicefarm.sources.files.contents import AngleList, NameField

_DEGREES, _RADIANS = ("deg", "degs", "degree", "degrees", "°"), ("rad", "rads", "radian", "radians")
_SAME_DEG = 0.05


@dataclass(frozen=True)
class Reading:
    degrees: Degrees
    places: Indexes
    """Where each projection is among the `planned` ones."""
    planned: int
    notes: tuple[str, ...] = ()
    way: str = ""
    """What sets it apart from the others, such as `in radians`."""
    doubt: str = ""

    def taken(self, way: str, doubt: str = "") -> "Reading":
        return replace(self, way=", ".join(filter(None, (self.way, way))), doubt=self.doubt or doubt)


def choose(readings: Sequence[Reading], supported: Callable[[list[Degrees]], list[int]]) -> Reading:
    distinct: list[Reading] = []
    for reading in readings:
        if all(np.abs(reading.degrees - other.degrees).max() > _SAME_DEG for other in distinct):
            distinct.append(reading)
    plain = distinct[0]
    best = supported([reading.degrees for reading in distinct]) if len(distinct) > 1 else []
    if len(best) == 1 and (best[0] or plain.doubt):
        shown = distinct[best[0]]
        return replace(shown, notes=(*shown.notes, f"The frames show how the angles are to be read: {shown.way}."))
    if plain.doubt:
        raise invalid(plain.doubt)
    return plain


def in_units(reading: Reading, angles: AngleList, certain: str | None) -> list[Reading]:
    """`reading` has the numbers as they are listed. A unit that is stated is doubted only if it is absurd."""
    units, span = certain or angles.units.lower(), float(np.ptp(reading.degrees))
    if units and units not in (*_DEGREES, *_RADIANS):
        raise invalid(f"{angles.name} is in {units!r}, which is neither degrees nor radians. Give --angle-units.")
    degrees, radians = reading.taken("in degrees"), replace(reading, degrees=np.degrees(reading.degrees))
    both = [radians.taken("in radians"), degrees] if units in _RADIANS else [degrees, radians.taken("in radians")]
    is_odd = span > 90 if units in _RADIANS else may_be_radians(reading.degrees)
    if certain or (units and not is_odd):
        return both[:1]
    if units in _DEGREES and span > TURN_RAD:
        return both
    if not is_odd:
        note = f"{angles.name} has no units, so the angles are taken as degrees."
        return [replace(degrees, notes=(*degrees.notes, note)), both[1]]
    doubt = (
        f"{angles.name} {f'says {units}, but' if units else 'has no units and'} spans {span:.4g}, which looks like "
        f"{'degrees' if units in _RADIANS else 'radians'}. If the scan covers {np.degrees(span):.4g} degrees, give "
        f"--angle-units radians. If only {span:.4g}, --angle-units degrees."
    )
    return [both[0].taken("", doubt), both[1]]


def by_names(fields: Sequence[NameField], values: Degrees) -> tuple[NameField, Reading, str] | None:
    """If a number in the names is each frame's angle, perhaps rounded: that number, its reading, and the list's unit.

    Bare whole numbers in steps of 1 are a counter, whatever the angles are.
    """
    if not fields or len(values) < (count := len(fields[0].values)) or not are_usable(values):
        return None
    moving = values[while_moving(values)] if len(values) > count else values
    planned = moving[np.sort(np.unique(moving, return_index=True)[1])]
    order = np.argsort(planned)
    for field in sorted(fields, key=lambda field: not field.is_marked) if len(planned) >= count else ():
        if not field.is_marked and (np.diff(np.sort(field.values)).min() <= 1 or len(planned) >= 2 * count):
            continue
        for units, ascending in (("degrees", planned[order]), ("radians", np.degrees(planned[order]))):
            nearest = np.searchsorted((ascending[1:] + ascending[:-1]) / 2, field.values)
            tolerance = max(0.501 * 10.0**-field.decimals, float(np.median(np.diff(ascending))) / 4)
            if np.abs(ascending[nearest] - field.values).max() <= tolerance and len(set(nearest)) == count:
                return field, Reading(planned[order[nearest]], order[nearest], len(planned)), units
    return None


def in_orders(reading: Reading, name: str, field: NameField, may_be_angles: bool) -> list[Reading]:
    """Frames in the order of their names take the listed angles in turn. Or else the names ascend with the angles."""
    steps = np.diff(reading.degrees)
    if (steps >= 0).all():
        return [reading]
    in_turn = reading
    if np.allclose(np.sort(reading.degrees), np.sort(field.values)[: len(steps) + 1], 0, 0.25):
        note = f"The numbers in the names are taken as a counter, so the lowest has the first angle in {name}."
        in_turn = replace(reading, notes=(*reading.notes, note))
    doubt = may_be_angles * (
        f"The numbers in the names may be angles or a counter, so their order is unknown. If they are the angles, list "
        f"those in {name} in ascending order. If they count, confirm with --angles {name}."
    )
    if (steps <= 0).all():  # The other order gives a mirror image, which suits the frames just as well.
        if doubt:
            raise invalid(doubt)
        return [in_turn]
    ascending = replace(reading, degrees=np.sort(reading.degrees))
    return [in_turn.taken("in the list's order", doubt), ascending.taken("sorted, as the names are")]
