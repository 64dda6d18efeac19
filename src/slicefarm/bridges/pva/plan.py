"""What a scan consists of, in tomoscan's terms. The frames themselves do not say."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Annotated, Literal

import msgspec

from slicefarm.bridges.pixels import UnusableError
from slicefarm.model.scan import MAX_ANGLES, MAX_REFERENCE_FRAMES, FrameKind

_Mode = Literal["Start", "End", "Both", "None"]
_Count = Annotated[int, msgspec.Meta(ge=0, le=MAX_REFERENCE_FRAMES)]


class _Variables(msgspec.Struct, rename="pascal"):
    rotation_step: float
    num_angles: Annotated[int, msgspec.Meta(ge=1, le=MAX_ANGLES)]
    rotation_start: float = 0.0
    num_dark_fields: _Count = 0
    num_flat_fields: _Count = 0
    dark_field_mode: _Mode = "Start"
    flat_field_mode: _Mode = "Start"
    start_scan: str | None = None


VARIABLES: tuple[str, ...] = (*_Variables.__struct_encode_fields__, "AbortScan")
"""The names of tomoscan's process variables."""
OPTIONAL_VARIABLES = ("StartScan", "AbortScan")


@dataclass(frozen=True, kw_only=True)
class Plan:
    start_deg: float
    step_deg: float
    angles: int
    before: dict[FrameKind, int]
    after: dict[FrameKind, int]
    """Counts of flats and darks, in the order taken."""
    running: bool | None = None
    """Whether tomoscan says that it is scanning, if that is known."""
    run: int = 0
    """How many scans tomoscan has been seen to start."""

    @property
    def first_kind(self) -> FrameKind:
        return next(iter(self.before), "projections")

    def following(self, kind: FrameKind) -> FrameKind:
        """What comes after these leading frames."""
        order = list[FrameKind]([*self.before, "projections"])
        return order[order.index(kind) + 1]

    def offset(self, kind: FrameKind) -> int:
        """How many of the scan's frames precede its first of this kind."""
        counts = list(self.before.values())
        return sum(counts[: list(self.before).index(kind)] if kind in self.before else counts)


def plan_from(variables: Mapping[str, object], run: int = 0) -> Plan:
    try:
        scan = msgspec.convert(variables, _Variables)
    except msgspec.ValidationError as error:
        raise UnusableError(f"The scan's description is unusable: {error}.") from error
    if not (scan.rotation_step and math.isfinite(scan.rotation_step + scan.rotation_start)):
        raise UnusableError(f"The angles cannot start at {scan.rotation_start} in steps of {scan.rotation_step}.")
    phases: list[tuple[FrameKind, int, _Mode]] = [
        ("darks", scan.num_dark_fields, scan.dark_field_mode),
        ("flats", scan.num_flat_fields, scan.flat_field_mode),
    ]
    return Plan(
        start_deg=scan.rotation_start,
        step_deg=scan.rotation_step,
        angles=scan.num_angles,
        before={kind: count for kind, count, mode in phases if count and mode in ("Start", "Both")},
        after={kind: count for kind, count, mode in reversed(phases) if count and mode in ("End", "Both")},
        running=None if scan.start_scan is None else scan.start_scan != "Done",
        run=run,
    )
