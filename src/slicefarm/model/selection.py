"""Frames by their numbers: runs of them, as people write them, and the turns of a time series."""

import functools
import itertools
import re
import statistics
from collections.abc import Iterable, Sequence

from slicefarm.model.errors import invalid

Run = tuple[int, int]
"""The first and the last of some consecutive numbers."""

_MOST_RUNS_SHOWN = 20
_TURNING_BACK_DEG = 5
"""Less is an encoder's jitter."""
_RUN = re.compile(r"\s*([0-9]{1,6})\s*(?:(?:-|to)\s*([0-9]{1,6})\s*)?")


def runs_of(numbers: Iterable[int]) -> tuple[Run, ...]:
    groups = itertools.groupby(enumerate(sorted(set(numbers))), lambda pair: pair[1] - pair[0])
    return tuple((run[0][1], run[-1][1]) for run in (list(group) for _, group in groups))


def numbers_of(some: Iterable[Run]) -> list[int]:
    return [number for first, last in some for number in range(first, last + 1)]


def runs(numbers: Iterable[int]) -> str:
    """Such as `3, 70 to 74`. A long list is cut short."""
    found = runs_of(numbers)
    shown = ", ".join(f"{first} to {last}" if last > first else str(first) for first, last in found[:_MOST_RUNS_SHOWN])
    more = sum(last + 1 - first for first, last in found[_MOST_RUNS_SHOWN:])
    return f"{shown} and {more:,} more" if more else shown


def numbers_in(text: str, what: str) -> tuple[int, ...]:
    """Reads `3,70-74`, or the same as `runs` writes it."""
    numbers = set[int]()
    for part in text.split(","):
        if not (run := _RUN.fullmatch(part)) or int(run[1]) > int(run[2] or run[1]):
            raise invalid(f"{what} is {text[:80]!r}. Give numbers from 0 and runs with both ends, such as 3,70-74.")
        numbers.update(range(int(run[1]), int(run[2] or run[1]) + 1))
    return tuple(sorted(numbers))


def turns(angles_deg: Sequence[float]) -> list[range]:
    """The projections of each turn. A turn ends once the stage has gone round by 360 degrees, or where it turns back.

    So a series of half turns that each start from 0, or that go to and fro, is split too. So is one with pauses, in
    which the stage goes on by over half a turn. Those show only in angles that do not wrap.
    """
    steps = [after - before for before, after in itertools.pairwise(angles_deg)]
    if not steps or max(angles_deg) - min(angles_deg) <= 360 + _TURNING_BACK_DEG:
        return turns_across_pauses(angles_deg)
    usual = statistics.median_low(steps)
    pauses = [k for k, step in enumerate(steps, 1) if abs(step) > 180 > 2 * abs(usual) and step * usual >= 0]
    return [
        range(first + turn.start, first + turn.stop)
        for first, stop in itertools.pairwise([0, *pauses, len(angles_deg)])
        for turn in _turns(tuple(angles_deg[first:stop]))
    ]


def turns_across_pauses(angles_deg: Sequence[float]) -> list[range]:
    """What the setting `turn` counts. Stored scans have it, so it cannot come to mean other projections."""
    return list(_turns(tuple(angles_deg)))


@functools.lru_cache(maxsize=16)
def _turns(angles_deg: tuple[float, ...]) -> list[range]:
    """Building a scan's settings asks several times."""
    steps = [after - before for before, after in itertools.pairwise(angles_deg)]
    steps = [step if abs(step) <= 180 else (step + 180) % 360 - 180 for step in steps]
    path = list(itertools.accumulate(steps, initial=0.0))
    slack_deg = statistics.median(map(abs, steps)) / 2 if steps else 0
    starts, origin, farthest = [0], 0.0, 0
    for index, place in enumerate(path):
        if abs(place - origin) >= 360 - slack_deg:
            starts.append(index)
            origin, farthest = origin + (360 if place > origin else -360), index
        elif (
            abs(place - path[farthest]) > _TURNING_BACK_DEG and (place - path[farthest]) * (path[farthest] - origin) < 0
        ):
            starts.append(farthest + 1)
            origin, farthest = path[farthest + 1], index
        elif abs(place - origin) > abs(path[farthest] - origin):
            farthest = index
    if len(starts) > 1 and starts[-1] == len(path) - 1:  # A scan with both end points is one turn.
        starts.pop()
    return [range(start, stop) for start, stop in itertools.pairwise([*starts, len(path)])]
