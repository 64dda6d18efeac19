"""The frames of one scan that the ledger says are saved."""

import zlib
from typing import Self

import msgspec

from slicefarm.blobs.bands import row_shape
from slicefarm.blobs.format import RowShape
from slicefarm.ledger.client import Ledger
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import Record, blob_name, inputs_digest
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings, slot

_KEYS_A_LOOK = 64
Span = tuple[FrameKind, range]


class Chunk(msgspec.Struct, frozen=True):
    """Not a dataclass, which Dask would take apart and build again in a task of its own."""

    kind: FrameKind
    shape: RowShape
    holders: dict[str, tuple[str, ...]]
    """By blob name, in the order of the frames."""


class SavedFrames(msgspec.Struct):
    settings: ScanSettings
    records: dict[str, Record] = {}

    @property
    def complete(self) -> bool:
        return len(self.records) == self.settings.frames

    @property
    def inputs(self) -> str:
        return inputs_digest(self.records[place] for place in self.settings.frame_slots())

    async def look(self, ledger: Ledger, scan_id: str) -> None:
        """Asks for the first few missing frames of each kind, and again for as long as many of them turn up."""
        keys, found = RecordSet(scan_id), _KEYS_A_LOOK
        while found >= _KEYS_A_LOOK / 2 and not self.complete:
            wanted = keys.keys_of_frames(
                [place for kind in FRAME_KINDS for place in self._missing(kind)[:_KEYS_A_LOOK]]
            )
            records = keys.records_in((await ledger.transact(read=wanted)).values)
            found = len(records.keys() - self.records.keys())
            self.records |= records

    def spans(self, most: int) -> list[Span]:
        """All the scan's frames in the engine's order, cut into chunks."""
        indexes = {kind: range(self.settings.count(kind)) for kind in FRAME_KINDS}
        return [(kind, whole[start : start + most]) for kind, whole in indexes.items() for start in whole[::most]]

    def has(self, span: Span) -> bool:
        return all(slot(span[0], index) in self.records for index in span[1])

    def chunk(self, span: Span) -> Chunk:
        records = {(place := slot(span[0], index)): self.records[place] for index in span[1]}
        return Chunk(
            span[0],
            row_shape(self.settings),
            {blob_name(place, record.digest): record.holders for place, record in records.items()},
        )

    def packed(self) -> bytes:
        """Small enough to travel with every task. A broadcast would wait for a paused worker."""
        return zlib.compress(msgspec.msgpack.encode(self), 1)

    @classmethod
    def unpacked(cls, packed: bytes) -> Self:
        return msgspec.msgpack.decode(zlib.decompress(packed), type=cls)

    def _missing(self, kind: FrameKind) -> list[str]:
        return [place for i in range(self.settings.count(kind)) if (place := slot(kind, i)) not in self.records]
