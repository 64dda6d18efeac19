"""A file as a series, in which projection i is at start + i x step, and each window of them makes a volume.

A file's projections get their *places* in the series from their angles. A place that the file has no frame for holds
zeros, which are skipped: a frame that was lost, or the half turn that the camera let pass between two volumes.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.model.errors import invalid
from slicefarm.model.measured import less_many_turns
from slicefarm.model.processing import require_within
from slicefarm.model.scan import MAX_ANGLES, MAX_PROJECTIONS, FrameKind, ScanSettings
from slicefarm.model.selection import runs, turns
from slicefarm.model.series import NOT_FOR_SERIES
from slicefarm.model.windowing import Windowing
from slicefarm.sources.files.angle_steps import Degrees, Indexes
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import Frame
from slicefarm.sources.files.file_scan import FileScan, Level
from slicefarm.sources.files.views import at_other_times

LONG_FILE = 30_000
"""Of a file with more projections, only those that were picked make the scan."""
_OFF_STEPS = 0.25
"""An encoder's readings may be this far from even steps."""
_EVEN_STEPS, _TWO_DECIMALS = 0.025, 0.006
"""Angles that are this near to even steps, in steps or in degrees, have only been rounded."""
_SPARSEST = 8
"""A series may have this many places for each frame of its file."""
_LOST_AT_THE_END = 0.1
"""A file that ends short of its plan by more than this share of a window was stopped, and did not just lose frames."""


def with_recorded_windows(choices: Choices, recorded: Mapping[str, Any]) -> Choices:
    """A file that was written from a series is one, unless the user asks for what only one volume can have.

    Another window is its own stride, and begins at 0 if it is too long to begin where the recorded ones do.
    """
    is_one_volume = choices.turn is not None or any(getattr(choices, name) for name in NOT_FOR_SERIES)
    if not recorded or is_one_volume:
        return choices
    room = recorded.get("max_projections", 0) - (recorded.get("first_projection") or 0)
    kept = ["first_projection"] * (choices.window is None or choices.window <= room)
    if choices.window in (None, recorded.get("window")):
        kept += ["window", "stride"]
        kept += ["volumes"] * (choices.stride in (None, recorded.get("stride")))
    return replace(choices, **{name: recorded.get(name) for name in kept if getattr(choices, name) is None})


def recorded_steps(recorded: Mapping[str, Any], choices: Choices, places: Indexes) -> dict[str, Any]:
    """Steps that are fitted to a file's angles differ in their last digits, and so would the volumes."""
    is_whole = np.array_equal(places, np.arange(recorded.get("max_projections", 0)))
    names = ["absent_projections"]
    if not (choices.angles or choices.angle_range or choices.angle_units == "radians"):
        names += ["angle_start_deg", "angle_step_deg", "earlier_projections"]
    return {name: recorded.get(name, UNSET) for name in names if is_whole}


def counting_invalid_frames(degrees: Degrees, numbers: Indexes, invalid_before: Indexes) -> Indexes:
    """Those that have used up their angles keep their places in a window. Those that were taken again do not."""
    if not np.ptp(invalid_before):
        return numbers
    passed = np.diff(_on_even_steps(degrees)[2] - numbers)
    return np.asarray(numbers + np.r_[0, np.minimum(passed, np.diff(invalid_before)).clip(0).cumsum()])


def as_series(
    degrees: Degrees, numbers: Indexes, planned: int, choices: Choices, notes: list[str]
) -> tuple[dict[str, Any], Indexes, list[float]]:
    """The settings that make it one, each frame's place, and every place's angle if the steps are uneven.

    The frames have these `numbers` among those `planned`.
    """
    assert choices.window
    every = Windowing(
        choices.window,
        choices.stride or choices.window,
        choices.volumes or MAX_PROJECTIONS,
        choices.first_projection or 0,
    )
    reached = int(numbers[-1]) + 1
    end = planned if planned - reached <= max(1, _LOST_AT_THE_END * every.window) else reached
    if not (windows := every.within(end)).count or len(degrees) < 2:
        raise invalid(f"The file has {reached} projections, which do not fill one --window of {every.window}.")
    if windows.count < (wanted := every.within(planned).count):
        notes.append(f"The series stops early, so it has {windows.count} of the {wanted} volumes that were planned.")
    start_deg, step_deg, places, off_deg = _on_even_steps(degrees)
    places += numbers[0]
    passed = places - numbers  # How many places the camera has let pass before each frame.
    firsts = windows.first + windows.stride * np.arange(windows.count)
    low, high = np.searchsorted(numbers, (firsts, firsts + windows.window))
    if not (held := np.flatnonzero(low < high)).size:
        raise invalid("Every projection of the chosen windows was lost.")
    starts = firsts[held] + passed[low[held]]
    strides = set(np.diff(starts) / np.diff(held)) or {windows.stride}
    if (passed[low[held]] != passed[high[held] - 1]).any() or strides != {stride := int(min(strides))}:
        jump = int(numbers[np.argmax(np.diff(passed) != 0) + 1])
        raise invalid(
            f"The angles jump at projection {jump}. Choose a --window that holds no jump, and a --stride over which "
            f"the stage always turns equally far, such as {jump}. Or take one volume with --pick-projections."
        )
    first = int(starts[0] - held[0] * stride)
    places += (lead := max(0, -first))  # The first windows were lost whole, and so were the places between them.
    start_deg -= int(places[0]) * step_deg
    start_deg = less_many_turns(start_deg, start_deg)
    fields: dict[str, Any] = {
        "angles_deg": (),
        "angle_start_deg": start_deg,
        "angle_step_deg": step_deg,
        "max_projections": max(end + int(passed[-1]), first + (windows.count - 1) * stride + windows.window) + lead,
        "window": windows.window,
        "stride": stride,
        "first_projection": first + lead,
        "volumes": windows.count if choices.volumes or passed[-1] > 0 else UNSET,
    }
    in_single_precision = float(np.spacing(np.float32(np.abs(degrees).max())))
    if np.abs(off_deg).max() <= max(_EVEN_STEPS * abs(step_deg), _TWO_DECIMALS, in_single_precision):
        return fields, places, []
    measured_deg = start_deg + step_deg * np.arange(max(fields["max_projections"], places[-1] + 1))
    measured_deg[places] += off_deg
    return fields | {"measured_angles": True}, places, measured_deg.round(9).tolist()


