"""Every public request: what it takes, what it answers, and how it can be refused."""

import datetime
from dataclasses import dataclass, replace
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from slicefarm.access.tokens import IssuedToken, TokenId, TokenList, TokenRecord, TokenRequest
from slicefarm.coordinator.api.requests import MAX_WAIT_S
from slicefarm.model.accounts import Expiring, UsageByGroup
from slicefarm.model.acquisitions import Handover, Opening
from slicefarm.model.api import (
    MAX_LISTED_SCANS,
    Accepted,
    ClusterStatus,
    Finish,
    Overview,
    PartLinks,
    Publications,
    ScanList,
    ScanStatus,
)
from slicefarm.model.changes import Members, Nodes
from slicefarm.model.events import Events
from slicefarm.model.health import Health, Retirement
from slicefarm.model.labels import Rebuilt
from slicefarm.model.looking import MAX_BIN, LinkRequest, Links
from slicefarm.model.recipe import Recipe, Rerun
from slicefarm.model.report import Report
from slicefarm.model.scan import MAX_NAME_LENGTH, FrameKind
from slicefarm.model.versions import Versions


class Deleted(msgspec.Struct):
    state: Literal["deleted"]


class FrameSaved(msgspec.Struct):
    """It has `digest` for one frame, and `digests` for several."""

    digest: str | msgspec.UnsetType = msgspec.UNSET
    digests: list[str] | msgspec.UnsetType = msgspec.UNSET


class Identity(msgspec.Struct):
    """`group` is null for the operator."""

    group: str | None


class Problem(msgspec.Struct):
    """RFC 9457. `stopped` comes while the ledger has no majority, `center` with `offset_axis`, and the fields after it
    with `overloaded`.
    """

    title: str
    status: int
    code: str
    detail: str
    stopped: bool | msgspec.UnsetType = msgspec.UNSET
    center: float | msgspec.UnsetType = msgspec.UNSET
    resource: Literal["compute", "link", "memory", "disk", "stores", "ledger", "scans", "share"] | msgspec.UnsetType = (
        msgspec.UNSET
    )
    retry_after_s: int | msgspec.UnsetType = msgspec.UNSET
    waiting_may_help: bool | msgspec.UnsetType = msgspec.UNSET
    measuring: bool | msgspec.UnsetType = msgspec.UNSET
    stride: int | msgspec.UnsetType = msgspec.UNSET
    needed: float | msgspec.UnsetType = msgspec.UNSET
    available: float | msgspec.UnsetType = msgspec.UNSET
    unit: str | msgspec.UnsetType = msgspec.UNSET


@dataclass(frozen=True)
class Operation:
    name: str
    request: str
    summary: str
    answer: Any
    """A type that comes as JSON, or else `bytes` or `str`."""
    errors: str = ""
    """Codes, besides those that any request can get."""
    body: Any = None
    query: str = ""
    headers: str = ""
    creates: bool = False
    """It answers 201, or 200 for a repeat."""
    redirects: bool = False
    at: tuple[Literal["coordinators", "stores"], ...] = ("coordinators",)


_Name = Annotated[str, Meta(min_length=1, max_length=MAX_NAME_LENGTH, pattern=r"^[^./\\][^/\\]*$")]
_Natural = Annotated[int, Meta(ge=0)]
_Numbers = Annotated[str, Meta(pattern="^[0-9]+(,[0-9]+)*$")]

