"""Pieces of which the judge's tests make histories."""

from checker.history import Audit, Call, Copy, Declared, Fault, History, Reference
from slicefarm.model.api import Publication, ScanStatus

FRAMES = ["flats/0", "projections/0", "projections/1"]
FEED = [Publication(1, 1, "file-1"), Publication(2, 0, "file-0")]
BLOBS = ["flats.0.d", "projections.0.d", "projections.1.d", "slices.0.d", "slices.1.d"]
COPIES = [Copy(machine, "id", blob, blob) for blob in (*BLOBS, "manifest.0.d") for machine in "ab"]


def call(at_s, action, status=200, lasting_s=0.1, scan="g/s", **facts):
    return Call(action=action, scan=scan, start_s=at_s, end_s=at_s + lasting_s, status=status, **facts)


def put(at_s, frame, pixels="true", status=201, **facts):
    return call(at_s, "put", status, frame=frame, pixels=pixels, **facts)


def status(at_s, state, saved=3, final=0, missing=None, marks=None, action="status", **facts):
    return call(at_s, action, report=ScanStatus(state, 2, 8, final, 3, saved, missing or {}, **marks or {}), **facts)


def read(at_s, row, action="slice", **facts):
    return call(at_s, action, **{"row": row, "pixels": f"pixels-{row}", "file": f"file-{row}"} | facts)


def fault(kind, start_s, end_s, lone=True):
    return Fault(kind=kind, roles=["store"], nodes=["a"], start_s=start_s, end_s=end_s, one_machine_down=lone)


def good(**changes):
    """A scan that stalls until 20 s and is complete at 30 s. A keyword replaces, adds or (with None) drops an entry."""
    entries = {
        "declared": Declared(scan="g/s", rows=2, frames=FRAMES, abandoned=True),
        "open": call(1, "open", 201),
        "flat": put(2, "flats/0"),
        "first": put(3, "projections/0"),
        "preview": read(5, 0, "preview", partial=True, projections=1, pixels="rough"),
        "stalled": status(10, "stalled", saved=2, missing={"projections": [1]}),
        "last": put(20, "projections/1"),
        "row_1": read(22, 1),
        "complete": status(30, "complete", final=2),
        "feed": call(31, "publications", publications=FEED),
        "row_0": read(32, 0),
        "reference": Reference(scan="g/s", rows=["pixels-0", "pixels-1"]),
    } | changes
    return History(entry for entry in entries.values() if entry)


def cancelled(**changes):
    stop = {"cancel": call(23, "cancel"), "complete": status(30, "cancelled", final=1), "row_0": None}
    return good(**stop | {"feed": call(31, "publications", publications=FEED[:1])} | changes)


def audited(copies, **changes):
    return good(audit=Audit(at_s=40, copies=copies), **changes)
