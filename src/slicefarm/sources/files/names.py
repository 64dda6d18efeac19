"""What the names of TIFF files, or of datasets with a frame each, say: the kind of frame, the series and the order."""

import fnmatch
import functools
import glob
import itertools
import re
import statistics
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from pathlib import PurePath
from typing import TypeVar

from slicefarm.model.errors import invalid
from slicefarm.model.scan import FrameKind
from slicefarm.sources.files.contents import NameField, listed

_NUMBER = re.compile(r"((?:(?<![^_ /])-)?[0-9]+(?:\.[0-9]+)?)")
_DIGITS = re.compile(r"([0-9]+)")
_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])")
_AROUND = r"(?:pre|post)?(?:{})(?:s|fields?|images?|frames?|before|after|start|end)?"
_KINDS: dict[FrameKind | None, str] = {
    None: r"rec|recon|reconstruct\w+|slices?|sino|sinograms?|previews?|thumb\w*|masks?",
    "darks": _AROUND.format("dark|drk|df|dc"),
    "flats": _AROUND.format("flat|white|bright|ref|reference|refhst|ff|ob|openbeam|bak|bkg|empty"),
}
_PROCESSED = re.compile(r"corr|correct(?:ed|ion)|norm|normali[sz]\w+|subtract\w*|divided|fielded|processed")
_PLAIN = re.compile(r"(?:field|image|img|frame|stack)s?|data|mean|average|avg|median|raw|ome|[mu]?s|sec")
"""Words that say nothing about what an image shows."""
_LARGEST_COUNTER = 10**6
"""A larger number is a date or a time."""
MIDNIGHT = 235_960
"""Where a clock that is written as HHMMSS goes back to zero."""
_PERIODS = sorted([*(10**digits for digits in range(2, 7)), *(2**bits for bits in range(8, 20)), MIDNIGHT])
_EARLY = re.compile(r"pre(?:flat|white|bright|ref|dark|ff|ob).*|pre|first|.*(?:before|start|begin|initial|opening)")
_LATE = re.compile(r"post(?:flat|white|bright|ref|dark|ff|ob).*|post|last|.*(?:after|end|final|closing)")
_SAYS_DEGREES = re.compile(r"[ _]?(deg(ree)?s?(?![a-z])|°)", re.I)

_T = TypeVar("_T")
_PARSERS: list[Callable[[str], object]] = []
path_named = functools.lru_cache(1 << 17)(PurePath)


def once_a_name(parse: Callable[[PurePath], _T]) -> Callable[[PurePath], _T]:
    """Each of thousands of names is looked at many times, and again whenever a growing folder is."""
    _PARSERS.append(remembered := functools.lru_cache(1 << 17)(lambda text: parse(path_named(text))))
    return lambda name: remembered(str(name))


def parse_ahead(name: PurePath) -> None:
    """While a folder grows, so that the look after its last frame finds that done."""
    for parse in _PARSERS:
        parse(str(name)), parse(name.name)


def in_natural_order(names: Sequence[PurePath]) -> list[PurePath]:
    """Series by series, `flat_before` before `flat_after`, and `p_2` before `p_10`."""
    series = sorted(by_series(sorted(names)).values(), key=lambda some: lateness(some[0]))
    return [name for some in series for _, name in sorted(zip(_keys(some), some, strict=True))]


def _keys(series: Sequence[PurePath]) -> list[list[float]]:
    """A counter goes before a number in front of it that cannot be one, such as a temperature or a coarse clock."""
    numbers, changing = _numbers(series), changing_numbers(series)
    counter = next(filter(counts_through, changing), None)
    if counter is None or _may_count(changing[0]):
        return numbers
    return [[number] for number in counter]


def counts_through(numbers: Sequence[float]) -> bool:
    """Whether they are whole, all differ, and leave few gaps."""
    return _may_count(numbers) and max(numbers) - min(numbers) < 2 * len(numbers)


def _may_count(numbers: Sequence[float]) -> bool:
    return len(set(numbers)) == len(numbers) and all(number % 1 == 0 for number in numbers)


def lateness(name: PurePath) -> int:
    """Orders series by words such as `pre` and `post`. Words that all have change nothing."""
    return sum(bool(_LATE.fullmatch(word)) - bool(_EARLY.fullmatch(word)) for word in words(name))


