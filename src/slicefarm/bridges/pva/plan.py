"""What a scan consists of, in tomoscan's terms. The frames themselves do not say."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Annotated, Literal

import msgspec

from slicefarm.bridges.pixels import UnusableError
from slicefarm.model.exposures import exposure_note
from slicefarm.model.scan import MAX_ANGLES, MAX_PROJECTIONS, MAX_REFERENCE_FRAMES, FrameKind

_Mode = Literal["Start", "End", "Both", "None"]
_Count = Annotated[int, msgspec.Meta(ge=0, le=MAX_REFERENCE_FRAMES)]
_SUBMIT = "Submit the HDF5 file that tomoscan writes."
_UNSCALED = (
    "The flats have an exposure of their own (DifferentFlatExposure), and are not scaled. Beam hardening would be "
    f"wrong without FlatExposureTime and ExposureTime. {_SUBMIT}"
)


class _Common(msgspec.Struct, rename="pascal"):
    """The variables that every tomoscan has."""

    rotation_step: float
    num_angles: Annotated[int, msgspec.Meta(ge=1, le=MAX_PROJECTIONS)]
    rotation_start: float = 0.0
    num_dark_fields: _Count = 0
    num_flat_fields: _Count = 0
    dark_field_mode: _Mode = "Start"
    flat_field_mode: _Mode = "Start"


class _Optional(msgspec.Struct, rename="pascal"):
    """Those that only some beamlines or releases have."""

    dark_field_value: float = 0.0
    flat_field_value: float = 0.0
    different_flat_exposure: str | None = None
    flat_exposure_time: float = 0.0
    exposure_time: float = 0.0
    scan_type: str | None = None
    rise_px: float | None = msgspec.field(default=None, name="PixelsYPer360Deg")
    stream_scan_type: str | None = None
    interlaced_scan: str | None = None
    interlaced_mode: str | None = None
    """Only the classes that trigger through an FPGA have it. They take their angles from the next three alone."""
    interlaced_rotation_start: float | None = None
    interlaced_num_angles: int | None = None
    interlaced_number_of_rotation: Annotated[float, msgspec.Meta(ge=0, le=MAX_ANGLES)] = 0
    program_pso: str | None = msgspec.field(default=None, name="ProgramPSO")
    encoder_counts: float | None = msgspec.field(default=None, name="PSOCountsPerRotation")
    mcs_prefix: str | None = msgspec.field(default=None, name="MCSPVPrefix")
    motor: str | None = msgspec.field(default=None, name="RotationPVName")
    micro_ct: str | None = msgspec.field(default=None, name="CollectMicroCTdata")

    @property
    def refusal(self) -> str | None:
        if self.scan_type == "Helical" and (self.rise_px is None or not math.isfinite(self.rise_px)):
            return f"ScanType is Helical, but there is no PixelsYPer360Deg to say how far the sample rises. {_SUBMIT}"
        if self.stream_scan_type is not None:
            return "StreamScanType shows tomoscan's streaming mode, which turns without end and has no scans."
        if self.interlaced_scan == "Yes":
            return f"InterlacedScan is Yes: its angles are in a file on tomoscan's machine. {_SUBMIT}"
        if self.interlaced_mode not in (None, "Uniform"):
            return f"InterlacedMode is {self.interlaced_mode}: tomoscan does not publish those angles. {_SUBMIT}"
        if self.interlaced_mode and self.program_pso == "No":
            return "ProgramPSO is No, so the FPGA keeps the angles of some earlier scan."
        return None

    @property
    def turns(self) -> int:
        return int(self.interlaced_number_of_rotation) if self.interlaced_mode else 1

    @property
    def rotation(self) -> dict[str, object]:
        """What stands for the common variables in an FPGA's scan."""
        if not self.interlaced_mode:
            return {}
        start, count = self.interlaced_rotation_start, self.interlaced_num_angles
        if start is None or not count or not self.turns:
            needed = "InterlacedRotationStart, InterlacedNumAngles and InterlacedNumberOfRotation"
            raise UnusableError(f"A scan with InterlacedMode needs {needed}.")
        return {"RotationStart": start, "RotationStep": 360 / count, "NumAngles": count * self.turns}


NEEDED_VARIABLES: tuple[str, ...] = (*_Common.__struct_encode_fields__, "StartScan")
VARIABLES: tuple[str, ...] = (*NEEDED_VARIABLES, *_Optional.__struct_encode_fields__)
"""The names of tomoscan's process variables."""
RESOLUTION = "RotationResolution"
"""Degrees for each step of the motor. It is a field of the motor's own record, which `RotationPVName` names."""
SCAN_VARIABLES = tuple(name for name in VARIABLES if name != "StartScan")
"""All that a plan is made from. Each belongs to the scan that starts after it is set."""
ANGLE_VARIABLES = tuple(name for name in VARIABLES if name.startswith(("Rotation", "Interlaced", "NumAngles")))
"""Flats and darks do not depend on these."""


