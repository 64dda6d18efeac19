"""How a series is cut up, so that nothing that holds its blobs or records grows with its length.

The series itself keeps only its flats and darks. Its projections, and its slices, are kept in *segments*. To stores,
the ledger and upkeep a segment is a scan, with an id, a pack, a header and a manifest. Users never see one.

Slots keep their numbers in the whole series. Row r of volume k is slice k x rows + r.
"""

import enum

from slicefarm.model.scan import ScanSettings

SEGMENT_RECORDS = 8192
"""This is part of the stored format."""
_SERIES_DIGITS = 16


class Kind(enum.IntEnum):
    """Of the things that have an id within a series."""

    FRAMES = 0
    SLICES = 1
    VOLUME = 2
    SCOUT = 3
    """A volume before the centre is known. It is only searched and previewed."""


def inner_id(series_id: str, kind: Kind, number: int) -> str:
    return f"{series_id}{kind:x}{number:08x}"


def outer_id(scan_id: str) -> str:
    """That of the series, for an id within one. Any other stays as it is."""
    return scan_id[:_SERIES_DIGITS] if is_inner(scan_id) else scan_id


def is_inner(scan_id: str) -> bool:
    return len(scan_id) == _SERIES_DIGITS + 9


def kind_and_number(inner: str) -> tuple[Kind, int]:
    return Kind(int(inner[_SERIES_DIGITS], 16) % len(Kind)), int(inner[_SERIES_DIGITS + 1 :], 16)


def segment_name(series: str, segment_id: str) -> str:
    """No user's scan has a name that begins with a dot."""
    kind, number = kind_and_number(segment_id)
    return f"{series.replace('/', '/.', 1)}.{kind.name.lower()}-{number}"


def outer_name(name: str) -> str:
    """That of the series, for a segment's name. Any other stays as it is."""
    return name.replace("/.", "/", 1).rpartition(".")[0] if "/." in name else name


def frame_home(series_id: str, kind: str, index: int) -> str:
    """The id under which a series' frame is kept."""
    return inner_id(series_id, Kind.FRAMES, index // SEGMENT_RECORDS) if kind == "projections" else series_id


def volumes_a_segment(settings: ScanSettings) -> int:
    return max(1, SEGMENT_RECORDS // settings.slices)


def slice_home(series_id: str, settings: ScanSettings, volume: int) -> str:
    return inner_id(series_id, Kind.SLICES, volume // volumes_a_segment(settings))
