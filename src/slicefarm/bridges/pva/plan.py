"""What a scan consists of, in tomoscan's terms. The frames themselves do not say."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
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
    dark_field_value: float = 0.0
    flat_field_value: float = 0.0
    start_scan: str | None = None
    scan_type: str | None = None
    interlaced_scan: str | None = None
    stream_scan_type: str | None = None

    @property
    def refusal(self) -> str | None:
        if self.scan_type == "Helical":
            return "ScanType is Helical: the sample moves along the axis, so no row of the detector is one slice."
        if self.interlaced_scan == "Yes":
            return (
                "InterlacedScan is Yes: its angles are in a file on tomoscan's machine. "
                "Submit the HDF5 file that tomoscan writes."
            )
        if self.stream_scan_type is not None:
            return "StreamScanType shows tomoscan's streaming mode, which turns without end and has no scans."
        return None


VARIABLES: tuple[str, ...] = (*_Variables.__struct_encode_fields__, "AbortScan")
"""The names of tomoscan's process variables."""
SIGNALS = ("StartScan", "AbortScan")
OPTIONAL_VARIABLES = (*SIGNALS, "DarkFieldValue", "FlatFieldValue", "ScanType", "InterlacedScan", "StreamScanType")
"""Not every beamline has them."""


@dataclass(frozen=True, kw_only=True)
class Plan:
    start_deg: float = 0.0
    step_deg: float = 0.0
    angles: int = 0
    before: dict[FrameKind, int] = field(default_factory=dict)
    after: dict[FrameKind, int] = field(default_factory=dict)
    """Counts of flats and darks, in the order taken."""
    running: bool | None = None
    """Whether tomoscan's scan had certainly not ended when the frame was taken. None without tomoscan."""
    is_idle: bool = False
    """It was certainly running none."""
    is_early: bool = False
    """It may not have had the time to stop live view."""
    is_aborted: bool = False
    run: int = 0
    """How many scans tomoscan has been seen to start."""
    dark_value: float | None = None
    flat_value: float | None = None
    """The counts that stand in for darks or flats that the scan does not take."""
    may_step: bool = False
    """Only beamlines that take step scans have `InterlacedScan`, and 13-BM has not."""
    refusal: str | None = None
    """Why no scan can begin with this plan."""

    @property
    def rotation(self) -> tuple[float, float, int]:
        return self.start_deg, self.step_deg, self.angles


def plan_from(variables: Mapping[str, object], run: int = 0) -> Plan:
    try:
        scan = msgspec.convert(variables, _Variables)
    except msgspec.ValidationError as error:
        raise UnusableError(f"The scan's description is unusable: {error}.") from error
    if not (scan.refusal or (scan.rotation_step and math.isfinite(scan.rotation_step + scan.rotation_start))):
        raise UnusableError(f"The angles cannot start at {scan.rotation_start} in steps of {scan.rotation_step}.")
    phases: list[tuple[FrameKind, int, _Mode]] = [
        ("darks", scan.num_dark_fields, scan.dark_field_mode),
        ("flats", scan.num_flat_fields, scan.flat_field_mode),
    ]
    taken = {kind for kind, count, mode in phases if count and mode != "None"}
    return Plan(
        start_deg=scan.rotation_start,
        step_deg=scan.rotation_step,
        angles=scan.num_angles,
        before={kind: count for kind, count, mode in phases if count and mode in ("Start", "Both")},
        after={kind: count for kind, count, mode in reversed(phases) if count and mode in ("End", "Both")},
        running=None if scan.start_scan is None else scan.start_scan != "Done",
        run=run,
        dark_value=None if "darks" in taken else scan.dark_field_value or None,
        flat_value=None if "flats" in taken else scan.flat_field_value or None,
        may_step=scan.interlaced_scan is not None,
        refusal=scan.refusal,
    )
