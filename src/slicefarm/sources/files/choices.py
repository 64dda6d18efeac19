"""What the user says about a file."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, Literal

from slicefarm.model.scan import FilterName, FrameKind

AngleUnits = Literal["degrees", "radians"]


@dataclass(frozen=True, kw_only=True)
class Choices:
    """Each value that is given overrides the file's own. The names are those of the flags."""

    center: float | None = None
    filter: FilterName | None = None
    remove_rings: bool | None = None
    tolerance: float | None = None
    pixel_size_um: float | None = None
    entry: str | None = None
    projections: str | None = None
    image_key: str | None = None
    flats: str | None = None
    darks: str | None = None
    flat_value: float | None = None
    angles: str | None = None
    angle_range: tuple[float, float] | None = None
    angle_units: AngleUnits | None = None
    stopped_early: bool = False
    selection: Mapping[str, Any] = field(default_factory=dict)
    """Which frames to use, as `ScanSettings.selecting` takes it."""
    sinograms: bool = False
    as_stored: bool = False
    reused: frozenset[FrameKind] = frozenset()
    """Flats or darks that the caller takes from an earlier scan. The file's own are not looked at."""
