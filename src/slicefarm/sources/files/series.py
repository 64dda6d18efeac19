"""A file as a series, in which projection i is at start + i x step, and each window of them makes a volume.

A file's projections get their *places* in the series from their angles. A place that the file has no frame for holds
zeros, which are skipped: a frame that was lost, or the half turn that the camera let pass between two volumes.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np
from msgspec import UNSET

from slicefarm.model.errors import invalid
from slicefarm.model.processing import require_within
from slicefarm.model.scan import MAX_ANGLES, MAX_PROJECTIONS, FrameKind, ScanSettings
from slicefarm.model.selection import runs, turns
from slicefarm.model.windowing import Windowing
from slicefarm.sources.files.angle_steps import Degrees, Indexes
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import Frame
from slicefarm.sources.files.file_scan import FileScan, Level

LONG_FILE = 30_000
"""Of a file with more projections, only those that were picked make the scan."""
_OFF_STEPS = 0.25
"""An encoder's readings may be this far from even steps."""
_SPARSEST = 8
"""A series may have this many places for each frame of its file."""


def as_series(degrees: Degrees, planned: Indexes, choices: Choices, notes: list[str]) -> tuple[dict[str, Any], Indexes]:
    """The settings that make it one, and each frame's place. `planned` are their numbers, with lost frames counted."""
    assert choices.window
    every = Windowing(
        choices.window,
        choices.stride or choices.window,
        choices.volumes or MAX_PROJECTIONS,
        choices.first_projection or 0,
    )
    if not (windows := every.within(int(planned[-1]) + 1)).count or len(degrees) < 2:
        raise invalid(f"The file has {planned[-1] + 1} projections, which do not fill one --window of {every.window}.")
    start_deg, step_deg, places = _on_even_steps(degrees, notes)
    of_planned = np.rint(np.interp(np.arange(planned[-1] + 1), planned, places + planned[0])).astype(int)
    of_planned[: planned[0]] = np.arange(planned[0])
    firsts = windows.first + windows.stride * np.arange(windows.count)
    starts, lasts = of_planned[firsts], of_planned[firsts + windows.window - 1]
    if (lasts - starts != windows.window - 1).any() or len(set(np.diff(starts))) > 1:
        jump = int(np.argmax(np.diff(of_planned) != 1)) + 1
        raise invalid(
            f"The angles jump at projection {jump}. Choose a --window that holds no jump, and a --stride over which "
            f"the stage always turns equally far, such as {jump}. Or take one volume with --pick-projections."
        )
    fields = {
        "angles_deg": (),
        "angle_start_deg": start_deg - int(planned[0]) * step_deg,
        "angle_step_deg": step_deg,
        "max_projections": int(of_planned[-1]) + 1,
        "window": windows.window,
        "stride": int(starts[1] - starts[0]) if windows.count > 1 else windows.stride,
        "first_projection": int(starts[0]),
        "volumes": windows.count if choices.volumes or of_planned[-1] > planned[-1] else UNSET,
    }
    return fields, places + planned[0]


def _on_even_steps(degrees: Degrees, notes: list[str]) -> tuple[float, float, Indexes]:
    """Angles that wrap, or begin again, are taken to have gone on round."""
    usual = float(np.median(steps := np.diff(degrees)))
    turned = np.r_[0, np.cumsum(steps % np.copysign(360, usual))]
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
    if off > _OFF_STEPS / 10:
        notes.append(f"The angles are evened out, which moves them by up to {off * abs(step):.2g} degrees.")
    return round(float(degrees[0] + start), 9) + 0.0, float(f"{step:.12g}"), places.astype(int)


def in_places(
    settings: ScanSettings, frames: Mapping[FrameKind, list[Frame]], places: list[int], blanks: list[int]
) -> FileScan:
    zeros = Frame(Level(0, (settings.rows, settings.columns), dtype=np.dtype(settings.dtype)), 0)
    placed = dict(zip(places, frames["projections"], strict=True))
    scan = FileScan(settings, {**frames, "projections": [placed.get(k, zeros) for k in range(settings.angles)]})
    scan.blanks = {*blanks, *set(range(settings.angles)).difference(places)}
    return scan


def one_volume(degrees: Degrees, recipe: dict[str, Any], notes: list[str]) -> list[int]:
    """A long file is cut to the projections that the `recipe` picks. That choice is spent."""
    picked, skipped = recipe.pop("pick_projections", ()), set(recipe.pop("skip_projections", ()))
    if (turn := recipe.pop("turn", None)) is not None:
        require_within("turn", turn, 0, len(every := turns(degrees.tolist())) - 1)
        picked = every[turn]
    kept = sorted(set(picked) - skipped)
    require_within("The number of picked projections", len(kept), 1, MAX_ANGLES)
    require_within("The last picked projection", kept[-1], 0, len(degrees) - 1)
    notes.append(f"Of the file's {len(degrees)} projections, the scan has only these, from 0: {runs(kept)}.")
    return kept
