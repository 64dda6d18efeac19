"""What a file holds, in terms that every format shares."""

import bisect
import contextlib
import os
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path, PurePath
from typing import Any, Literal, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.metadata import ScanMetadata
from slicefarm.model.scan import FrameKind
from slicefarm.sources.dxchange import MAX_STORED_FRAMES as MAX_STORED_FRAMES
from slicefarm.sources.dxchange import Recorded
from slicefarm.sources.files.angle_steps import Indexes
from slicefarm.sources.source import Pixels

READERS = min(8, len(os.sched_getaffinity(0)))
"""How many threads unpack frames."""

AS_STORED = "To use the frames as they are stored all the same, give --as-stored."

_LISTED = 12
_UNITS_PER_UM = {"nm": 1e3, "um": 1.0, "mm": 1e-3, "cm": 1e-4, "m": 1e-6}
_PREFIXES = {"nano": "n", "micron": "um", "micro": "u", "μ": "u", "µ": "u", "milli": "m", "centi": "c"}


class Stack(Protocol):
    """Frames of one shape and type: an HDF5 dataset or a TIFF page. Several threads may read at once."""

    name: str
    frame_shape: tuple[int, int]
    dtype: np.dtype[Any]
    packed: bool
    """Whether reading a few rows costs far more than their share of the frame."""

    @property
    def path(self) -> Path | None: ...

    def read(self, index: int, rows: range, /) -> Pixels: ...


class Flips(NamedTuple):
    """Which sides of a frame are stored in reverse."""

    rows: bool = False
    columns: bool = False

    def of(self, image: NDArray[Any]) -> NDArray[Any]:
        return image[:: -1 if self.rows else 1, :: -1 if self.columns else 1]


class Scaling(NamedTuple):
    """A true value is (stored + offset) x factor."""

    offset: float
    factor: float
    name: str


class Facts(NamedTuple):
    """What a file records about a frame, with None where it is silent. Readers fill these in, and `facts` uses them."""

    id: int | None = None
    """The camera's count of the frames that it took."""
    all_ids: tuple[int, ...] = ()
    """Those of every frame in the same file."""
    ids_name: str = ""
    exposure_s: float | None = None
    mask: NDArray[np.bool_] | None = None
    """True for a bad pixel, in the order in which they are stored."""
    scaling: Scaling | None = None
    flips: Flips | None = None
    unused: tuple[str, ...] = ()
    """A note for each record that cannot be used."""
    refusal: str = ""
    """Why the frame is of no use, unless the user wants it as it is stored."""


class Frame(NamedTuple):
    stack: Stack
    number: int
    packed_bytes: int = 0
    """Its size in the file, if it is compressed on its own."""
    has_counts: bool = False
    """It has been seen to hold more than zeros."""
    facts: Facts = Facts()

    def read(self, rows: range | None = None) -> Pixels:
        return self.stack.read(self.number, range(self.stack.frame_shape[0]) if rows is None else rows)

    def is_blank(self) -> bool:
        if self.has_counts:
            return False
        middle = self.stack.frame_shape[0] // 2
        parts = (self.read(rows) for rows in (range(middle, middle + 1), None))
        return not any(part.any() or np.signbit(part).any() for part in parts)  # As in a digest, -0.0 is not 0.


Frames = Sequence[Frame | None]
"""None stands for a frame that has a place in the file, but was never written."""


def reach(frames: Frames) -> int:
    """How far a writer has come that fills them in order. Zeros may be places that are only set aside."""

    def is_ahead(frame: Frame | None) -> bool:
        return not frame or frame.is_blank()

    return bisect.bisect(frames, False, key=is_ahead) if frames and is_ahead(frames[-1]) else len(frames)


@dataclass(frozen=True)
class AngleList:
    values: NDArray[np.float64]
    units: str
    """As the file spells them, or empty."""
    name: str
    column: str = ""
    """Which one of a table, for a note."""
    rivals: tuple["AngleList", ...] = ()
    """The other columns of a table that may be the angles."""
    doubt: str = ""
    """Why this column is no likelier than they are."""
    fills: frozenset[float] = frozenset()
    """What an angle reads as, if it was never written."""
    axes: tuple[int, ...] = ()
    """Their sizes, if it is a table with an angle for each frame of a four-dimensional stack."""


@dataclass(frozen=True)
class Rotation:
    """What the stage was told to do."""

    start_deg: float
    step_deg: float
    count: int | None


@dataclass(frozen=True)
class FrameIds:
    """The camera's counter, or the numbers in file names."""

    projections: Sequence[int]
    others: Sequence[int]
    from_camera: bool = False
    """Then a list of angles in the same file is surely this scan's, however long it is."""
    doubt: str = ""
    """Why frames may be missing at places that are not known."""
    ran_on: bool = False
    """Every gap is where a camera may have run unrecorded. With a frame for each angle, none was lost."""

    def keeping(self, is_projection: NDArray[np.bool_]) -> "FrameIds":
        if len(numbers := np.array(self.projections)) != len(is_projection):
            return self
        return replace(
            self, projections=numbers[is_projection].tolist(), others=[*self.others, *numbers[~is_projection]]
        )


@dataclass(frozen=True)
class NameField:
    """A number that differs in the name of every projection's file."""

    values: Sequence[float]
    decimals: int
    is_marked: bool
    """Whether it is written as no counter is: with decimals, a minus sign or `deg`."""
    before_degrees: bool
    """Whether `deg` follows anywhere, as it does the 7 of `0007_25deg`, which may mean 7.25 degrees."""


