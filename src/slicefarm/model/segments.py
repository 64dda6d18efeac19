"""How a series is cut up, so that nothing that holds its blobs or records grows with its length.

The series itself keeps only its flats and darks. Its projections, and its slices, are kept in *segments*. To stores,
the ledger and upkeep a segment is a scan, with an id, a pack, a header and a manifest. Users never see one.

Slots keep their numbers in the whole series. Row r of volume k is slice k x rows + r.
"""

import enum
from typing import NamedTuple

from slicefarm.model.records import OPEN, ScanKeys

SEGMENT_RECORDS = 8192
"""This is part of the stored format."""
SEGMENT_ANGLES = 16 * SEGMENT_RECORDS
"""With more measured angles in its records, a segment of slices would outgrow the records of the longest scan."""
_SERIES_DIGITS = 16


class Kind(enum.IntEnum):
    """Of the things that have an id within a series."""

    FRAMES = 0
    SLICES = 1
    VOLUME = 2


class Door(NamedTuple):
    """The value of a scan's `open` key, which every commit expects."""

    end: int | None = None
    """No projection is saved from this one on."""
    is_final: bool = True
    """Otherwise the leader is still looking whether one has been."""

    def encode(self) -> bytes:
        return OPEN if self.end is None else b"%s %d %d" % (OPEN, self.end, self.is_final)

    @classmethod
    def decode(cls, value: bytes | None) -> "Door | None":
        """None unless the scan takes frames."""
        word, *numbers = (value or b"").split(b" ")
        return None if word != OPEN else cls(int(numbers[0]), numbers[1] == b"1") if numbers else cls()

    def admits(self, slot: str) -> bool:
        return self.end is None or not slot.startswith("projections/") or int(slot.partition("/")[2]) < self.end


def whole_key(segment_id: str) -> str:
    """It exists once all the segment's projections are saved, after which their blocks may leave the ledger."""
    return f"{ScanKeys(outer_id(segment_id)).everything}whole/{segment_id[_SERIES_DIGITS:]}"


def inner_id(series_id: str, kind: Kind, number: int) -> str:
    return f"{series_id}{kind:x}{number:08x}"


def outer_id(scan_id: str) -> str:
    """That of the series, for an id within one. Any other stays as it is."""
    return scan_id[:_SERIES_DIGITS] if is_inner(scan_id) else scan_id


def is_inner(scan_id: str) -> bool:
    return len(scan_id) == _SERIES_DIGITS + 9 and scan_id[_SERIES_DIGITS] in "012"


def kind_and_number(inner: str) -> tuple[Kind, int]:
    return Kind(int(inner[_SERIES_DIGITS], 16)), int(inner[_SERIES_DIGITS + 1 :], 16)


def segment_stem(series: str) -> str:
    """How its segments' names begin. No user's scan has a name that begins with a dot."""
    return f"{series.replace('/', '/.', 1)}."


def segment_name(series: str, segment_id: str) -> str:
    kind, number = kind_and_number(segment_id)
    return f"{segment_stem(series)}{kind.name.lower()}-{number}"


def outer_name(name: str) -> str:
    """That of the series, for a segment's name. Any other stays as it is."""
    return name.replace("/.", "/", 1).rpartition(".")[0] if "/." in name else name


def frame_home(series_id: str, slot: str) -> str:
    """The id under which a series' frame is kept."""
    kind, _, index = slot.partition("/")
    return inner_id(series_id, Kind.FRAMES, int(index) // SEGMENT_RECORDS) if kind == "projections" else series_id


def volumes_a_segment(rows: int, kept_angles: int = 1) -> int:
    return max(1, min(SEGMENT_RECORDS // rows, SEGMENT_ANGLES // kept_angles))


def slice_home(series_id: str, segment_volumes: int, volume: int) -> str:
    return inner_id(series_id, Kind.SLICES, volume // segment_volumes)
