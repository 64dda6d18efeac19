"""Each stored projection's place in the plan, by the camera's ids or by the numbers in the files' names."""

import math
from collections.abc import Sequence

import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.sources.files.angle_steps import Degrees, Indexes
from slicefarm.sources.files.contents import FrameIds, NameField
from slicefarm.sources.files.names import MIDNIGHT

_DAY_S = 86_400
_NEAR_DEG = 0.501
_JITTER = 1.5
"""A step that is longer than the shortest by more than this factor may have passed over a frame."""


def places_of(ids: FrameIds | None, stored: int, planned: int | None) -> Indexes | None:
    """They count from the first that is stored. None if frames may be missing, and it is not known where.

    That is also so if ids are missing beside flats or darks, and the plan does not say whether those were projections.
    """
    if ids and ids.doubt:
        return None
    if ids is None or stored < 2 or len(ids.projections) != stored or (steps := np.diff(ids.projections)).min() < 1:
        return np.arange(stored)
    between = np.diff(np.searchsorted(_sharing_the_counter(ids), ids.projections))
    stride = max(1, math.gcd(*steps[between == 0].tolist()))
    lost = np.maximum(steps // stride - 1 - between, 0)
    if lost.sum() > 10 * stored:  # Not a counter.
        return np.arange(stored)
    certain = np.where(between == 0, lost, 0)
    if planned is not None and planned == stored + lost.sum():
        certain = lost
    elif certain.sum() < lost.sum() and planned != stored + certain.sum():
        return None
    return np.concatenate([[0], np.cumsum(certain + 1)])


def lost_at_the_start(ids: FrameIds, missing: int) -> int | None:
    """How many of so many projections that are missing at the two ends came first. None if a camera's ids hide that."""
    others, first, last = _sharing_the_counter(ids), ids.projections[0], ids.projections[-1]
    before = first - others[others < first].max() - 1 if (others < first).any() else None
    after = others[others > last].min() - last - 1 if (others > last).any() else None
    if not before:
        return 0
    return int(before) if before + (after or 0) == missing else None


def planned_by(ends: tuple[float, float]) -> int:
    """A range that ends one step short of some half turns gives its own count: `0 179.9` is meant for 1,800. Else 0."""
    span = abs(ends[1] - ends[0])
    step = -span % 180
    meant = span / step + 1 if 0 < step < span else 0
    return round(meant) if abs(meant - round(meant)) < 1e-3 else 0


def places_in_range(field: NameField, ends: tuple[float, float], are_angles: bool) -> Indexes | None:
    """By numbers in the names that span the range, perhaps modulo 360. None if they do not, and may be no angles."""
    values, low, rounding = np.array(field.values), min(ends), 10.0**-field.decimals
    running_on = np.unwrap(values, period=360)
    shifted = running_on + 360 * round((low - running_on.min()) / 360)
    folded = low - _NEAR_DEG + (values - low + _NEAR_DEG) % 360
    for angles in (values, shifted, folded) if are_angles else (values, shifted):
        if np.allclose((angles.min(), angles.max()), sorted(ends), 0, _NEAR_DEG):
            return _places_by_angle(angles, ends[0], rounding)
    if not are_angles:
        return None
    places = _places_by_angle(running_on, running_on[0], rounding)
    is_as_long = abs(np.ptp(running_on) - np.ptp(ends)) <= np.ptp(running_on) / places.max() + _NEAR_DEG
    if (np.diff(places) < 0).any() or (places[-1] >= len(places) and not is_as_long):
        raise invalid(
            f"The angles in the files' names, {values.min():g} to {values.max():g}, do not fit --angle-range "
            f"{ends[0]:g} {ends[1]:g}. List each projection's angle with --angles."
        )
    return places


def _places_by_angle(values: Degrees, first: float, rounding: float) -> Indexes:
    """From the end that is nearest to `first`, on the even steps that the angles lie on."""
    start = min(values.min(), values.max(), key=lambda end: abs(end - first))
    gaps, span = np.diff(np.sort(values)), np.ptp(values)
    usual = gaps[gaps < _JITTER * np.median(gaps) + rounding].mean()
    for step in (span / (len(values) - 1), span / round(span / usual)):
        places: Indexes = np.rint(np.abs(values - start) / step).astype(np.intp)
        is_on_steps = np.abs(np.abs(values - start) - step * places).max() <= max(rounding, step / 10)
        if is_on_steps and len(set(places)) == len(places):
            return places
    raise invalid("The angles in the files' names are not evenly spaced. List them with --angles.")


def ids_of_files(
    counters: Sequence[Sequence[int]], others: Sequence[int], names: Sequence[str], sizes: Sequence[int]
) -> FrameIds:
    """`counters` are the numbers that differ in every name, and `sizes` say how many frames each file has."""
    if len(names) < 2 or any((np.diff(numbers) == sizes[:-1]).all() for numbers in counters if max(sizes) > 1):
        return FrameIds(range(sum(sizes)), ())
    ids = _of_one_frame_each(counters, others, names)
    if ids.doubt or max(sizes) == 1:
        return ids
    skips = np.diff(ids.projections).min() not in (1, sizes[0])  # The numbers count either files or frames.
    places = None if skips else places_of(ids, len(names), None)
    if places is not None and (places[-1] < len(names) or (len(set(sizes[:-1])) == 1 and sizes[-1] <= sizes[0])):
        firsts = places * sizes[0] if places[-1] >= len(names) else np.cumsum([0, *sizes[:-1]])
        return FrameIds(
            [int(first) + page for first, size in zip(firsts, sizes, strict=True) for page in range(size)], ()
        )
    gap = int(np.diff(ids.projections if places is None else places).argmax())
    return _doubting(f"A file seems to be missing after {names[gap]}, and it is not known how many frames it had.")


def _of_one_frame_each(counters: Sequence[Sequence[int]], others: Sequence[int], names: Sequence[str]) -> FrameIds:
    """A number that counts is believed before one that measures, as a clock or a motor's position does."""
    counters = [numbers for numbers in counters if not _may_be_a_clock(numbers)] or counters
    counting = [FrameIds(numbers, others) for numbers in counters if _counts(numbers, others)]
    known = [places for ids in counting if (places := places_of(ids, len(names), None)) is not None]
    if any(not np.array_equal(places, known[0]) for places in known):
        return _doubting(f"The numbers in names such as {names[0]} disagree on whether frames were lost.")
    return counting[0] if counting else ids_if_even(counters[0], names)


def ids_if_even(numbers: Sequence[int], names: Sequence[str]) -> FrameIds:
    """For numbers that measure. They cannot tell a loss from a pause."""
    steps = _steps(numbers)
    if steps.max() <= _JITTER * steps.min():
        return FrameIds(range(len(names)), ())
    gap = int(steps.argmax())
    return _doubting(f"The numbers in the names rise unevenly, so frames may be missing after {names[gap]}.")


def _counts(numbers: Sequence[int], others: Sequence[int]) -> bool:
    """Every step is a multiple of the shortest, but for those across flats or darks."""
    if not np.array_equal(_steps(numbers), steps := np.diff(numbers)):
        return False
    steps = steps[np.diff(np.searchsorted(_sharing_the_counter(FrameIds(numbers, others)), numbers)) == 0]
    return not steps.size or steps.min() < 1 or not (steps % steps.min()).any()


def _steps(numbers: Sequence[int]) -> Indexes:
    """In seconds, if the numbers are more even when they are read as times of day."""
    steps = np.diff(numbers)
    if not _may_be_a_clock(numbers):
        return steps
    seconds = np.diff([n // 10_000 * 3600 + n // 100 % 100 * 60 + n % 100 for n in map(_of_one_day, numbers)]) % _DAY_S
    return min(steps, seconds, key=lambda some: int((some > _JITTER * np.median(some)).sum()))


def _may_be_a_clock(numbers: Sequence[int]) -> bool:
    times = list(map(_of_one_day, numbers))
    return max(times) >= 100 and all(time % 100 < 60 and time // 100 % 100 < 60 for time in times)


def _of_one_day(number: int) -> int:
    """A date may stand before it. Numbers that wrapped were made to go on rising."""
    return number % 10**6 % MIDNIGHT


def _sharing_the_counter(ids: FrameIds) -> Indexes:
    """The ids of the flats and darks, unless each kind has a counter of its own."""
    others = np.unique(np.array(ids.others, np.intp))
    return others[:0] if np.isin(others, ids.projections).any() else others


def _doubting(doubt: str) -> FrameIds:
    return FrameIds((), (), doubt=doubt)
