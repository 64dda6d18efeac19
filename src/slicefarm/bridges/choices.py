"""What the user chose for every scan of a bridge, and the settings that follow for one of them."""

import dataclasses
import logging
import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from msgspec.structs import replace

from slicefarm.bridges.assembly import Geometry, LiveScan
from slicefarm.bridges.borrowing import Previous, lacking_frames
from slicefarm.bridges.lenders import PREVIOUS
from slicefarm.client import AsyncClient, Problem, Reuse, ScanSettings
from slicefarm.client.asynchronous import scan_path
from slicefarm.client.retries import is_verdict
from slicefarm.model.errors import invalid
from slicefarm.model.processing import merged
from slicefarm.model.scan import MAX_NOTE_LENGTH, MAX_NOTES, MAX_SIDE, FrameKind

log = logging.getLogger(__name__)

_MOST_START_DEG = 1e5
"""A series may begin no further from zero, so beyond it the stage's whole turns are left out."""


@dataclass(frozen=True, kw_only=True)
class Choices:
    recipe: Mapping[str, Any]
    """The settings that were given."""
    center_from: str | None = None
    flats_from: str | None = None
    darks_from: str | None = None
    flat_value: float | None = None
    deadline_s: float = 60.0
    fps: float | None = None
    window: int | None = None
    stride: int | None = None

    def __post_init__(self) -> None:
        """Whatever can be refused now is, since later there would be frames to lose."""
        if "center" in self.recipe and self.center_from:
            raise invalid("Give either --center or --center-from.")
        if self.flat_value is not None and self.flats_from:
            raise invalid("Give either --flat-value or --flats-from.")
        if self.stride and not self.window:
            raise invalid("--stride is for a series. Give --window too.")
        for lender in self.named_lenders:
            scan_path(lender)
        angles_deg = tuple(step / 1000 for step in range(len(self.recipe.get("shifts_px", ())) or 1))
        ScanSettings(  # Of the size that allows the most.
            rows=MAX_SIDE,
            columns=min(max(self.recipe.get("slice_width") or MAX_SIDE, 2), MAX_SIDE),
            flats=int(self.flat_value is None),
            flat_value=self.flat_value,
            fps=1 if self.fps is None else self.fps,
            deadline_s=self.deadline_s,
            **self._rotation(
                Geometry(turning=(0, 180 / self.window, self.window))
                if self.window
                else Geometry(angles_deg=angles_deg)
            ),
            **self.recipe,
        )

    def _rotation(self, geometry: Geometry) -> dict[str, Any]:
        if not geometry.turning:
            return {"angles_deg": geometry.angles_deg}
        start_deg, step_deg, most = geometry.turning
        start_deg = start_deg if abs(start_deg) <= _MOST_START_DEG else math.fmod(start_deg, 360)
        turning = {"angle_start_deg": start_deg, "angle_step_deg": step_deg, "max_projections": most}
        return {**turning, "window": self.window, "stride": self.stride or self.window}

    @property
    def named_lenders(self) -> set[str]:
        return {scan for scan in (self.center_from, self.flats_from, self.darks_from) if scan and scan != PREVIOUS}

    @property
    def from_previous(self) -> list[FrameKind]:
        chosen: dict[FrameKind, str | None] = {"flats": self.flats_from, "darks": self.darks_from}
        return [kind for kind, lender in chosen.items() if lender == PREVIOUS]

    def mended(self, scan: LiveScan, later: "Choices") -> "Choices":
        """For a scan that cannot be sent with these. What a later start gives replaces them, but never its frames."""
        recipe, changes = dict(self.recipe), dict[str, Any]()
        if "center" in later.recipe or later.center_from:
            recipe.pop("center", None)
            changes["center_from"] = later.center_from
        if later.flats_from or later.flat_value:
            is_wanted = not scan.counts["flats"] or self.flats_from not in (None, PREVIOUS)
            changes |= {"flats_from": later.flats_from, "flat_value": later.flat_value} if is_wanted else {}
        if later.darks_from and (not scan.counts["darks"] or self.darks_from not in (None, PREVIOUS)):
            changes["darks_from"] = later.darks_from
        return dataclasses.replace(self, recipe=merged(recipe, later.recipe), **changes)

    def reuse(self, previous: Previous) -> Reuse:
        """A named scan's flats and darks replace the detector's. The previous scan's stand in for absent ones."""

        def lender(kind: FrameKind, chosen: str | None) -> str | None:
            return chosen if chosen != PREVIOUS else previous.names.get(kind)

        return Reuse(flats_from=lender("flats", self.flats_from), darks_from=lender("darks", self.darks_from))

    async def settings(self, client: AsyncClient, scan: LiveScan, previous: Previous) -> ScanSettings:
        reuse, geometry, notes = self.reuse(previous), scan.geometry, [*filter(None, [scan.doubt]), *scan.notes]
        flat_value, darks = self.flat_value or geometry.flat_value, scan.counts["darks"]
        if not (scan.counts["flats"] or reuse.flats_from or flat_value):
            raise invalid("It has no flats. Give --flats-from or --flat-value.")
        if not (scan.counts["flats"] or reuse.flats_from or self.flat_value):
            notes.append(f"There are no flats, so the open beam is taken as FlatFieldValue, {flat_value:g}.")
        if not (darks or reuse.darks_from):
            if geometry.dark_value is None and (scan.has_lost("darks") or scan.has_unfit_darks):
                raise invalid("Its darks were lost, or do not fit its projections. Give --darks-from.")
            darks = int(geometry.dark_value is not None)
            level = f"DarkFieldValue, {dark_level(scan):g}" if darks else "zero"
            notes.append(f"There are no darks, so the dark level is taken as {level}.")
        for kind in self.from_previous if geometry.turning else ():
            if scan.counts[kind] and not any(each == kind for each, *_ in scan.unsaved()):
                notes.append(f"Its {kind} come last. If it was stopped before them, they are the previous scan's.")
        flats = scan.counts["flats"] or int(bool(reuse.flats_from))
        rise = self.recipe.get("helical_rows_per_turn", geometry.helical_rows_per_turn)
        if rise and geometry.turning:  # 0.11.0 spooled a helix as a series, which it cannot be.
            start_deg, step_deg, _ = geometry.turning
            angles_deg = tuple(start_deg + index * step_deg for index in range(scan.counts["projections"]))
            geometry = replace(geometry, angles_deg=angles_deg, turning=None)
        own = ScanSettings(
            rows=scan.shape.rows,
            columns=scan.shape.columns,
            dtype=scan.shape.dtype,
            **self._rotation(geometry),
            helical_rows_per_turn=rise,
            darks=darks,
            flats=flats,
            flat_value=None if flats else flat_value,
            saturation_value=geometry.saturation_value,
            fps=self.fps or min(max(geometry.fps or 100.0, 0.001), 1e6),
            deadline_s=self.deadline_s,
            pixel_size_um=_plausible(geometry.pixel_size_um),
            notes=tuple(note[:MAX_NOTE_LENGTH] for note in notes),
        )
        own = await reuse.settings(client, own.changed({**self.recipe, "center": None}))
        for kind, lender in reuse.lenders.items():
            if part := previous.parts.get(kind):
                own = own.changed({kind: len(part), f"skip_{kind}": ()})
            else:
                await require_whole(client, lender, kind)
        try:
            center_from = previous.names.get("center") if self.center_from == PREVIOUS else self.center_from
            return await Reuse(center_from=center_from).settings(client, replace(own, center=self.recipe.get("center")))
        except Problem as problem:
            if not is_verdict(problem):
                raise
            return searching(scan.name, own, problem)