@once_a_name
def words(name: PurePath) -> Sequence[str]:
    return [word.lower() for word in _WORD.findall(re.sub(r"(?i)open[-_ ]?beam", "_openbeam_", _stem(name)))]


def by_kind(names: Sequence[PurePath]) -> dict[FrameKind | None, list[PurePath]]:
    """None is for earlier results. A word that every name has, as in `white_oak`, is the sample's and says nothing.

    A word may be joined to one of the other names', as in `rodbak` beside `rod`.
    """
    each = [frozenset(words(name)) for name in names]
    known, common = frozenset().union(*each), frozenset.intersection(*each or [frozenset()])
    kinds: dict[FrameKind | None, list[PurePath]] = {"projections": [], "flats": [], "darks": [], None: []}

    @functools.cache
    def kind_of(own: frozenset[str]) -> FrameKind | None:
        cuts = [(word[:k], word[k:]) for word in own - common for k in range(len(word))]
        telling = [b for a, b in cuts if not a or a in known] + [a for a, b in cuts if b in known]
        matching = (kind for kind, pattern in _KINDS.items() if any(re.fullmatch(pattern, word) for word in telling))
        return next(matching, "projections")

    for name, own in zip(names, each, strict=True):
        kinds[kind_of(own)].append(name)
    return kinds


def is_processed(name: PurePath, projection: PurePath) -> bool:
    """As `flat_corrected` and `dark_subtracted` say."""
    return any(map(_PROCESSED.fullmatch, set(words(name)) - set(words(projection))))


def says_only(kind: FrameKind, name: PurePath, scan: PurePath) -> bool:
    """Whether a name adds nothing to the scan's but this kind, as `oak_flats_pre` does and `white_elm` not."""
    new = set(words(name)) - set(words(scan))
    added = {word for word in new if not (_EARLY.fullmatch(word) or _LATE.fullmatch(word))} or new
    telling = {word for word in added if not _PLAIN.fullmatch(word)}
    return bool(telling) and all(re.fullmatch(_KINDS[kind], word) for word in telling)


def pattern_of(series: Sequence[PurePath], beside: Collection[PurePath] = ()) -> str:
    """For a flag. It has a wildcard for each number that changes, which matches nothing `beside` it if it can."""
    split = _DIGITS if len({tuple(_DIGITS.split(str(name))[::2]) for name in series}) == 1 else _NUMBER
    parts = list(zip(*(split.split(str(name)) for name in series), strict=False))
    patterns = [
        "".join(glob.escape(some[0]) if len(set(some)) == 1 else wildcard for some in parts)
        for wildcard in ("*", "[0-9]*", "*[0-9]", "[0-9]*[0-9]")
    ]
    own, every = set(map(str, series)), list(map(str, (*series, *beside)))
    return next((pattern for pattern in patterns if set(fnmatch.filter(every, pattern)) == own), patterns[0])


def patterns_of(series: Sequence[Sequence[PurePath]]) -> list[str]:
    every = list(itertools.chain(*series))
    return [pattern_of(some, every if len(some) > 1 else ()) for some in series]


def counted(series: Sequence[Sequence[PurePath]]) -> str:
    return listed(f"{pattern} ({len(some)})" for pattern, some in zip(patterns_of(series), series, strict=True))


def in_sets(series: Sequence[PurePath]) -> list[list[PurePath]]:
    """Those that a second number tells apart, if the counter starts again in each."""
    changing, sets = changing_numbers(series), defaultdict[float, list[PurePath]](list)
    if len(by_series(series)) > 1 or len(changing) != 2 or any(map(_may_count, changing)):
        return [list(series)]
    with_gaps = [field for field in changing if not counts_through(list(set(field)))]
    for number, name in zip((with_gaps or changing)[0], series, strict=True):
        sets[number].append(name)
    return [sets[number] for number in sorted(sets)]


def by_series(names: Sequence[PurePath]) -> dict[str, list[PurePath]]:
    """Names that differ only in their numbers, under a pattern such as `raw_*.tiff`."""
    series = defaultdict(list)
    for name in names:
        series[_series_of(name)].append(name)
    return {_NUMBER.sub("*", str(some[0])): some for some in series.values()}


def changing_numbers(names: Sequence[PurePath]) -> list[tuple[float, ...]]:
    """Each of the numbers in a series' names that is not the same in all."""
    return [field for field in zip(*_numbers(names), strict=False) if len(set(field)) > 1]