PARAMETERS: dict[str, tuple[Any, str]] = {
    "group": (_Name, "The group"),
    "name": (_Name, "The scan's name in its group"),
    "rerun": (_Name, "The new scan's name, in the same group"),
    "kind": (FrameKind, "The kind of frame"),
    "index": (_Natural | _Numbers, "Counted from 0 in each kind. A PUT may have several, with commas between them"),
    "row": (_Natural, "Counted from 0"),
    "volume": (Annotated[str, Meta(pattern="^([0-9]+|latest)$")], "Counted from 0. `latest` is the highest final one"),
    "content": (Literal["slices", "projections", "flats", "darks"], "Slices, or a kind of frame"),
    "numbers": (_Numbers, "Rows or indexes, with commas between them"),
    "node": (str, "The name of a worker or store"),
    "id": (TokenId, "Chosen by whoever issues the token"),
    "link": (str, "As in a redirect"),
    "signature": (str, "As in a redirect"),
    "wait": (Annotated[float, Meta(ge=0)], f"Seconds to hold the answer until it is ready. Cut to {MAX_WAIT_S:g}"),
    "dry_run": (bool, "Gives the answer that the scan would get now, with `expected_tail_s`, and creates nothing"),
    "since": (datetime.date, "The first day to count, in UTC"),
    "after_s": (Annotated[float, Meta(gt=0)], "In place of the configuration's `delete_after_s`"),
    "redundant": (bool, "The operator's word that the archive's one local file system outlasts the loss of a disk"),
    "size": (Annotated[int, Meta(ge=1)], "Reduces the picture to at most this many pixels a side"),
    "key": (str, "Such as `.zattrs`, or a chunk's `0/1/2/3`"),
    **dict.fromkeys("zyx", (str, "A range as in Python, such as `10:50`. The default is all")),
    "bin": (Annotated[int, Meta(ge=1, le=MAX_BIN)], "Gives the means of cubes of this many voxels a side"),
    "bits": (Annotated[int, Meta(ge=8, le=32)], "32 is float. 8 and 16 need `grey_range`"),
    "grey_range": (str, "`LOW:HIGH`, the values of the lowest and the highest level"),
    "tally": (bool, "Adds the least and greatest voxel, and the number of clipped ones, after the file"),
    "after": (_Natural, "The last `seq` that is already known"),
    "match": (str, "A part of the name, in any case"),
    "limit": (Annotated[int, Meta(ge=0, le=MAX_LISTED_SCANS)], "How many scans to list"),
    "skip": (_Natural, "How many of the newest to leave out"),
    "packed": (bool, "Gives it as the stores keep it, which may change between releases"),
    "Content-Encoding": (Literal["bslz4", "slicefarm-rows"], "How the frames are packed"),
    "Slicefarm-Angles": (str, "With `measured_angles`: each projection's in degrees, with commas between them"),
    "Slicefarm-Sizes": (_Numbers, "For several packed frames: the bytes of each"),
    "Slicefarm-Digests": (str, "For `slicefarm-rows`: each frame's, with commas between them"),
    "Slicefarm-Base": (str, "The digest of a part that the reader has already"),
    "Slicefarm-Blobs": (str, "Further parts that may come with this one"),
    "Slicefarm-Draws": (Literal["streaks"], "Without it, a slice with streaks to draw is packed anew, and comes alone"),
}

ERRORS = {
    401: "unauthorized",
    403: "forbidden",
    404: "not_found unknown_scan unknown_node unknown_token",
    405: "method_not_allowed",
    409: "conflict not_final no_preview not_saved cancelled frames_missing in_use not_ended no_archive "
    "finished not_now not_drained",
    410: "deleted events_missed revoked",
    413: "request_entity_too_large",
    422: "invalid offset_axis",
    429: "overloaded",
    500: "newer_format unloadable",
    503: "unavailable ledger_rolled_back ledger_damaged manifest_missing",
}
ANY_REQUEST_CAN_GET = f"unauthorized forbidden not_found invalid request_entity_too_large {ERRORS[500]} {ERRORS[503]}"

_S, _GONE = "/v1/scans/{group}/{name}", "unknown_scan deleted"
_FRAME, _TOKEN, _DRAINING = _S + "/{kind}/{index}", "/v1/tokens/{group}/{id}", "/v1/cluster/draining/{node}"
_PAGING = "match limit skip"
_ZARR = "A file of the volume as multiscale OME-Zarr"

