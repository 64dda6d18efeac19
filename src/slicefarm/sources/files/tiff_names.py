"""What the names of TIFF files say: the kind of frame, the series and the order."""

import re
from collections import defaultdict
from collections.abc import Sequence
from pathlib import PurePath

from slicefarm.model.scan import FrameKind

_NUMBER = re.compile(r"((?:(?<![^_ /])-)?[0-9]+(?:\.[0-9]+)?)")
_DIGITS = re.compile(r"([0-9]+)")
_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])")
_AROUND = r"(?:pre|post)?(?:{})(?:s|fields?|images?|frames?|before|after|start|end)?"
_DARK = re.compile(_AROUND.format("dark|drk|df|dc"))
_FLAT = re.compile(_AROUND.format("flat|white|bright|ref|reference|refhst|ff|ob|openbeam|bak|empty"))
_RESULT = re.compile(r"rec|recon|reconstruct\w+|slices?|sino|sinograms?|previews?|thumb\w*|masks?")
_LARGEST_COUNTER = 10**6
"""A larger number is a date or a time."""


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


def last_number(name: PurePath) -> int | None:
    numbers = _DIGITS.findall(name.stem)
    return int(numbers[-1]) if numbers and int(numbers[-1]) < _LARGEST_COUNTER else None


def _numbers(series: Sequence[PurePath]) -> list[list[float]]:
    """Points and minus signs are part of a number, as in angles, unless the names just count, as `scan_2.17` does."""
    plain = [_DIGITS.split(str(name.with_suffix(""))) for name in series]
    changing = sum(len(set(field)) > 1 for field in zip(*plain, strict=False))
    counts = changing == 1 and len({tuple(parts[::2]) for parts in plain}) == 1
    return [list(map(float, parts[1::2])) for parts in (plain if counts else map(_parts, series))]


def _parts(name: PurePath) -> list[str]:
    """Text and numbers in turn."""
    return _NUMBER.split(str(name.with_suffix("")))