def counters(names: Sequence[PurePath], below: float = _LARGEST_COUNTER) -> list[list[int]]:
    """Each of the numbers in a series' names that may count its frames."""
    return [
        [int(value) for value in field] for field in changing_numbers(names) if _may_count(field) and max(field) < below
    ]


def last_number(name: PurePath) -> int | None:
    numbers = _DIGITS.findall(name.name)
    return int(numbers[-1]) if numbers and int(numbers[-1]) < _LARGEST_COUNTER else None


def wrap_of(numbers: Sequence[int]) -> tuple[int, int] | None:
    """If ascending numbers keep to the two ends of a counter's range: the index of the first taken, and that range."""
    if (jump := _widest_jump(numbers)) is None or numbers[0] < 0:
        return None
    period = next(period for period in _PERIODS if period > numbers[-1])
    unused, around = numbers[jump] - numbers[jump - 1], numbers[0] + period - numbers[-1]
    return (jump, period) if unused > period * 2 / 3 and 2 * around <= period - unused + 2 else None


def wrap_behind_clock(series: Sequence[PurePath], numbers: Sequence[int]) -> tuple[int, int] | None:
    """As `wrap_of`, if the counter reaches both ends of its range, and a clock before it falls once."""
    clock, period = changing_numbers(series)[0], next(period for period in _PERIODS if period > numbers[-1])
    falls = [index for index in range(1, len(clock)) if clock[index] < clock[index - 1]]
    around = numbers[0] + period - numbers[-1]
    if len(falls) != 1 or clock[-1] > clock[0] or around > 1 + len(numbers) / 20:
        return None
    if numbers[falls[0]] - numbers[falls[0] - 1] > around:
        return falls[0], period
    if around > 1:
        return None
    raise invalid(
        f"The counter in names such as {series[0].name} may have wrapped, since the number before it falls once. "
        "Renumber the projections in the order taken, and leave that number out."
    )


def may_restart_at(numbers: Sequence[int]) -> int | None:
    """The index after a jump in numbers from 0 or 1, if they end in nines, or it leads far and to no round number."""
    if (jump := _widest_jump(numbers)) is None or numbers[0] > 1:
        return None
    is_far = numbers[jump] > 10 * len(numbers) and numbers[jump] % 100 > 1
    return jump if is_far or re.fullmatch("9{3,}", str(numbers[-1])) else None


def _widest_jump(numbers: Sequence[int]) -> int | None:
    steps = [after - before for before, after in itertools.pairwise(numbers)]
    return steps.index(max(steps)) + 1 if steps and 0 < 10 * statistics.median_low(steps) <= max(steps) else None


def fields(names: Sequence[PurePath]) -> list[NameField]:
    """The numbers that differ in every name, read as angles would be."""
    parts = [_NUMBER.split(_stem(name).rpartition("/")[2]) for name in names]
    columns, found = list(zip(*parts, strict=False)), []
    for k in range(1, len(columns), 2):
        if len(set(values := list(map(float, columns[k])))) == len(names) > 1:
            decimals = max(len(text.partition(".")[2]) for text in columns[k])
            is_marked = bool(decimals or min(values) < 0 or _SAYS_DEGREES.match(columns[k + 1][0]))
            found.append(NameField(values, decimals, is_marked, bool(_SAYS_DEGREES.search("".join(parts[0][k:])))))
    return found


def _numbers(series: Sequence[PurePath]) -> list[list[float]]:
    """Points and minus signs are part of a number, as in angles, unless the names just count, as `scan_2.17` does."""
    return _numbers_in(tuple(map(_stem, series)))


@functools.lru_cache(8)
def _numbers_in(stems: tuple[str, ...]) -> list[list[float]]:
    plain = list(map(_DIGITS.split, stems))
    changing = sum(len(set(field)) > 1 for field in zip(*plain, strict=False))
    counts = changing == 1 and len({tuple(parts[::2]) for parts in plain}) == 1
    return [list(map(float, parts[1::2])) for parts in (plain if counts else map(_NUMBER.split, stems))]


@once_a_name
def _series_of(name: PurePath) -> str:
    return "*".join(_NUMBER.split(_stem(name))[::2]).lower()


@once_a_name
def _stem(name: PurePath) -> str:
    """With `12p5` and `12,5` as 12.5."""
    return re.sub(r"(?<=[0-9])[p,](?=[0-9])", ".", re.sub(r"(?i)\.tiff?$", "", str(name)))
