"""A scan from its values in the ledger or its manifest, and back."""

from collections.abc import Mapping
from typing import TypeVar

import msgspec

from slicefarm.coordinator.core.checks import Checks
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.segment import Segment
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.series.tally import Course
from slicefarm.coordinator.core.stored import Stored
from slicefarm.model.acquisitions import bound_name
from slicefarm.model.errors import Problem
from slicefarm.model.old_formats import (
    MIXED,
    upgraded_settings,
)
from slicefarm.model.recipe import CenterSearch, Origin
from slicefarm.model.record_set import RecordSet, encode_manifest
from slicefarm.model.records import (
    Header,
    Record,
    ScanKeys,
    blob_name,
    contents_of,
)
from slicefarm.model.report import RowCheck
from slicefarm.model.scan import ScanSettings
from slicefarm.model.segments import is_inner

T = TypeVar("T")

UNLOADABLE = "unloadable"


def build_scan(name: str, header: Header, values: Mapping[str, bytes], settings: ScanSettings | None = None) -> Stored:
    """From its values, and its `settings` if they are decoded already. It shares nothing, so a thread may do this."""
    keys = ScanKeys(header.id)
    try:
        settings = settings or msgspec.msgpack.decode(values[keys.settings], type=ScanSettings)
        search = decoded(values.get(keys.search), CenterSearch)
        settings = upgraded_settings(header, settings, search)
        known = name, header, settings, RecordSet(header.id).records_in(values)
        origin = decoded(values.get(keys.origin), Origin)
        if is_inner(header.id):
            scan: Stored = Segment(*known, range(*msgspec.msgpack.decode(values[keys.course])))
        elif header.is_series:
            scan = Series(*known, origin, msgspec.msgpack.decode(values[keys.course], type=Course))
        else:
            scan = Scan(*known, origin)
        scan.compacted = header.ended and header.summary is not None
        if not header.ended or header.tail_from is not None:
            scan.last_frame.not_before(
                *[header.tail_from] if header.tail_from else RecordSet(header.id).added_at(values)
            )
        scan.acquisition = bound_name(values.get(keys.acquisition, b""))
        if header.is_mixed and not header.ended and isinstance(scan, Queued):
            scan.failures.verdict = MIXED
        scan.checks = Checks(decoded(values.get(keys.checks), list[RowCheck]) or ())
        # Up to release 0.7.0 any centre was recorded.
        if search and isinstance(scan, Queued) and (objection := scan.objection_to(search)):
            scan.failures.verdict = None if header.ended else objection
        else:
            scan.search = search
            scan.use_found_center()
        _require_whole(scan, _has_records(scan, values.get(keys.manifest)), bool(search))
    except Exception as error:
        detail = f"The records of {name!r} cannot be loaded ({error!r:.300}). Its data is kept. Please report this."
        raise Problem(500, UNLOADABLE, detail) from error
    return scan


def _has_records(scan: Stored, manifest: bytes | None) -> bool:
    """An empty manifest stands for records that were too large for one, and are kept one by one."""
    if manifest != encode_manifest({}) or not scan.header.contents:
        return manifest is not None
    return contents_of(blob_name(place, it.digest) for place, it in scan.records.items()) == scan.header.contents


def _require_whole(scan: Stored, has_records: bool, has_search: bool) -> None:
    """The rescue of a damaged ledger leaves values out. Without its records, all of a scan's blobs would be orphans."""
    lacks_center = (
        scan.final_slices and not is_inner(scan.id) and scan.declared.center is None and not (has_search or scan.origin)
    )
    if (scan.compacted and (not has_records or lacks_center)) or (scan.header.rerun_of and not scan.origin):
        raise LookupError("Some of them are missing.")


def link_rerun(scan: Stored, by_name: Mapping[str, Stored]) -> None:
    """Gives an active re-run its frames. It must fail if its sources are not among these."""
    if isinstance(scan, Queued) and scan.header.rerun_of and not scan.header.ended:
        names = [name for name in (scan.header.rerun_of, scan.header.flats_from) if name]
        found = {name: source for name in names if isinstance(source := by_name.get(name), Queued)}
        try:
            scan.borrow_frames(*(found[name] for name in names))
        except KeyError as lacking:
            scan.failures.verdict = f"Its frames cannot be found, since {lacking} cannot be loaded."


def compacted_values(scan: Stored, records: Mapping[str, Record] | None = None) -> dict[str, bytes]:
    """All that `Catalog.load` needs of a compacted scan."""
    return description(scan) | {ScanKeys(scan.id).manifest: encode_manifest(records or scan.records)}


def description(scan: Stored) -> dict[str, bytes]:
    keys = ScanKeys(scan.id)
    parts = {
        keys.settings: scan.declared,
        keys.origin: scan.origin,
        keys.search: scan.search,
        keys.checks: scan.checks.stored,
        keys.course: scan.course,
    }
    bound = {keys.acquisition: scan.acquisition.encode()} if scan.acquisition else {}
    return {key: msgspec.msgpack.encode(part) for key, part in parts.items() if part} | bound


def decoded(value: bytes | None, kind: type[T]) -> T | None:
    return None if value is None else msgspec.msgpack.decode(value, type=kind)