def searching(name: str, settings: ScanSettings, why: Problem) -> ScanSettings:
    """Without the centre that was given."""
    note = f"The centre is searched for instead. {why}"[:MAX_NOTE_LENGTH]
    log.warning("%s: %s", name, note)
    return replace(settings, center=None, notes=(note, *settings.notes)[:MAX_NOTES])


async def require_whole(client: AsyncClient, lender: str, kind: FrameKind) -> None:
    """A scan's settings cannot be changed, so it must not be declared with frames that cannot be copied."""
    if problem := next(iter((await lacking_frames(client, lender, kind)).values()), None):
        raise invalid(f"{lender} cannot lend its {kind}. {problem} Give another --{kind}-from.") from problem


def dark_level(scan: LiveScan) -> float:
    """For every pixel of the one dark that stands for tomoscan's `DarkFieldValue`."""
    value, dtype = scan.geometry.dark_value or 0.0, scan.shape.dtype
    limits = np.finfo(np.float32) if dtype == "float32" else np.iinfo(dtype)
    if not float(limits.min) <= value <= float(limits.max):
        raise invalid(f"DarkFieldValue is {value:g}, which a pixel of {dtype} cannot be. Give --darks-from.")
    return value if dtype == "float32" else round(value)


def _plausible(pixel_size_um: float | None) -> float | None:
    return round(pixel_size_um, 6) if pixel_size_um and 1e-3 < pixel_size_um < 1e5 else None
