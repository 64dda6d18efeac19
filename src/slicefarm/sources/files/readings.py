"""The ways in which a file's angles can be read, by column, unit and order, and the choice among them.

The first reading is the plain one. The frames overrule it if they support just one other, unless that goes against what
the file states. If they cannot tell, the plain one is taken. A doubt about it is then the refusal.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np

from slicefarm.model.errors import Problem, invalid
from slicefarm.sources.files.angle_steps import TURN_RAD, Degrees, Indexes, are_usable, may_be_radians, while_moving
from slicefarm.sources.files.contents import AngleList, NameField

_DEGREES, _RADIANS = ("deg", "degs", "degree", "degrees", "°"), ("rad", "rads", "radian", "radians")
BY_NAME = "The files are named by their angles, so each has the angle in its name, whatever their order."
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
    objection: str = ""
    """The refusal if the frames favour it, since the file states otherwise."""

    def taken(self, way: str, doubt: str = "") -> "Reading":
        return replace(self, way=", ".join(filter(None, (self.way, way))), doubt=self.doubt or doubt)

    def noting(self, *notes: str) -> "Reading":
        return replace(self, notes=(*self.notes, *filter(None, notes)))


def those_that_fit(ways: Sequence[Callable[[], list[Reading]]], doubt: str = "") -> list[Reading]:
    """If the first way does not fit the file, that is a doubt about the others."""
    readings = list[Reading]()
    for way in ways:
        try:
            readings += [reading.taken("", doubt * (way is not ways[0])) for reading in way()]
        except Problem as problem:
            doubt = doubt or str(problem)
    if not readings:
        raise invalid(doubt)
    return readings


def choose(readings: Sequence[Reading], supported: Callable[[list[Degrees]], list[int]]) -> Reading:
    distinct: list[Reading] = []
    for reading in readings:
        if all(np.abs(reading.degrees - other.degrees).max() > _SAME_DEG for other in distinct):
            distinct.append(reading)
    plain = distinct[0]
    best = supported([reading.degrees for reading in distinct]) if len(distinct) > 1 else []
    if len(best) == 1 and (best[0] or plain.doubt):
        if distinct[best[0]].objection:
            raise invalid(distinct[best[0]].objection)
        return distinct[best[0]].noting(f"The frames show how the angles are to be read: {distinct[best[0]].way}.")
    if plain.doubt:
        raise invalid(plain.doubt)
    return plain


def in_units(reading: Reading, angles: AngleList, certain: str | None) -> list[Reading]:
    """`reading` has the numbers as they are listed. A stated unit is doubted if it is odd, but never replaced."""
    units, span = certain or angles.units.lower(), float(np.ptp(reading.degrees))
    if units and units not in (*_DEGREES, *_RADIANS):
        raise invalid(f"{angles.name} is in {units!r}, which is neither degrees nor radians. Give --angle-units.")
    degrees, radians = reading.taken("in degrees"), replace(reading, degrees=np.degrees(reading.degrees))
    both = [radians.taken("in radians"), degrees] if units in _RADIANS else [degrees, radians.taken("in radians")]
    is_odd = span > 90 if units in _RADIANS else may_be_radians(reading.degrees)
    if certain or (units and not is_odd) or (units in _DEGREES and span > TURN_RAD):
        return both[:1]
    if units:
        other = "degrees" if units in _RADIANS else "radians"
        objection = f"{angles.name} says {units}, but the frames fit only {other}. Say which with --angle-units."
        both[1] = replace(both[1], objection=objection)
    if not units and len(reading.degrees) > 2 and (step := np.median(np.abs(np.diff(reading.degrees)))) > 360:
        doubt = (
            f"{angles.name} has no units and goes in steps of {step:.4g}. Convert it, or give --angle-units degrees."
        )
        return [degrees.taken("", doubt)]
    if not units:
        both[0] = degrees.noting(f"{angles.name} has no units, so the angles are taken as degrees.")
    if not is_odd:
        return both
    doubt = (
        f"{angles.name} {f'says {units}, but' if units else 'has no units and'} spans {span:.4g}, which looks like "
        f"{'degrees' if units in _RADIANS else 'radians'}. If the scan covers {np.degrees(span):.4g} degrees, give "
        f"--angle-units radians. If only {span:.4g}, --angle-units degrees."
    )
    return [both[0].taken("", doubt), both[1]]


def by_names(fields: Sequence[NameField], values: Degrees) -> tuple[Degrees, Indexes, str] | None:
    """If the names have the listed angles, perhaps rounded: the plan, each frame's place in it, and its unit."""
    for field in (field for field in fields if field.is_marked and are_usable(values)):
        moving = values[while_moving(values)] if len(values) > len(field.values) else values
        ascending, first = np.unique(moving, return_index=True)
        for units, degrees in (("degrees", ascending), ("radians", np.degrees(ascending))) * (len(first) > 1):
            nearest = np.searchsorted((degrees[1:] + degrees[:-1]) / 2, field.values)
            tolerance = max(0.501 * 10.0**-field.decimals, float(np.median(np.diff(degrees))) / 4)
            if np.abs(degrees[nearest] - field.values).max() <= tolerance and len(set(nearest)) == len(nearest):
                return moving[np.sort(first)], first.argsort().argsort()[nearest], units * field.before_degrees
    return None


def in_orders(reading: Reading, angles: AngleList, fields: Sequence[NameField], confirmed: bool) -> list[Reading]:
    """Frames take the listed angles in the order of their names. Or else the names ascend with the angles."""
    if not fields or not are_usable(reading.degrees) or ((steps := np.diff(reading.degrees)) >= 0).all():
        return [reading]
    numbers, name = fields[0].values, angles.name
    are_listed = any(np.isin(numbers, np.rint(some)).all() for some in (angles.values, np.degrees(angles.values)))
    doubt = (
        f"The numbers in the names may be angles or a counter, so their order is unknown. If they are the angles, list "
        f"those in {name} in ascending order. If they count, confirm with --angles {name}."
    ) * bool(not confirmed and (fields[0].before_degrees or (are_listed and np.diff(numbers).min() > 1)))
    if (steps <= 0).all() and doubt:  # The other order gives a mirror image, which suits the frames just as well.
        raise invalid(doubt)
    note = f"The numbers in the names are taken as a counter, so the lowest has the first angle in {name}." * are_listed
    order = np.argsort(reading.degrees, kind="stable")
    ascending = replace(reading, degrees=reading.degrees[order], places=reading.places[order]).taken(
        "sorted, as the names are"
    )
    return [reading.taken("in the list's order", doubt).noting(note), ascending][: 1 if (steps <= 0).all() else 2]
