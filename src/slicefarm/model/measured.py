"""Angles that come with the projections. The coordinator and the workers take them in by this one rule."""

from collections.abc import Iterable, Sequence

from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.model.errors import invalid
from slicefarm.model.records import Record
from slicefarm.model.scan import ScanSettings

ANGLES_HEADER = "Slicefarm-Angles"
_MOST_DEG, _MANY_TURNS_DEG = 1e11, 1e5


def angles_in(header: str | None, settings: ScanSettings, kind: str, count: int) -> Sequence[float | None]:
    """Of the frames of one request."""
    if not (settings.measured_angles and kind == "projections"):
        if header is not None and kind == "projections":
            raise invalid(f"{ANGLES_HEADER} would be ignored, since the scan was declared without measured_angles.")
        return [None] * count
    try:
        angles = list(map(float, (header or "").split(",")))
    except ValueError:
        angles = []
    if len(angles) != count or not all(abs(angle) <= _MOST_DEG for angle in angles):
        raise invalid(f"The scan has measured_angles, so {ANGLES_HEADER} must give {count}, in degrees.")
    return angles


def less_many_turns(angle_deg: float, first_deg: float) -> float:
    return angle_deg - (360 * (first_deg // 360) if abs(first_deg) > _MANY_TURNS_DEG else 0)


def as_measured(planned: ScanSettings, projections: Iterable[Record]) -> ScanSettings:
    return with_angles(planned, [record.angle_deg or 0.0 for record in projections])


def with_angles(planned: ScanSettings, angles: Sequence[float]) -> ScanSettings:
    """The scan that declares these. Its slices stay as wide as they were planned."""
    measured = tuple(less_many_turns(angle, angles[0]) for angle in angles)
    return replace(planned, angles_deg=measured, measured_angles=UNSET).as_wide_as(planned)
