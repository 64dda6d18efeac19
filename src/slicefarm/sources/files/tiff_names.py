"""What the names of TIFF files say: the kind of frame, the series and the order."""

import itertools
import re
import statistics
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from pathlib import PurePath
from typing import NamedTuple

from slicefarm.model.scan import FrameKind
from slicefarm.sources.files.contents import NameField

_NUMBER = re.compile(r"((?:(?<![^_ /])-)?[0-9]+(?:\.[0-9]+)?)")
_DIGITS = re.compile(r"([0-9]+)")
_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])")
_AROUND = r"(?:pre|post)?(?:{})(?:s|fields?|images?|frames?|before|after|start|end)?"
_DARK = re.compile(_AROUND.format("dark|drk|df|dc"))
_FLAT = re.compile(_AROUND.format("flat|white|bright|ref|reference|refhst|ff|ob|openbeam|bak|empty"))
_RESULT = re.compile(r"rec|recon|reconstruct\w+|slices?|sino|sinograms?|previews?|thumb\w*|masks?")
_LARGEST_COUNTER = 10**6
"""A larger number is a date or a time."""
_MIDNIGHT = 235_960
"""Of a clock that is written as HHMMSS."""
_PERIODS = sorted([*(10**digits for digits in range(2, 7)), *(2**bits for bits in range(8, 20)), _MIDNIGHT])
_DECIMAL_MARK = re.compile(r"(?<=[0-9])[p,](?=[0-9])|_(?<=[0-9]_)(?=[0-9]{1,2}deg)")
_COUNTER_AND_DEGREES = re.compile(r"([0-9]+)_(-?[0-9]+)deg")
_SAYS_DEGREES = re.compile(r"[ _]?(deg(ree)?s?(?![a-z])|°)", re.I)


class Wrap(NamedTuple):
    """A counter that began at `first`, and went back to zero in place of `period`."""

    first: int
    period: int
    certain: bool

    def unwrapped(self, number: int) -> int:
        return number + self.period * (number < self.first)


def in_natural_order(names: Sequence[PurePath]) -> list[PurePath]:
    """Series by series, and `p_2` before `p_10`."""

    ordered = []
    for series in by_series(sorted(names)).values():
        numbers = _numbers(series)
        ordered += [name for _, name in sorted(zip(numbers, series, strict=True))]
    return ordered


def by_kind(names: Sequence[PurePath]) -> dict[FrameKind | None, list[PurePath]]:
    """None is for earlier results. A word that every name has, as in `white_oak`, is the sample's and says nothing."""
    words = [{word.lower() for word in _WORD.findall(str(name.with_suffix("")))} for name in names]
    common = set.intersection(*words) if words else set()
    kinds: dict[FrameKind | None, list[PurePath]] = {"projections": [], "flats": [], "darks": [], None: []}
    patterns: dict[FrameKind | None, re.Pattern[str]] = {None: _RESULT, "darks": _DARK, "flats": _FLAT}
    for name, own in zip(names, words, strict=True):
        matching = (kind for kind, pattern in patterns.items() if any(map(pattern.fullmatch, own - common)))
        kinds[next(matching, "projections")].append(name)
    return kinds


def by_series(names: Sequence[PurePath]) -> dict[str, list[PurePath]]:
    """Names that differ only in their numbers, under a pattern such as `raw_*.tiff`."""
    series = defaultdict(list)
    for name in names:
        series["*".join(_parts(name)[::2]).lower()].append(name)
    return {f"{'*'.join(_parts(some[0])[::2])}{some[0].suffix}": some for some in series.values()}


def changing_numbers(names: Sequence[PurePath]) -> list[tuple[float, ...]]:
    """Each of the numbers in a series' names that is not the same in all."""
    fields = zip(*_numbers(names), strict=False)
    return [field for field in fields if len(set(field)) > 1]


def counter(names: Sequence[PurePath]) -> list[int] | None:
    """The frame numbers of a series, if its names have them."""
    for field in changing_numbers(names):
        if len(set(field)) == len(field) and all(value.is_integer() and value < _LARGEST_COUNTER for value in field):
            return [int(value) for value in field]
    return None


def wrap_of(numbers: Sequence[int]) -> Wrap | None:
    """For ascending numbers that lie at both ends of a counter's range, with a wide gap between."""
    steps = [after - before for before, after in itertools.pairwise(numbers)]
    if len(steps) < 2 or min(steps) < 1 or numbers[0] < 0 or (gap := max(steps)) < 10 * statistics.median_low(steps):
        return None
    first, step = numbers[steps.index(gap) + 1], statistics.median_low(steps)
    for period in (period for period in _PERIODS if period > numbers[-1]):
        around = (numbers[0] + period - numbers[-1]) / step
        if gap > period * 2 / 3 and around <= len(numbers):
            return Wrap(first, period, certain=True)
        if gap > period / 20 and around <= 2 and period % 1000 == 0:
            return Wrap(first, period, certain=False)
    # A counter may also go back to zero anywhere. Only a jump to a round number is plainly a jump forwards.
    if numbers[0] <= 1 and gap > 10 * step * len(numbers) and first % 100 > 1:
        return Wrap(first, numbers[-1] + step, certain=False)
    return None


def fields(names: Sequence[PurePath]) -> list[NameField]:
    """Read as angles would be: with their signs, and with `12p5`, `12,5` or `12_5deg` for 12.5."""
    plain = [_NUMBER.split(name.stem) for name in names]
    marked = [_NUMBER.split(_DECIMAL_MARK.sub(".", name.stem)) for name in names]
    found = []
    for parts in [plain] if plain == marked else [plain, marked]:
        columns, leads = list(zip(*parts, strict=False)), True
        for texts, after in zip(columns[1::2], columns[2::2], strict=True):
            values = list(map(float, texts))
            if len(set(values)) == len(names) > 1:
                decimals = max(len(text.partition(".")[2]) for text in texts)
                found.append(NameField(values, decimals, bool(_SAYS_DEGREES.match(after[0])), leads))
            leads = leads and len(set(values)) == 1
    return [_with_suffixes(field, names) if field.says_degrees else field for field in found]


def last_number(name: PurePath) -> int | None:
    numbers = _DIGITS.findall(name.stem)
    return int(numbers[-1]) if numbers and int(numbers[-1]) < _LARGEST_COUNTER else None


def _with_suffixes(field: NameField, names: Sequence[PurePath]) -> NameField:
    """Adds the other reading of `0007_25deg`, if the field reads it as 7.25 and the 7 counts in steps of 1."""
    pairs = [pair for name in names if (pair := _COUNTER_AND_DEGREES.search(name.stem))]
    counts = [int(pair[1]) for pair in pairs]
    if counts != list(map(int, field.values)) or min(b - a for a, b in itertools.pairwise(sorted(counts))) != 1:
        return field
    return replace(field, suffixes=[int(pair[2]) for pair in pairs], counter_digits=min(len(pair[1]) for pair in pairs))


def _numbers(series: Sequence[PurePath]) -> list[list[float]]:
    """Points and minus signs are part of a number, as in angles, unless the names just count, as `scan_2.17` does."""
    plain = [_DIGITS.split(str(name.with_suffix(""))) for name in series]
    changing = sum(len(set(field)) > 1 for field in zip(*plain, strict=False))
    counts = changing == 1 and len({tuple(parts[::2]) for parts in plain}) == 1
    return [list(map(float, parts[1::2])) for parts in (plain if counts else map(_parts, series))]


def _parts(name: PurePath) -> list[str]:
    """Text and numbers in turn."""
    return _NUMBER.split(str(name.with_suffix("")))
