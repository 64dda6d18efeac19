"""Whether the numbers in files' names are their angles."""

from collections.abc import Sequence

import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.sources.files.angle_steps import Degrees, Indexes, are_usable, while_moving
from slicefarm.sources.files.choices import AngleUnits
from slicefarm.sources.files.contents import AngleList, Contents, NameField

NOTE = "The files are named by their angles, so each has the angle in its name, whatever their order."
_COUNTER_DIGITS = 4
"""An angle needs only three before its point."""
_TELLING_SPAN_DEG = 8
"""Suffixes that span less may be a stage's jitter, and resemble a list in radians by chance."""


def match(angles: AngleList, given: bool, contents: Contents, stored: int) -> tuple[Degrees, Indexes] | None:
    """If the files are named by the listed angles: the planned angles, and each file's place among them.

    None leaves the files to take the angles in order. A list that the user has `given` confirms that order.
    """
    fields, values = [field for field in contents.name_fields() if len(field.values) == stored], angles.values
    if not fields or len(values) < stored or not are_usable(values):
        return None
    moving = values[while_moving(values)] if len(values) > stored else values
    planned = moving[np.sort(np.unique(moving, return_index=True)[1])]
    if any(_lists_suffixes(field, moving) for field in fields):
        fields = [field for field in fields if not field.suffixes]
    places = _first_match(fields, planned, angles.name, given)
    if places is None:
        contents.notes += _taken_in_order(fields, planned, angles.name, given)
        return None
    if not _ascends(places):
        contents.notes.append(NOTE)
    elif len(planned) == stored < len(values):  # A log of the stage, whose note says which lines are used.
        return None
    return planned, places


def run_backwards(fields: Sequence[NameField], ends: tuple[float, float]) -> bool:
    """Whether the first file is named by the last of these angles, and the last file by the first."""
    return any(
        max(abs(field.values[0] - ends[1]), abs(field.values[-1] - ends[0])) <= _tolerance(field, np.sort(field.values))
        for field in filter(_is_marked, fields)
    )


def units(fields: Sequence[NameField], values: Degrees) -> AngleUnits | None:
    """The unit in which these angles, one for each file, are those that the names give in degrees."""
    readings: dict[AngleUnits, Degrees] = {"degrees": values, "radians": np.degrees(values)}
    fitting = {
        unit
        for field in fields
        if field.says_degrees and len(field.values) == len(values)
        for unit, degrees in readings.items()
        if np.abs(degrees - field.values).max() <= _tolerance(field, np.sort(degrees))
    }
    return fitting.pop() if len(fitting) == 1 else None


def _first_match(fields: Sequence[NameField], planned: Degrees, name: str, given: bool) -> Indexes | None:
    """Numbers that may be a counter never change the order."""
    for field in sorted(filter(_may_be_angles, fields), key=_is_marked, reverse=True):
        if (places := _places(field, planned)) is None:
            continue
        if set(field.suffixes) == {0} and field.counter_digits >= _COUNTER_DIGITS and not _ascends(places):
            raise invalid(
                f"A name like 0007_00deg may mean 7 degrees, or file 7 with a label. If the names are the angles, "
                f"list those in {name} in ascending order. If they count, rename the files without the label."
            )
        if _is_marked(field) or _ascends(places):
            return places
        if not given:
            raise invalid(
                f"The numbers in the names may be the angles in {name}, or a counter. If they are the "
                f"angles, list them in ascending order. If they count, confirm with --angles {name}."
            )
    return None


def _taken_in_order(fields: Sequence[NameField], planned: Degrees, name: str, given: bool) -> list[str]:
    """Notes on pairing files and angles in order, which is refused if the names cast doubt on it."""
    if _ascends(planned):
        return []
    leading = [field for field in fields if field.leads]
    if not given and any(field.says_degrees and not _is_labelled_counter(field) for field in leading):
        raise invalid(
            f"The files seem to be named by angles, but not by those in {name}, so their order is unknown. List "
            f"the angles from the lowest name to the highest, if they are not yet, and confirm with --angles {name}."
        )
    if any(field.says_degrees or _places(field, planned) is not None for field in leading):
        return [f"The numbers in the names are taken as a counter, so the lowest has the first angle in {name}."]
    return []


def _ascends(values: Degrees | Indexes) -> bool:
    return bool((np.diff(values) > 0).all())


def _may_be_angles(field: NameField) -> bool:
    """Bare whole numbers in steps of 1 are a counter, whatever the angles are."""
    return _is_marked(field) or bool(np.diff(np.sort(field.values)).min() > 1)


def _places(field: NameField, angles: Degrees) -> Indexes | None:
    """Where each name's number is among these distinct angles, if each has one of its own."""
    names = np.array(field.values)
    if len(angles) < len(names) or (len(angles) >= 2 * len(names) and not _is_marked(field)):
        return None
    order = np.argsort(angles)
    for ascending in (angles[order], np.degrees(angles[order])):  # The list may be in radians.
        nearest = np.searchsorted((ascending[1:] + ascending[:-1]) / 2, names)
        close = np.abs(ascending[nearest] - names).max() <= _tolerance(field, ascending)
        if close and len(np.unique(nearest)) == len(names):
            return order[nearest]
    return None


def _is_marked(field: NameField) -> bool:
    """Whether it is written as no counter is."""
    return field.says_degrees or field.decimals > 0 or min(field.values) < 0


def _lists_suffixes(field: NameField, angles: Degrees) -> bool:
    """Whether, line by line, the list has the 25 of `0007_25deg`, which may be rounded or cut off."""
    if len(field.suffixes) != len(angles) or np.ptp(field.suffixes) < _TELLING_SPAN_DEG:
        return False
    return any(np.abs(degrees - field.suffixes).max() <= 1 for degrees in (angles, np.degrees(angles)))


def _may_be_label(field: NameField) -> bool:
    """Whether every name has the same `_25deg`, which may be a temperature or a tilt."""
    return len(set(field.suffixes)) == 1 and field.suffixes[0] != 0


def _is_labelled_counter(field: NameField) -> bool:
    return _may_be_label(field) and field.counter_digits >= _COUNTER_DIGITS


def _tolerance(field: NameField, ascending: Degrees) -> float:
    """A name is rounded, and a list may hold what the stage read back."""
    if _may_be_label(field):  # A list of whole degrees must not match, or it would match the bare counter too.
        return abs(field.values[0] - round(field.values[0])) / 2
    return max(0.501 * 10.0**-field.decimals, float(np.median(np.diff(ascending))) / 4)
