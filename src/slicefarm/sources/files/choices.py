"""What the user says about a file."""

import re
from collections.abc import Collection, Mapping
from typing import Any, Literal

from msgspec import UNSET, UnsetType

from slicefarm.model.keywords import converted
from slicefarm.model.metadata import ScanMetadata
from slicefarm.model.processing import Changes, require_known
from slicefarm.model.scan import FrameKind

AngleUnits = Literal["degrees", "radians"]
FRAME_RANGES = re.compile(r"[0-9]{0,9}:[0-9]{0,9}(?:, *[0-9]{0,9}:[0-9]{0,9})*")
"""As in `--flats 0:4,184:188`, which names some of the file's own projections."""


class Choices(Changes, frozen=True, kw_only=True):
    """Each value that is given overrides the file's own. The names are those of the flags."""

    entry: str | None = None
    projections: str | None = None
    image_key: str | None = None
    select: str | None = None
    flats: str | None = None
    darks: str | None = None
    darks_of_flats: str | None = None
    flat_value: float | None = None
    angles: str | None = None
    angle_range: tuple[float, float] | None = None
    planned: int | None = None
    angle_units: AngleUnits | None = None
    angles_of: Literal["frames", "projections"] | None = None
    window: int | None = None
    stride: int | None = None
    first_projection: int | None = None
    volumes: int | None = None
    stopped_early: bool = False
    trust_angles: bool = False
    sinograms: bool = False
    as_stored: bool = False
    metadata: ScanMetadata | UnsetType = UNSET
    reused: frozenset[FrameKind] = frozenset()
    """Flats or darks that the caller takes from an earlier scan. The file's own are not looked at."""

    @property
    def picks_references(self) -> bool:
        return any(FRAME_RANGES.fullmatch(text or "") for text in (self.flats, self.darks))


def choices_of(keywords: Mapping[str, Any], others: Collection[str] = ()) -> Choices:
    """As a program gives them. It may also give the `others`, which are left out."""
    require_known(keywords, [*(name for name in Choices.__struct_fields__ if name != "reused"), *others], "This call")
    return converted({name: value for name, value in keywords.items() if name not in others}, Choices, "This call")
