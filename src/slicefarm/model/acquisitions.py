"""An *acquisition* is one taking of a scan's frames. No scan gets frames of two.

A sender names its own at the start of a frame's path, so the ingest URLs can carry it for a sender that knows nothing
of it. The ledger notes the name in the transaction that records the first such frame, and that *binds* the scan.
The scan can be handed over once, to a sender that has all its frames too. That one's name is then the *successor* of
the first, and the two count as one acquisition for all that was saved before.
"""

import base64
import re
from collections.abc import Iterable
from typing import Annotated

import msgspec
from msgspec.structs import asdict

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.records import digest_of
from slicefarm.model.scan import ScanSettings

MOST_CHARACTERS = 200
Name = Annotated[str, msgspec.Meta(min_length=1, max_length=MOST_CHARACTERS)]
PREFIX = re.compile(r"/acquisitions/([-\w]+)(?=/)")
"""It has the name in Base64, since clients and proxies rewrite slashes and dots, even quoted ones."""
QUERY = b"\xff"
"""In the ledger, this and any bytes may follow the name until it is next claimed. No text has this byte."""
_SUCCESSOR = re.compile("[0-9a-f]{32}>")


class Opening(ScanSettings, frozen=True, kw_only=True):
    """The body of `PUT /v1/scans/{group}/{name}`."""

    acquisition: Name | None = None
    """Senders that share or resume a scan give the same one. Without it, the ingest URLs are those of a fresh one."""

    @property
    def settings(self) -> ScanSettings:
        return ScanSettings(**{field: value for field, value in asdict(self).items() if field != "acquisition"})


class Handover(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The body of `POST S/handover`."""

    bound: Name
    """The acquisition that the scan has."""
    acquisition: Annotated[str, msgspec.Meta(min_length=1, max_length=MOST_CHARACTERS - 33)]
    """The new sender's. The answer has the name that it must use from then on, which ends in this."""
    saved_frames: int
    """How many of the scan's frames it has found to be its own. That must be all."""


def bound_name(value: bytes) -> str | None:
    """From the ledger's value."""
    return value.partition(QUERY)[0].decode() or None


def successor(bound: str, own: str) -> str:
    return f"{digest_of(bound.encode())}>{own}"


def is_successor(name: str) -> bool:
    return bool(_SUCCESSOR.match(name))


def succeeds(name: str, earlier: str) -> bool:
    return name.startswith(successor(earlier, ""))


def latest(names: Iterable[str | None]) -> set[str]:
    """Those that have no successor among the others."""
    given = {name for name in names if name}
    return {name for name in given if not any(succeeds(other, name) for other in given)}


def later(known: str | None, heard: str | None) -> str | None:
    """What is heard counts only where nothing is known, or as its successor."""
    return heard if heard and (not known or succeeds(heard, known)) else known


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
