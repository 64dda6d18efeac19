"""An *acquisition* is one taking of a scan's frames. No scan gets frames of two.

A sender names its own at the start of a frame's path, so the ingest URLs can carry it for a sender that knows nothing
of it. The ledger notes the name in the transaction that records the first such frame, and that *binds* the scan.
"""

import base64
import re
from typing import Annotated

import msgspec
from msgspec.structs import asdict

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.scan import ScanSettings

MOST_CHARACTERS = 200
Name = Annotated[str, msgspec.Meta(min_length=1, max_length=MOST_CHARACTERS)]
PREFIX = re.compile(r"/acquisitions/([-\w]+)(?=/)")
"""It has the name in Base64, since clients and proxies rewrite slashes and dots, even quoted ones."""


class Opening(ScanSettings, frozen=True, kw_only=True):
    """The body of `PUT /v1/scans/{group}/{name}`."""

    acquisition: Name | None = None
    """Senders that share or resume a scan give the same one. Without it, the ingest URLs are those of a fresh one."""

    @property
    def settings(self) -> ScanSettings:
        return ScanSettings(**{field: value for field, value in asdict(self).items() if field != "acquisition"})


def prefix_of(acquisition: str) -> str:
    try:
        name = msgspec.convert(acquisition, Name).encode()
    except ValueError as error:
        raise invalid(f"An acquisition is a text of 1 to {MOST_CHARACTERS} characters: {error}.") from error
    return f"/acquisitions/{base64.urlsafe_b64encode(name).rstrip(b'=').decode()}"


def name_in(encoded: str) -> str:
    """From the group of `PREFIX`."""
    try:
        name: str = msgspec.convert(base64.urlsafe_b64decode(encoded + "==").decode(), Name)
    except ValueError as error:
        raise invalid("The URL names no acquisition. Use the ingest URLs as they were given.") from error
    return name


def bound_to_another(scan: str, bound: str) -> Problem:
    detail = f"Scan {scan!r} holds the acquisition {bound!r}, and this frame is of another."
    return Problem(409, "conflict", f"{detail} Name that one to share or resume it. Give a retake a scan of its own.")
