"""The settings that make a scan a series, and the ordinary scan that each of its volumes is."""

import contextlib
import math
from bisect import bisect_left
from collections.abc import Sequence, Sized
from typing import TYPE_CHECKING

from msgspec import UNSET
from msgspec.structs import force_setattr, replace

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.processing import CORRECTIONS, require_within
from slicefarm.model.selection import runs

if TYPE_CHECKING:
    from slicefarm.model.scan import ScanSettings

MAX_PROJECTIONS = 100_000_000
_NEEDED = ("angle_start_deg", "angle_step_deg", "max_projections", "window")
SERIES_FIELDS = (*_NEEDED, "stride", "first_projection", "volumes", "earlier_projections", "absent_projections")
NOT_FOR_SERIES = ("skip_projections", "pick_projections", "closing_flats")


def check_series(series: "ScanSettings", most_window: int) -> None:
    """While it is being made. It fills in the defaults too."""
    if lacking := [name for name in _NEEDED if getattr(series, name) is UNSET]:
        raise invalid(f"A series needs {', '.join(_NEEDED)}. This one lacks {', '.join(lacking)}.")
    if series.angles_deg:
        raise invalid("Give either angles_deg, for one volume, or angle_step_deg and the rest, for a series.")
    if series.turn is not None or any(getattr(series, name) for name in NOT_FOR_SERIES):
        raise invalid(f"A series takes none of turn, {', '.join(NOT_FOR_SERIES)}.")
    if isinstance(series.shifts_px, Sized) and len(series.shifts_px):
        raise invalid("A series takes no shifts_px, since its projections are not counted. Leave out that, or window.")
    if series.helical_rows_per_turn:
        raise invalid("A series takes no helical_rows_per_turn, which makes one volume. Leave out that, or window.")
    require_within("angle_start_deg", series.angle_start_deg or 0, -1e5, 1e5)
    require_within("The size of angle_step_deg", abs(series.angle_step_deg or 0), 1e-6, 360)
    require_within("max_projections", series.max_projections or 0, 1, MAX_PROJECTIONS)
    require_within("window", series.window or 0, 1, min(most_window, series.angles))
    if series.stride is UNSET:
        force_setattr(series, "stride", series.window)
    require_within("stride", series.stride or 0, 1, MAX_PROJECTIONS)
    require_within("first_projection", series.first_projection or 0, 0, series.angles - (series.window or 0))
    require_within("volumes", 1 if series.volumes is UNSET else series.volumes, 1, MAX_PROJECTIONS)
    require_within("earlier_projections", series.earlier_projections or 0, 0, MAX_PROJECTIONS)
    force_setattr(series, "absent_projections", absent := tuple(sorted({*(series.absent_projections or ())})))
    for index in (*absent[:1], *absent[-1:]):
        require_within("Each of absent_projections", index, 0, series.angles - 1)
    for name in ("first_projection", "earlier_projections", "absent_projections"):
        force_setattr(series, name, getattr(series, name) or UNSET)
    for name in ("center_guess", "remove_rings", "skip_darks", "skip_flats", *CORRECTIONS):  # That tidies the rest.
        force_setattr(series, name, getattr(series.first_volume, name))


def first_volume_of(series: "ScanSettings") -> "ScanSettings":
    """No volume is summed before the centre is known, so no guess shows in its bytes."""
    guess = series.center_guess if series.center is None else UNSET
    angles = _angles_from(_start_deg(series, 0), series)
    return replace(series, angles_deg=angles, center_guess=guess, **dict.fromkeys(SERIES_FIELDS, UNSET))


def volume_of(series: "ScanSettings", number: int) -> "ScanSettings":
    whole = _later_volume_of(series, number) if number else series.first_volume
    if absent := counted_within(series.absent_projections or (), series.windowing.projections_of(number)):
        notes = (*whole.notes, f"Counting from 0, these projections never came: {runs(absent)}.")
        for changes in ({"notes": notes}, {}):  # There may be no room for a note.
            with contextlib.suppress(Problem):  # With too few left, the engine warns of no beam.
                return replace(whole, skip_projections=absent, blank_projections=absent, **changes)
    return whole


def counted_within(ascending: Sequence[int], span: range) -> tuple[int, ...]:
    """Those in the span, counted from its start."""
    within = ascending[bisect_left(ascending, span.start) : bisect_left(ascending, span.stop)]
    return tuple(number - span.start for number in within)


def _later_volume_of(series: "ScanSettings", number: int) -> "ScanSettings":
    first, start_deg = series.first_volume, _start_deg(series, number)
    if start_deg == first.angles_deg[0]:
        return first
    return replace(first, angles_deg=_angles_from(start_deg, series)).as_wide_as(first)


def _start_deg(series: "ScanSettings", volume: int) -> float:
    """Whole turns are left out, so the angles keep their precision, and volumes can share the engine's tables."""
    steps = (series.earlier_projections or 0) + series.windowing.projections_of(volume).start
    turned_deg = steps * (series.angle_step_deg or 0)
    return (series.angle_start_deg or 0) + math.fmod(round(math.fmod(turned_deg, 360), 7), 360)


def _angles_from(start_deg: float, series: "ScanSettings") -> tuple[float, ...]:
    step_deg = series.angle_step_deg or 0
    return tuple(start_deg + index * step_deg for index in range(series.window or 0))