class Move(NamedTuple):
    """One of the sample's recorded translations."""

    name: str
    places: NDArray[np.float64]
    """At each projection. They rise as the picture moves towards lower columns or rows."""
    unit_um: float | None
    way: Literal["across", "along", "beam"] | None
    """Across the rotation axis, along it, or along the beam. None if the file does not say."""
    remedy: str = ""
    """How the file could say it, as the end of a sentence."""

    @property
    def travel(self) -> float:
        known = self.places[np.isfinite(self.places)]
        return float(np.ptp(known)) if known.size else 0


class Contents:
    """One scan of a file. A part is looked at only when it is asked for, so a part that is replaced may be broken."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.lists: list[Path] = []
        """Text files that have been read."""
        self.notes: list[str] = []
        """What has been assumed so far. No note holds a path, so that a copy of the file gives the same settings."""

    def frames(self, kind: FrameKind) -> Frames:
        raise NotImplementedError

    def projection_names(self) -> list[PurePath]:
        """Of the files or datasets that hold them."""
        raise NotImplementedError

    def spare_places(self) -> int:
        """How many of the last projections may only round up the stack's length, and never have been planned."""
        return 0

    def missing_end(self) -> Problem | None:
        """The refusal for a source that is missing after the last projection, unless the scan had no more."""
        return None

    def angles(self) -> AngleList | None:
        return None

    def labels(self) -> NDArray[np.bool_] | None:
        """Which frames are projections, if the file keeps them in one stack with other frames."""
        return None

    def invalid_before(self, projections: NDArray[np.intp]) -> NDArray[np.intp]:
        """For each of these, how many earlier frames are marked invalid."""
        return np.zeros_like(projections)

    def invalid_ends(self) -> tuple[int, int]:
        """How many of the first and of the last planned projections are marked invalid."""
        return 0, 0

    def lists_every_frame(self, angles: AngleList) -> bool:
        """Whether the format says that this list of its own has an angle for each of those frames."""
        return False

    def rotation(self) -> Rotation | None:
        return None

    def records_a_turn(self) -> bool:
        """Of over a degree. The angles go before the settings, which may be left from an earlier scan."""
        if (angles := self.angles()) and (known := angles.values[np.isfinite(angles.values)]).size:
            return bool(np.ptp(np.degrees(known) if angles.units.lower().startswith("rad") else known) > 1)
        return self.rotation() is not None

    def planned(self, kind: FrameKind) -> int | None:
        """How many flats or darks were to be taken."""
        return None

    def may_lack_projections(self) -> bool:
        """Whether those that it seems to have may be flats or darks, beside which nothing has been written yet."""
        return False

    def references(self) -> Frames:
        """Flats and darks whose ids may lie among the projections', if the projections' own file does not list them."""
        return ()

    def frame_ids(self, camera: FrameIds | None) -> FrameIds | None:
        """The `camera`'s own ids go before anything else that numbers the projections."""
        return camera

    def ids_for_a_range(self, camera: FrameIds | None) -> FrameIds | None:
        """Even angles need every place, whereas a list with an angle for each frame needs none."""
        return self.frame_ids(camera)

    def name_fields(self) -> list[NameField]:
        return []

    def moves(self, chosen: Indexes | None) -> list[Move]:
        """The translations that change during the `chosen` projections, or all."""
        return []

    def helical_rows_per_turn(self) -> float | None:
        """If the file gives that very number. It is refused if it is helical and gives none."""
        return None

    def region_corner(self) -> tuple[float, float]:
        """The sensor's column and row at which the frames begin."""
        return 0, 0

    def level(self, kind: FrameKind) -> float | None:
        """The constant that stands in for absent flats or darks."""
        return None

    def pixel_size_um(self) -> float | None:
        return None

    def pixel_aspect(self) -> float:
        """A pixel's height over its width."""
        return 1

    def optics(self) -> dict[str, float]:
        """`energy_kev` and `distance_mm`, as far as the file gives them with their units."""
        return {}

    def magnification(self) -> float:
        """By which the two above are corrected already, if the beam spreads."""
        return 1

    def foreign_center(self) -> float | None:
        """A centre that another program recorded, from an origin that the file does not state."""
        return None

    def metadata(self, chosen: Indexes | None = None) -> ScanMetadata:
        return {}

    def jitters(self) -> dict[str, float]:
        return {}

    def recorded(self) -> Recorded | None:
        return None


@contextlib.contextmanager
def reading(name: object, *failures: type[Exception]) -> Iterator[None]:
    caught: tuple[type[Exception], ...] = (OSError, *failures)
    try:
        yield
    except caught as error:
        raise invalid(f"Cannot read {name}, which may be damaged or still being written: {error}") from error


def in_micrometres(length: float, units: str, most: float = 1e6) -> float | None:
    """None if the units are unknown, or the length cannot be a pixel's, or whatever has this `most`."""
    units = units.strip().lower().removesuffix("s").replace("meter", "m").replace("metre", "m")
    for prefix, short in _PREFIXES.items():
        units = units.replace(prefix, short)
    if units not in _UNITS_PER_UM or not 1e-6 <= length / _UNITS_PER_UM[units] <= most:
        return None
    return float(f"{length / _UNITS_PER_UM[units]:.7g}")  # Without the noise of a float32.


def listed(items: Iterable[object]) -> str:
    """The first few, so that a message stays readable."""
    names = [str(item) for item in items]
    return ", ".join(names[:_LISTED]) + (f" and {len(names) - _LISTED} more" if len(names) > _LISTED else "")