OPERATIONS = [
    Operation(
        "list_events",
        "GET /v1/events",
        "What has happened to the scans that the token reaches",
        Events,
        "events_missed",
        query="after wait",
    ),
    Operation("list_scans", "GET /v1/scans", "The scans that the token reaches, newest first", ScanList, query=_PAGING),
    Operation("list_group", "GET /v1/scans/{group}", "One group's scans, newest first", ScanList, query=_PAGING),
    Operation(
        "open_scan",
        f"PUT {_S}",
        "Declares a scan, and gives the URLs that take its frames",
        Accepted,
        "conflict deleted offset_axis overloaded",
        body=Opening,
        query="dry_run",
        creates=True,
    ),
    Operation(
        "put_frame",
        f"PUT {_FRAME}",
        "Saves rows x columns little-endian pixels on two machines. Send it to any of the scan's `ingest` URLs. "
        "With `Content-Encoding: bslz4` the body is a chunk of HDF5's bitshuffle-LZ4 filter. "
        "With commas between up to 64 indexes, it holds those frames end to end, and the answer has `digests`",
        FrameSaved,
        f"{_GONE} conflict cancelled finished method_not_allowed",
        body=bytes,
        headers="Content-Encoding Slicefarm-Angles Slicefarm-Sizes Slicefarm-Digests",
        creates=True,
        at=("stores",),
    ),
    Operation("get_frame", f"GET {_FRAME}", "A frame's pixels", bytes, f"{_GONE} not_saved", redirects=True),
    Operation("get_status", f"GET {_S}", "The scan's status. `wait` is for its end", ScanStatus, _GONE, query="wait"),
    Operation(
        "get_slice",
        f"GET {_S}/slices/{{row}}",
        "The final slice, as a .npy file of float32",
        bytes,
        f"{_GONE} not_final",
        query="wait size",
        redirects=True,
    ),
    Operation(
        "get_packed",
        f"GET {_S}/packed/{{content}}/{{numbers}}",
        "The first of these and some of the others, as they are stored. The header Slicefarm-Blobs names them",
        bytes,
        f"{_GONE} not_final not_saved",
        query="wait",
        headers="Slicefarm-Base Slicefarm-Blobs Slicefarm-Draws",
        redirects=True,
    ),
    Operation(
        "get_preview",
        f"GET {_S}/previews/{{row}}",
        "The slice so far, as a .npy file, with the headers Slicefarm-Partial, -Projections, -Columns and -Assumed",
        bytes,
        f"{_GONE} no_preview",
        query="size packed",
        headers="Slicefarm-Draws",
        redirects=True,
    ),
    Operation(
        "get_overview",
        f"GET {_S}/overview",
        "A small copy of the volume so far, as links to its rows",
        Overview,
        f"{_GONE} no_preview",
        query="size",
    ),
    Operation(
        "follow_link",
        "GET /links/{link}/{signature}",
        "Where a request for a picture is redirected. It needs no token",
        bytes,
        headers="Slicefarm-Blobs",
        redirects=True,
        at=("stores",),
    ),
    Operation(
        "get_publications", f"GET {_S}/publications", "Final slices, each once", Publications, _GONE, query="after"
    ),
    Operation(
        "get_layers", f"GET {_S}/layers", "Early parts of slices, never final", PartLinks, _GONE, query="after row"
    ),
    Operation(
        "get_region",
        f"GET {_S}/region",
        "A part of the volume, as a .npy file of (z, y, x)",
        bytes,
        f"{_GONE} not_final",
        query="z y x bin bits grey_range tally",
        redirects=True,
    ),
    Operation("get_zarr", f"GET {_S}/zarr/{{key}}", _ZARR, bytes, f"{_GONE} not_final", redirects=True),
    Operation(
        "make_link", f"POST {_S}/links", "A URL of the volume as OME-Zarr", Links, _GONE, LinkRequest, creates=True
    ),
    Operation(
        "open_link",
        "GET /volumes/{link}/{signature}/volume.zarr/{key}",
        f"{_ZARR}. It needs no token",
        bytes,
        f"{_GONE} not_final",
        redirects=True,
    ),
    Operation(
        "follow_look",
        "GET /looks/{link}/{signature}",
        "Where a request for a region or a chunk is redirected. It needs no token",
        bytes,
        f"{_GONE} not_final",
        at=("stores",),
    ),
    Operation("get_recipe", f"GET {_S}/recipe", "What the slices were made from", Recipe, _GONE),
    Operation("get_report", f"GET {_S}/report", "What the frames themselves show, so far", Report, _GONE),
    Operation(
        "rerun",
        f"PUT {_S}/reruns/{{rerun}}",
        "Reconstructs the scan's frames again, as a new scan",
        ScanStatus,
        f"{_GONE} conflict frames_missing offset_axis overloaded",
        body=Rerun,
        creates=True,
    ),
    Operation(
        "finish",
        f"POST {_S}/finish",
        "Says how many projections a series has",
        ScanStatus,
        f"{_GONE} conflict cancelled",
        Finish,
    ),
    Operation(
        "hand_over",
        f"POST {_S}/handover",
        "Passes the scan to a sender that has all its frames too",
        ScanStatus,
        f"{_GONE} conflict",
        Handover,
    ),
    Operation("cancel", f"POST {_S}/cancel", "Stops the work and keeps the data", ScanStatus, _GONE),
    Operation(
        "archive", f"POST {_S}/archive", "Has an ended scan archived", ScanStatus, f"{_GONE} not_ended no_archive"
    ),
    Operation("keep", f"PUT {_S}/keep", "Exempts it from expiry", ScanStatus, _GONE),
    Operation("stop_keeping", f"DELETE {_S}/keep", "Lets it expire again", ScanStatus, _GONE),
    Operation("get_usage", "GET /v1/usage", "Each group's scans, bytes and computing", UsageByGroup, query="since"),
    Operation("get_expiring", "GET /v1/expiring", "What expiry would delete now", Expiring, query="after_s"),
    Operation("delete", f"DELETE {_S}", "Removes the data. The name cannot be used again", Deleted, f"{_GONE} in_use"),
    Operation("get_cluster", "GET /v1/cluster", "For the operator: the leader, workers and stores", ClusterStatus),
    Operation("get_health", "GET /v1/cluster/health", "For the operator: whether all is well", Health),
    Operation(
        "retire", "POST /v1/cluster/retire", "For the operator: forgets workers", ClusterStatus, "conflict", Retirement
    ),
    Operation("rebuild", "POST /v1/cluster/rebuild", "For the operator: teaches a new ledger the scans", Rebuilt),
    Operation("get_members", "GET /v1/cluster/members", "For the operator: the nodes and their addresses", Members),
    Operation(
        "join", "POST /v1/cluster/members", "For the operator: adds or moves nodes", Members, "conflict not_now", Nodes
    ),
    Operation(
        "leave",
        "DELETE /v1/cluster/members/{node}",
        "For the operator: removes a coordinator, or a store that is drained",
        Members,
        "unknown_node conflict not_now not_drained",
    ),
    Operation("get_versions", "GET /v1/cluster/versions", "For the operator: the release of each node", Versions),
    Operation("finalize", "POST /v1/cluster/finalize", "For the operator: finalises an upgrade", Versions, "conflict"),
    Operation(
        "begin_archive",
        "PUT /v1/cluster/archive",
        "For the operator: begins a new archive",
        ClusterStatus,
        "no_archive conflict",
        query="redundant",
    ),
    Operation(
        "confirm_deletions",
        "POST /v1/cluster/confirm-deletions",
        "For the operator: erases the deleted scans that were kept in doubt",
        ClusterStatus,
    ),
    Operation("drain", f"PUT {_DRAINING}", "For the operator: drains a node", ClusterStatus, "unknown_node conflict"),
    Operation("undrain", f"DELETE {_DRAINING}", "For the operator: puts it back in use", ClusterStatus, "unknown_node"),
    Operation(
        "issue_token",
        f"PUT {_TOKEN}",
        "For the operator: a token for this group",
        IssuedToken,
        "conflict revoked",
        body=TokenRequest,
        creates=True,
    ),
    Operation(
        "revoke_token", f"DELETE {_TOKEN}", "For the operator: ends a token everywhere", TokenRecord, "unknown_token"
    ),
    Operation("list_tokens", "GET /v1/tokens", "For the operator: all tokens' records", TokenList),
    Operation("list_group_tokens", "GET /v1/tokens/{group}", "For the operator: those of one group", TokenList),
    Operation("whoami", "GET /v1/whoami", "The token's group", Identity),
    Operation("metrics", "GET /metrics", "For the operator: Prometheus text", str, at=("coordinators", "stores")),
    Operation("describe", "GET /v1/openapi.json", "This description", dict[str, Any]),
]
_OF_VOLUMES = ("status", "recipe", "slice", "packed", "preview", "overview", "publications", "layers", "region", "link")
OPERATIONS += [
    replace(
        each,
        name=each.name.replace("_", "_volume_", 1),
        request=each.request.replace(_S, _S + "/volumes/{volume}"),
        summary=f"Of one volume of a series: {each.summary[0].lower()}{each.summary[1:]}",
        errors=each.errors if "not_final" in each.errors else f"{each.errors} not_final",
    )
    for each in OPERATIONS
    if each.name.partition("_")[2] in _OF_VOLUMES and _S in each.request
]
