"""What a refused scan could declare instead. Each suggestion has been tried against the same forecasts and room."""

import math
from collections.abc import Callable
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.coordinator.core.queued import Queued
from slicefarm.model.scan import MAX_DEADLINE_S, ScanSettings

Fits = Callable[[ScanSettings], bool]

_WITHIN = 1.1
"""A suggestion is this near the best one, and then this much more modest, since readings vary a little."""


class Advice(NamedTuple):
    text: str
    fields: dict[str, float]


def remedies(scan: Queued, *others: str, slower: bool = False) -> str:
    """For one that would be late: only what its sender can still change. `slower` is whether a lower rate may help."""
    offers = {
        "send the flats first": scan.header.is_series and scan.is_cold,
        "lower fps": slower and not scan.origin,
        "raise deadline_s": scan.declared.deadline_s < MAX_DEADLINE_S,
        "ask for fewer slices": bool(scan.origin) or scan.declared.deadline_s >= MAX_DEADLINE_S,
    }
    *first, last = *(words for words, is_open in offers.items() if is_open), *others
    return (f"{', '.join(first)} or {last}." if first else f"{last}.").capitalize()


def advice_for(declared: ScanSettings, is_rerun: bool, fits: Fits) -> Advice | None:
    """None if nothing would help, or if the scan was refused for something that `fits` does not judge."""
    if (declared.knows_slice_columns and not declared.is_series) or fits(declared):
        return None
    return _if_centred(declared, is_rerun, fits) or (_thinner(declared, is_rerun, fits) if declared.is_series else None)


def _if_centred(declared: ScanSettings, is_rerun: bool, fits: Fits) -> Advice | None:
    if declared.knows_slice_columns:
        return None
    doubt = "A full turn without a centre may be a half acquisition. If its axis is near the middle, it would fit with"
    middle = (declared.columns - 1) / 2
    if declared.center_guess is UNSET and not is_rerun and fits(replace(declared, center_guess=middle)):
        return Advice(f"{doubt} a center_guess of {middle:g}.", {"center_guess": middle})
    if fits(replace(declared, slice_width=declared.columns)):
        return Advice(f"{doubt} a slice_width of {declared.columns}.", {"slice_width": declared.columns})
    return None


def _thinner(series: ScanSettings, is_rerun: bool, fits: Fits) -> Advice | None:
    """A longer stride spares everything but the frames. Where those are too much, only a lower rate helps."""
    if stride := _nearest(series.windowing.stride, series.angles, lambda it: fits(replace(series, stride=it))):
        text = f"With a stride of {stride} it would fit now, and every frame would be saved."
        return Advice(text, {"stride": stride})
    if not is_rerun and (fps := _nearest(math.ceil(series.fps), 1, lambda it: fits(replace(series, fps=it)))):
        text = f"No stride would help, since every frame is saved. At {fps} frames a second it would fit now."
        return Advice(text, {"fps": fps})
    return None


def _nearest(refused: int, farthest: int, fits: Callable[[int], bool]) -> int | None:
    """About the value nearest to the refused one that fits, if the farthest does."""
    if not fits(fitting := farthest):
        return None
    while max(fitting, refused) > _WITHIN * min(fitting, refused) + 1:
        middle = math.isqrt(refused * fitting) + 1
        refused, fitting = (refused, middle) if fits(middle) else (middle, fitting)
    if fitting > refused:
        return min(farthest, math.ceil(_WITHIN * fitting))
    return max(farthest, math.floor(fitting / _WITHIN))