def _on_even_steps(degrees: Degrees) -> tuple[float, float, Indexes, Degrees]:
    """Angles that wrap, or begin again, are taken to have gone on round. So is one that comes twice in a row."""
    usual = float(np.median(steps := np.diff(degrees)))
    turned = np.r_[0, np.cumsum((steps - usual / 2) % np.copysign(360, usual) + usual / 2)]
    is_plain = np.abs(steps - usual) < abs(usual) / 2
    counts = np.rint(np.diff(turned) / (steps[is_plain].mean() if is_plain.any() else np.inf))
    places, off = np.r_[0, np.cumsum(counts)], np.inf
    if counts.min() >= 1 and places[-1] < _SPARSEST * len(places):
        step, start = np.polyfit(places, turned, 1)
        off = float(np.abs(start + step * places - turned).max() / abs(step))
    if off > _OFF_STEPS:
        raise invalid(
            "A series turns one way in even steps, and these angles do not. If it was meant to, give the first and "
            "the last with --angle-range. Otherwise take one volume at a time, with --turn or --pick-projections."
        )
    off_deg = turned - start - step * places
    return round(float(degrees[0] + start), 9) + 0.0, float(f"{step:.12g}"), places.astype(int), off_deg


def in_places(
    settings: ScanSettings, frames: Mapping[FrameKind, list[Frame]], places: list[int], blanks: list[int]
) -> FileScan:
    zeros = Frame(Level(0, (settings.rows, settings.columns), dtype=np.dtype(settings.dtype)), 0)
    placed = dict(zip(places, frames["projections"], strict=True))
    scan = FileScan(settings, {**frames, "projections": [placed.get(k, zeros) for k in range(settings.angles)]})
    scan.blanks = {*blanks, *set(range(settings.angles)).difference(places)}
    return scan


def chosen_projections(degrees: Degrees, recipe: Mapping[str, Any]) -> list[int]:
    """Those that the `recipe` picks."""
    picked = recipe.get("pick_projections", ())
    if (turn := recipe.get("turn")) is not None:
        require_within("turn", turn, 0, len(every := turns(degrees.tolist())) - 1)
        picked = every[turn]
    kept = sorted(set(picked) - set(recipe.get("skip_projections", ())))
    require_within("The number of picked projections", len(kept), 1, MAX_ANGLES)
    require_within("The last picked projection", kept[-1], 0, len(degrees) - 1)
    return kept


def one_volume(
    degrees: Degrees, frames: dict[FrameKind, list[Frame]], recipe: dict[str, Any], notes: list[str]
) -> list[int]:
    """A file is cut to the projections that the `recipe` picks. That and the flats are changed to suit the cut."""
    kept = chosen_projections(degrees, recipe)
    for name in "turn", "pick_projections", "skip_projections":
        recipe.pop(name, None)
    if 0 < (closing := recipe.get("closing_flats") or 0) < len(flats := frames["flats"]):
        # A projection's flat goes by its time, which is its place among those that the scan has.
        span = range(kept[0], kept[-1] + 1)
        require_within("With closing flats, the span of the picked projections", len(span), 1, MAX_ANGLES)
        if len(kept) < len(span):
            recipe["pick_projections"] = tuple(number - span.start for number in kept)
        kept, times = list(span), (span.start / len(degrees), span.stop / len(degrees))
        frames["flats"] = at_other_times(flats, closing, recipe.get("skip_flats", ()), frames["darks"], times)
        notes.append("The opening and closing flats are interpolated to the times at which the scan begins and ends.")
    if len(shifts := recipe.get("shifts_px", ())) == len(degrees):
        recipe["shifts_px"] = tuple(shifts[number] for number in kept)
    notes.append(f"Of the file's {len(degrees)} projections, the scan has only these, from 0: {runs(kept)}.")
    return kept