@dataclass(frozen=True, kw_only=True)
class Plan:
    start_deg: float = 0.0
    step_deg: float = 0.0
    angles: int = 0
    turns: int = 1
    """Each is shifted from the one before by this fraction of a step."""
    before: dict[FrameKind, int] = field(default_factory=dict)
    after: dict[FrameKind, int] = field(default_factory=dict)
    """Counts of flats and darks, in the order taken."""
    dark_value: float | None = None
    flat_value: float | None = None
    """The counts that stand in for darks or flats that the scan does not take."""
    helical_rows_per_turn: float | None = None
    takes_extra_frames: bool = False
    """tomoscan also takes frames that are no part of the scan, under its labels and in its `ImageMode`."""
    is_triggered: bool = False
    """Pulses from the stage may trigger the projections, as in a fly scan."""
    notes: tuple[str, ...] = ()
    refusal: str | None = None
    """Why no scan can begin with this plan."""

    has_runs: bool = False
    """tomoscan says when it starts and ends a scan."""
    run: int = 0
    """How many it has been seen to start."""
    is_idle: bool = False
    """It was certainly running none."""
    is_blind: bool = False
    """It was out of reach, and may have ended this run and taken any others, with any variables."""

    @property
    def rotation(self) -> tuple[float, float, int, int]:
        return self.start_deg, self.step_deg, self.angles, self.turns

    @property
    def angles_deg(self) -> tuple[float, ...]:
        shifts = (index * self.turns // self.angles / self.turns for index in range(self.angles))
        return tuple(self.start_deg + (index + shift) * self.step_deg for index, shift in enumerate(shifts))


def plan_from(variables: Mapping[str, object], given: Mapping[str, object] | None = None) -> Plan:
    """`given` has the user's options by the names of the variables that they replace."""
    try:
        optional = msgspec.convert(variables, _Optional)
        if optional.refusal:
            return Plan(refusal=optional.refusal)
        scan = msgspec.convert({**variables, **optional.rotation, **(given or {})}, _Common)
    except msgspec.ValidationError as error:
        raise UnusableError(f"The scan's description is unusable: {error}.") from error
    if not (scan.rotation_step and math.isfinite(scan.rotation_step + scan.rotation_start)):
        raise UnusableError(f"The angles cannot start at {scan.rotation_start} in steps of {scan.rotation_step}.")
    phases: list[tuple[FrameKind, int, _Mode]] = [
        ("darks", scan.num_dark_fields, scan.dark_field_mode),
        ("flats", scan.num_flat_fields, scan.flat_field_mode),
    ]
    taken = {kind for kind, count, mode in phases if count and mode != "None"}
    is_unscaled = "flats" in taken and optional.different_flat_exposure == "Different"
    times_s = optional.flat_exposure_time, optional.exposure_time
    return Plan(
        start_deg=scan.rotation_start,
        step_deg=scan.rotation_step,
        angles=scan.num_angles,
        turns=optional.turns,
        before={kind: count for kind, count, mode in phases if count and mode in ("Start", "Both")},
        after={kind: count for kind, count, mode in reversed(phases) if count and mode in ("End", "Both")},
        dark_value=None if "darks" in taken else optional.dark_field_value or None,
        flat_value=None if "flats" in taken else optional.flat_field_value or None,
        helical_rows_per_turn=-optional.rise_px if optional.scan_type == "Helical" and optional.rise_px else None,
        takes_extra_frames=optional.mcs_prefix is not None or optional.micro_ct == "Yes",
        is_triggered=any((optional.encoder_counts, optional.interlaced_mode, optional.mcs_prefix)),
        notes=(exposure_note(*times_s) if min(times_s) > 0 else _UNSCALED,) * is_unscaled,
    )


def is_rounded_step(value: object, variables: Mapping[str, object]) -> bool:
    """Whether tomoscan itself would write this over `RotationStep`, as it starts a scan with these variables.

    It rounds to whole counts of an encoder, or with an MCS to whole steps of the motor.
    """
    step, counts = variables.get("RotationStep"), variables.get("PSOCountsPerRotation")
    if not (isinstance(value, int | float) and isinstance(step, int | float) and step):
        return False
    if isinstance(counts, int | float) and counts and math.isfinite(step * counts):
        return math.isclose(value, round(step * (counts / 360)) / (counts / 360), rel_tol=1e-6)
    unit = variables.get(RESOLUTION) if "MCSPVPrefix" in variables else None
    if isinstance(unit, int | float) and unit and math.isfinite(step / unit):
        return math.isclose(value, round(step / unit) * unit)
    return math.isclose(value, step)  # Whole steps already, written back with another last digit.


def advice_on_edit(name: str, variables: Mapping[str, object]) -> str:
    """For a variable that changed after the scan's start."""
    if name != "RotationStep" or "MCSPVPrefix" not in variables or variables.get(RESOLUTION):
        return ""
    return " If that is tomoscan's own rounding, give --motor-resolution, since the motor's MRES is out of reach."
