"""Whether the flats, darks or angles beside a scan's named frames may be those of another scan.

A name's *marks* are its words, and its numbers with the word before them: `scan2_flat_7` has `scan 2` and `flat 7`.
"""

import itertools
import re
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import PurePath

from slicefarm.sources.files import names

_Mark = tuple[str, int, int | None]
"""A word, which of the numbers after it this is, and that number."""
_PARTS = re.compile(r"[0-9]+|[A-Z]?[a-z]+|[A-Z]+(?![a-z])|[^\W\d_A-Za-z]+")
_DIGITS = re.compile(r"[0-9]+")
_EXPOSURE = re.compile(r"[0-9]+(?:[mu]?s|sec)(?![a-z])")
_CLOCK = re.compile(
    r"""(?<!\d)(?:
        20\d\d(?:\D?\d\d){2}\D(?:\d{6}|(?:\d\d-\d\d-|\d\d_\d\d_|\d\d\.\d\d\.)\d\d(?!\D\d\d(?!\d)))  # After a date.
        |(?:\d\d:\d\d:|\d\dh\d\dm)\d\d
        |(?<=\d\d-)(?<![^_/ T]\d\d-)\d\d-\d\d(?!-\d)  # Without its hour.
    )(?!\d)""",
    re.VERBOSE,
)
"""Only plain forms, since a scan's number must not pass for an hour, as in `scan05_11-30-00` or `scan_05-11-30`."""
SHARED = "are taken as this scan's, though there are also images like"
STRAYS = "Left out, as not of the series"
"""The notes about what else is in a scan's folder are known by these two."""


class Neighbours:
    """`own` are the scan's projections, and `others` the images that are neither those nor flats or darks."""

    def __init__(
        self, own: Sequence[PurePath], others: Sequence[PurePath], is_stack: Callable[[PurePath], bool]
    ) -> None:
        self._own, self._common, self._is_stack = own, _common(own), is_stack
        alike = {name for some in names.by_series([*own, *others]).values() if set(own) & set(some) for name in some}
        unlike = names.by_series([name for name in others if name not in alike or not self._common <= _marks(name)])
        scans = [some for some in unlike.values() if len(some) > 1 or is_stack(some[0])]
        self.projections = [name for some in scans for name in some]
        """Of other scans. Neither a stray image is one, nor a part of this scan's series that was not chosen."""
        self._theirs = frozenset().union(*map(_marks, self.projections)).difference(*map(_marks, own))
        self._theirs |= frozenset().union(*map(_naming, scans)) - _naming(own)  # `rod2_7` is no `rod_2`.
        naming = frozenset().union(*map(_naming, scans))
        self._their_numbers = _numbers(naming) - _numbers(_naming(own))
        self._ours = {mark for mark in self._common - naming if mark[2] is not None}
        shorter = [some for some in scans if some[0] not in alike and _common(some) < self._common]
        self._shorter = [(_common(some), _telling(some, own)) for some in shorter]
        """Of scans such as `rod` beside `rod2`, which have no mark of their own."""

    def claim(self, name: PurePath) -> bool:
        """Whether it is named like another scan's projections, and unlike this one's."""
        shared = (marks := _marks(name)) & self._common
        return bool(marks & self._theirs) or any(
            shared & telling and shared <= every for every, telling in self._shorter
        )

    def may_own_some(self, found: Sequence[PurePath], is_one_taking: Callable[[Sequence[PurePath]], bool]) -> bool:
        """Of these flats or darks. Where other scans show, both names and frames must prove a series to be one set."""
        series = list(names.by_series(found).values())
        are_before_and_after = len({names.lateness(some[0]) for some in series}) == len(series)
        if any(map(self.claim_series, series)) or (self.projections and not are_before_and_after):
            return True
        doubtful = (some for some in series if len(some) > 1 and (self.projections or self._numbers_scans(some)))
        return any(self._is_several_sets(some) or not is_one_taking(some) for some in doubtful)

    def claim_series(self, series: Sequence[PurePath]) -> bool:
        """A counter may pass through another scan's number, as `flat_rod_2` does beside `rod2`."""
        common = _common([PurePath(_EXPOSURE.sub("_", str(name))) for name in series])
        numbers = _numbers(common) - self._lone_counter(series)
        if numbers & self._their_numbers and not common & self._ours:  # As `flat_001_7` beside `proj_001_7`.
            return True
        claimed = sum(map(self.claim, series))
        return 2 * claimed >= len(series) if len(names.changing_numbers(series)) == 1 else claimed > 0

    def _lone_counter(self, series: Sequence[PurePath]) -> set[int]:
        """The 1 of a single frame such as `flat_00001`, unless another scan's number is written just so."""
        digits = _DIGITS.findall(str(series[0]))
        if len(series) > 1 or len(digits) != 1 or not re.fullmatch("00+[01]", digits[0]) or self._is_stack(series[0]):
            return set()
        theirs, ours = (
            sum(digits[0] in _DIGITS.findall(str(name)) for name in some) for some in (self.projections, self._own)
        )
        return set() if theirs > ours else {int(digits[0])}

    def _numbers_scans(self, series: Sequence[PurePath]) -> bool:
        """Whether some of its names have this scan's number, and the rest another in its place."""
        each = list(map(_marks, series))
        has_counter = len(names.changing_numbers(series)) > 1
        own = [mark for mark in self._common & _beside_a_clock(self._own) if mark[0] and mark[2] is not None]
        return has_counter and any(1 < sum(mark in marks for marks in each) < len(each) for mark in own)

    def _is_several_sets(self, series: Sequence[PurePath]) -> bool:
        fields = names.changing_numbers(series)
        has_repeats = any if self.projections else all  # Without other scans, a clock may stand beside the counter.
        repeats = has_repeats(len(set(field)) < len(series) for field in fields)
        has_gap = all(len({b - a for a, b in itertools.pairwise(sorted(field))}) > 1 for field in fields)
        return repeats or has_gap or self._is_stack(series[0])


