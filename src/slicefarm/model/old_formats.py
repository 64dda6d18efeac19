"""Reading what earlier releases left in the ledger and in manifests. It is upgraded here as it is loaded.

Record formats:

1   lacks only fields that have defaults
2   lacks the indexes, keeps all values in the ledger, and has each summary under a key of its own
3   lacks the archive's identity
4   (0.6.0 to 0.8.0) has a key for each record, flags in place of a recipe format, and perhaps unfinished tails

Recipe formats. A scan keeps its own for ever, since its slices must keep their bytes:

1   (up to 0.4.0) neither rounds slices nor makes any wider than the detector, whatever the settings imply
2   (up to 0.7.0) makes slices as wide as if no projection were skipped
3   (up to 0.8.0) makes no slice wider than 8,192
"""

from collections.abc import Collection, Mapping

import msgspec
from msgspec.structs import replace

from slicefarm.model.api import ScanStatus
from slicefarm.model.blanks import skipping_blanks
from slicefarm.model.recipe import CenterSearch
from slicefarm.model.records import FORMAT, Header, ScanKeys
from slicefarm.model.scan import ScanSettings
from slicefarm.model.summaries import is_long

FORGOTTEN_KEY = "forgotten"
_RELEASES = {
    **dict.fromkeys(["float-1", "fourier-1", "fourier-2", "fourier-3"], "0.4.0 or earlier"),
    **dict.fromkeys(["fourier-4", "fourier-5"], "0.5.0"),
    "fourier-6": "0.6.0 or 0.7.0",
    "fourier-7": "0.8.0",
}

MIXED = (
    "It may hold two acquisitions: after a sender had joined it, other pixels came for its earlier projections. "
    "Send each acquisition under a name of its own. If the saved frames are all of one, re-run it."
)
"""Why a scan fails if its header `is_mixed`."""
MAY_BE_MIXED = "Its frames may be of two acquisitions, since a sender with other pixels joined the original scan."
"""The note of whatever is made from the frames of such a scan."""


class _Flags(msgspec.Struct):
    recipe_format: int | None = None
    predates_rounding: bool = True
    skips_keep_width: bool = True
    tail_is_open: bool = False


def decode_header(value: bytes) -> Header:
    header, flags = msgspec.msgpack.decode(value, type=Header), msgspec.msgpack.decode(value, type=_Flags)
    if flags.recipe_format:
        return header
    if flags.tail_is_open:
        summary = header.summary and replace(header.summary, tail_s=None, missed_deadline=None)
        header = replace(header, tail_s=None, summary=summary)
    return replace(header, recipe_format=1 if flags.predates_rounding else 2 if flags.skips_keep_width else 3)


def headers_in(values: Mapping[str, bytes]) -> dict[str, Header]:
    """What was read under `HEADERS_PREFIX` or from an index of headers, by the scan's name."""
    return {key.partition("/")[2].rstrip("/"): decode_header(value) for key, value in values.items()}


def summary_key(header: Header) -> str:
    return ScanKeys(header.id).everything + "summary"


def with_summary(header: Header, stored: bytes | None) -> Header:
    """A header of format 1 or 2, with the value of its `summary_key`."""
    told = msgspec.msgpack.decode(stored, type=ScanStatus) if stored else None
    summary = told and replace(told, archive=header.archive, slice_columns=told.columns)
    return replace(header, format=FORMAT, number=header.order, summary=summary)


def has_stale_summary(header: Header) -> bool:
    """Loading the scan mends that.

    Release 0.5.0 could store a wrong width and wrong warnings for a scan of 0.4.0. Up to 0.7.0 none was shortened.
    """
    is_suspect = header.recipe_format == 1 and header.format < 4
    return header.summary is not None and (is_suspect or is_long(header.summary))


def forgotten_in_one_key(values: Mapping[str, bytes]) -> dict[str, set[str]]:
    """The stores that may hold each folder that the ledger lacks. Format 4 kept some ids for each store."""
    holders, value = dict[str, set[str]](), values.get(FORGOTTEN_KEY)
    for store, (scan_ids, _) in (msgspec.msgpack.decode(value) if value else {}).items():
        for scan_id in scan_ids:
            holders.setdefault(scan_id, set()).add(store)
    return holders


def predates_archive_owners(header: Header) -> bool:
    """It was accepted by 0.7.0 or earlier."""
    return header.recipe_format < 3


def upgraded_settings(header: Header, settings: ScanSettings, search: CenterSearch | None) -> ScanSettings:
    """Those that give the same slices today. They are stored again later, so applying this twice changes nothing."""
    if header.recipe_format < 3:
        settings = settings.as_wide_as_in_0_7()
    if header.recipe_format > 3:
        return settings
    last = settings.columns - 1
    centered = replace(settings, center=search.center) if search and 0 <= search.center <= last else settings
    never_sliced = header.ended and centered.center is None
    if header.recipe_format > 1:
        return settings if never_sliced else replace(settings, slice_width=centered.as_narrow_as_in_0_8().slice_width)
    narrowed = centered.slice_columns > settings.columns and not never_sliced
    return replace(settings, tolerance=0.0, slice_width=settings.columns if narrowed else settings.slice_width)


def undone_in_reruns(header: Header) -> dict[str, object]:
    """A re-run keeps the tolerance of its source, but not a width that only `upgraded_settings` gave it."""
    return {"slice_width": None} if header.recipe_format == 1 else {}


def predates_sectors(engine: str) -> bool:
    return engine.partition(":")[0] in _RELEASES


def software_of(header: Header) -> str:
    """The release that made its slices. Up to 0.9.0 only the engine tells."""
    if release := _RELEASES.get(header.engine.partition(":")[0]):
        return f"slicefarm {release}"
    return header.software or "slicefarm 0.9.0"


def skipping_blanks_as(engine: str, settings: ScanSettings, positions: Collection[int]) -> ScanSettings:
    """The engines up to that of 0.4.0 used frames of zeros like any others, and that of 0.5.0 skipped lone ones."""
    if engine.startswith(("float-1:", "fourier-1:", "fourier-2:", "fourier-3:")):
        return settings
    return skipping_blanks(settings, positions, lone_too=engine.startswith(("fourier-4:", "fourier-5:")))
