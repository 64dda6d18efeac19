"""What a scan is, and its limits.

A *frame* is one detector image, (row, column): a projection, a flat or a dark. A *slice* is the reconstruction of one
detector row, (y, x). A *slot* is the place of one frame or slice in its scan, such as `projections/17`.
"""

import functools
import math
from collections.abc import Iterator
from typing import Literal, get_args

import msgspec

from slicefarm.model.errors import invalid
from slicefarm.model.wedges import missing_wedges

FrameKind = Literal["darks", "flats", "projections"]
PixelType = Literal["uint8", "uint16", "uint32", "float32"]
FilterName = Literal["ramlak", "shepp", "hann", "parzen"]

FRAME_KINDS: tuple[FrameKind, ...] = get_args(FrameKind)
PIXEL_BYTES: dict[PixelType, int] = {"uint8": 1, "uint16": 2, "uint32": 4, "float32": 4}

MAX_SIDE = 8192
MAX_ANGLES = 30_000
MAX_REFERENCE_FRAMES = 500
MAX_NAME_LENGTH = 100
USUAL_DEADLINE_S = 60.0
MAX_DEADLINE_S = 86_400
MAX_NOTES = 50
MAX_NOTE_LENGTH = 1000

BLOCK_ROWS = 8
"""Frames are packed, checked, fetched and leased in blocks of this many rows."""


class ScanSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, dict=True):
    """What a detector declares before it sends frames: the body of `PUT /v1/scans/{group}/{name}`."""

    rows: int
    columns: int
    angles_deg: tuple[float, ...]
    center: float | None = None
    """Without one, the centre is searched for once every frame is there."""
    flats: int
    darks: int = 0
    dtype: PixelType = "uint16"
    flat_value: float | None = None
    saturation_value: float | None = None
    """The count at which the detector clips, if that is below its type's maximum."""
    filter: FilterName = "shepp"
    remove_rings: bool = False
    fps: float = 100.0
    deadline_s: float = USUAL_DEADLINE_S
    pixel_size_um: float | None = None
    lost_frames: int = 0
    """Frames that were lost and are left out of the above. Any marks the result as incomplete."""
    notes: tuple[str, ...] = ()
    """What the sender assumed or reused. These three are only recorded with the result."""

    def __post_init__(self) -> None:
        _require_within("rows", self.rows, 1, MAX_SIDE)
        _require_within("columns", self.columns, 2, MAX_SIDE)
        _require_within("The number of angles", len(self.angles_deg), 1, MAX_ANGLES)
        _require_within("flats", self.flats, 0, MAX_REFERENCE_FRAMES)
        _require_within("darks", self.darks, 0, MAX_REFERENCE_FRAMES)
        _require_within("center", self.center or 0, 0, self.columns - 1)
        _require_within("fps", self.fps, 0.001, 1e6)
        _require_within("deadline_s", self.deadline_s, 1, MAX_DEADLINE_S)
        _require_within("lost_frames", self.lost_frames, 0, 1e9)
        _require_within("The number of notes", len(self.notes), 0, MAX_NOTES)
        _require_within("The length of a note", max(map(len, self.notes), default=0), 0, MAX_NOTE_LENGTH)
        if self.pixel_size_um is not None:
            _require_within("pixel_size_um", self.pixel_size_um, 1e-6, 1e6)
        for index, angle in enumerate(self.angles_deg):
            _require_within(f"angles_deg[{index}]", angle, -1e6, 1e6)
        if len(self.angles_deg) > 1 and len(set(self.angles_deg)) == 1:
            raise invalid(f"Every angle is {self.angles_deg[0]}. Give the angle of each projection, in degrees.")
        if (self.flats == 0) != (self.flat_value is not None):
            raise invalid("Give either flats or, with flats: 0, flat_value (the counts of the open beam).")
        if self.flat_value is not None:
            _require_within("flat_value", self.flat_value, 1e-30, 1e30)
        if self.saturation_value is not None:
            _require_within("saturation_value", self.saturation_value, 1e-30, 1e30)

    @property
    def known_center(self) -> float:
        if self.center is None:
            raise invalid("The centre is not known yet. Give it, or search for it first.")
        return self.center

    @property
    def angles(self) -> int:
        return len(self.angles_deg)

    @functools.cached_property
    def wedges(self) -> list[tuple[float, float]]:
        """Those that the angles miss. They are kept, since every status tells them."""
        return missing_wedges(self.angles_deg)

    @property
    def frames(self) -> int:
        return self.darks + self.flats + self.angles

    @property
    def row_bytes(self) -> int:
        return self.columns * PIXEL_BYTES[self.dtype]

    @property
    def frame_bytes(self) -> int:
        return self.rows * self.row_bytes

    @property
    def slice_bytes(self) -> int:
        return self.columns**2 * 4

    @property
    def packed_slice_bytes(self) -> float:
        """At most. The corners are zero, and even pure noise packs a little."""
        return 0.7 * self.slice_bytes

    @property
    def blocks(self) -> int:
        return math.ceil(self.rows / BLOCK_ROWS)

    def count(self, kind: FrameKind) -> int:
        return {"darks": self.darks, "flats": self.flats, "projections": self.angles}[kind]

    def updates(self, rows: float, angles: float) -> float:
        """The usual unit of tomography's cost: one update adds one projection to one pixel of one slice."""
        return rows * angles * self.columns**2

    def frame_slots(self) -> Iterator[str]:
        """Every frame's slot, in the order that the engine needs them. A frame's place here is its *position*."""
        return (slot(kind, index) for kind in FRAME_KINDS for index in range(self.count(kind)))

    def frame_slot(self, kind: str, index: int) -> str:
        """Checks what a client asked for."""
        if kind not in FRAME_KINDS:
            raise invalid(f"A frame is one of {', '.join(FRAME_KINDS)}, not {kind[:40]!r}.")
        if not 0 <= index < self.count(kind):
            raise invalid(f"The scan declared {self.count(kind)} {kind}, counted from 0, so {index} is out of range.")
        return slot(kind, index)

    def position(self, kind: FrameKind, index: int) -> int:
        return index + {"darks": 0, "flats": self.darks, "projections": self.darks + self.flats}[kind]


def slot(kind: FrameKind | Literal["slices", "previews"], index: int) -> str:
    return f"{kind}/{index}"


def scan_name(group: str, name: str) -> str:
    """Checks both parts and joins them as `GROUP/NAME`."""
    for part in (group, name):
        if not 0 < len(part) <= MAX_NAME_LENGTH or not part.isprintable() or part[0] == "." or set(part) & set("/\\"):
            raise invalid(
                f"{part[: MAX_NAME_LENGTH + 1]!r} cannot be a group or scan name. Use 1 to {MAX_NAME_LENGTH} printable "
                "characters, with no slash or backslash and no dot at the start."
            )
    return f"{group}/{name}"


def blocks_of(rows: range) -> range:
    return range(rows.start // BLOCK_ROWS, -(-rows.stop // BLOCK_ROWS))


def group_of(name: str) -> str:
    return name.partition("/")[0]


def _require_within(what: str, value: float, low: float, high: float) -> None:
    if not low <= value <= high:  # Also refuses NaN.
        raise invalid(f"{what} is {value}, but must be from {low:g} to {high:g}.")
