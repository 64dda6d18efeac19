"""Whether the flats, darks or angles beside a scan's named frames may be those of another scan.

A name's *marks* are its words, and its numbers with the word before them: `scan2_flat_7` has `scan 2` and `flat 7`.
"""

import re
from collections.abc import Callable, Sequence
from pathlib import PurePath

from slicefarm.sources.files import names

_Mark = tuple[str, int, int | None]
"""A word, which of the numbers after it this is, and that number."""
_PARTS = re.compile(r"[0-9]+|[A-Z]?[a-z]+|[A-Z]+(?![a-z])|[^\W\d_A-Za-z]+")


class Neighbours:
    """`own` are the scan's projections, and `others` the images that are neither those nor flats or darks."""

    def __init__(
        self, own: Sequence[PurePath], others: Sequence[PurePath], is_stack: Callable[[PurePath], bool]
    ) -> None:
        each = list(map(_marks, own))
        self._common, self._is_stack = frozenset.intersection(*each or [frozenset()]), is_stack
        unlike = names.by_series([name for name in others if not self._common <= _marks(name)]).values()
        self.projections = [name for some in unlike if len(some) > 1 or is_stack(some[0]) for name in some]
        """Of other scans. Neither a stray image is one, nor a part of this scan that was not chosen."""
        self._theirs = frozenset().union(*map(_marks, self.projections)).difference(*each)

    def claim(self, name: PurePath) -> bool:
        """Whether it is named like another scan's projections, and unlike this one's."""
        return bool(_marks(name) & self._theirs)

    def may_own_some(self, found: Sequence[PurePath]) -> bool:
        """Of these flats or darks. One set that is named for no scan serves them all."""
        series = list(names.by_series(found).values())
        if any(map(self.claim, found)) or any(map(self._numbers_scans, series)):
            return True
        if not self.projections:
            return False
        are_before_and_after = len({names.lateness(some[0]) for some in series}) == len(series)
        return not are_before_and_after or any(map(self._is_several_sets, series))

    def _numbers_scans(self, series: Sequence[PurePath]) -> bool:
        """Whether some of its names have this scan's number, and the rest another in its place."""
        each = list(map(_marks, series))
        has_counter = len(names.changing_numbers(series)) > 1
        own = [mark for mark in self._common if mark[0] and mark[2] is not None]
        return has_counter and any(1 < sum(mark in marks for marks in each) < len(each) for mark in own)

    def _is_several_sets(self, series: Sequence[PurePath]) -> bool:
        repeats = any(len(set(field)) < len(series) for field in names.changing_numbers(series))
        return repeats or (len(series) > 1 and self._is_stack(series[0]))


def _marks(name: PurePath) -> frozenset[_Mark]:
    marks, word, place = set[_Mark](), "", 0
    for part in _PARTS.findall(re.sub(r"(?i)\.[a-z]+$", "", str(name))):
        word, place = (word, place + 1) if part.isdecimal() else (part.lower(), 0)
        marks.add((word, place, int(part) if place else None))
    return frozenset(marks)
