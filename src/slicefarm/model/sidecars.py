"""Small blobs that lie beside the frames of a scan until it has a manifest. They say what a frame's name does not.

declaration.N   the scan's `Declaration`. The one with the highest number holds
angles.N        the records of frames with measured angles, which are saved with those frames
winners.N       the records of frames that have met a rival, or whose receipts may go, or that may have no angle
offers.N        frames of an acquisition that their store did not yet know to be the scan's: see `Offer`
listed.N        publications that readers have been told of
archiving.N     says that the scan is to be archived. It alone stays beside a manifest

So a ledger that is lost can be given every frame that was acknowledged. No record in the ledger names a sidecar.
"""

from typing import Literal, get_args

import msgspec
import xxhash

from slicefarm.model.acquisitions import is_successor
from slicefarm.model.recipe import CenterSearch, Origin
from slicefarm.model.records import Header, Record
from slicefarm.model.report import RowCheck
from slicefarm.model.scan import FrameKind, ScanSettings

SidecarKind = Literal["declaration", "angles", "winners", "offers", "listed", "archiving"]
SIDECAR_KINDS: tuple[SidecarKind, ...] = get_args(SidecarKind)
RECEIPT_BYTES, LEAST_KEPT_RECEIPTS = 8, 1 << 19
SOME_ARE_DROPPED = b"dropped"
"""A store finds this among its receipts if it may no longer have them all."""


class Declaration(msgspec.Struct, frozen=True):
    name: str
    header: Header
    settings: ScanSettings
    search: CenterSearch | None = None
    end: int | None = None
    """The projections of a series that has been finished."""
    checks: list[RowCheck] = []
    """Of a series' volume 0, once that would not be computed again."""
    is_mixed: bool = False
    """As in its header."""
    acquisition: str | None = None
    """Only the leader adds it, since a store writes its declaration before the scan is bound."""
    origin: Origin | None = None
    """Of a re-run. Releases up to 0.11.0 leave it out."""

    @classmethod
    def of(cls, name: str, header: Header, settings: ScanSettings) -> "Declaration":
        """Without what changes while the scan runs, so that all stores write the same blob."""
        fields = "accepted_at", "is_series", "recipe_format", "rerun_of", "flats_from", "segment_volumes", "binds"
        lasting = {field: getattr(header, field) for field in fields}
        return cls(name, Header(header.id, "stalled", 0, header.engine, **lasting), settings)

    @property
    def gist(self) -> tuple[object, ...]:
        """What can differ between those of one scan."""
        return (
            self.name,
            self.search and self.search.center,
            self.end,
            bool(self.checks),
            self.is_mixed,
            self.acquisition,
        )

    @property
    def least_number(self) -> int:
        """It counts all that is ever added to a declaration, so a later one wins even if its writer read no other."""
        is_renamed, was_handed_over = self.name.endswith(self.header.id), is_successor(self.acquisition or "")
        facts = self.search, self.end is not None, self.checks, is_renamed, self.is_mixed, self.acquisition
        return sum(map(bool, facts)) + was_handed_over


class Offer(msgspec.Struct, frozen=True):
    """It is saved before its frames, so that a rebuild can leave them out if another acquisition has bound the scan."""

    acquisition: str
    frames: dict[str, Record]
    saved: dict[FrameKind, list[tuple[int, int]]] = {}
    """Only from a leader that is about to hand the scan over: where the runs of its saved frames start and stop."""


class ListedVolume(msgspec.Struct, frozen=True):
    number: int
    """0 for a scan that is no series."""
    inputs: str
    after: int
    """So many of its publications came before these."""
    records: dict[int, Record]
    """By row, in the order of publication."""
    checks: list[RowCheck]


class Listed(msgspec.Struct, frozen=True):
    engine: str
    search: CenterSearch | None
    volumes: list[ListedVolume]


def takes_frames(header: Header) -> bool:
    return not (header.ended or header.rerun_of)


def is_sidecar(blob_or_slot: str) -> bool:
    return blob_or_slot.startswith(SIDECAR_KINDS)


def receipt_of(folder: str, slot: str, digest: str, angle_deg: float | None) -> bytes:
    """What a store keeps of each frame that it has seen recorded, for rivals that it does not know of."""
    return xxhash.xxh3_64_digest(f"{folder} {slot} {digest} {angle_deg}".encode())


def binding_receipt(scan_id: str, acquisition: str) -> bytes:
    """A store saves it once an `Offer` has shown it the scan's acquisition."""
    return receipt_of(scan_id, "acquisition", acquisition, None)