def _common(series: Sequence[PurePath]) -> frozenset[_Mark]:
    return frozenset.intersection(*map(_marks, series)) if series else frozenset()


def _numbers(marks: frozenset[_Mark]) -> set[int]:
    return {number for _, _, number in marks if number is not None}


def _naming(series: Sequence[PurePath]) -> frozenset[_Mark]:
    """The marks that do not just count its frames."""
    fields = sorted(map(Counter, zip(*map(_marks_in_order, series), strict=False)), key=len)[:-1]  # Not the counter.
    return _common(series).union(mark for field in fields for mark, count in field.items() if count > 1)


def _telling(series: Sequence[PurePath], own: Sequence[PurePath]) -> frozenset[_Mark]:
    """Its common marks, or only its folder's if the files of both are named alike, as in `rod/img` and `rod2/img`."""
    theirs, ours = (_common([PurePath(name.name) for name in some]) for some in (series, own))
    folders = _common([name.parent for name in series])
    return folders if folders and theirs == ours else _common(series)


def _beside_a_clock(series: Sequence[PurePath]) -> frozenset[_Mark]:
    """The common marks, but for the day, hour and minute of a clock that runs. One that stands names the scan."""
    if len({tuple(_CLOCK.findall(str(name))) for name in series}) < 2:
        return _common(series)
    return _common([PurePath(_CLOCK.sub(lambda clock: re.sub(r"\d", "9", clock[0]), str(name))) for name in series])


@names.once_a_name
def _marks(name: PurePath) -> frozenset[_Mark]:
    return frozenset(_marks_in_order(name))


@names.once_a_name
def _marks_in_order(name: PurePath) -> Sequence[_Mark]:
    marks, word, place = list[_Mark](), "", 0
    for part in _PARTS.findall(re.sub(r"(?i)\.[a-z]+$", "", str(name))):
        word, place = (word, place + 1) if part.isdecimal() else (part.lower(), 0)
        marks.append((word, place, int(part) if place else None))
    return marks
