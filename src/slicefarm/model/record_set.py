"""How a scan's records are keyed and encoded in the ledger. No other module knows that.

Under data/ID/records/ are:

blocks/KIND/NUMBER    a `Block` with the records of 64 consecutive frames, by index. Stores add to it
runs/ROW              a `Block` with the records of slices that were published together, by row. It is written once,
                      and named after any one of them
KIND/INDEX            one record, which overrides any other of its slot. A leader writes it when copies have moved.
                      Up to format 4, every record had such a key
"""

import re
import zlib
from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Mapping

import msgspec

from slicefarm.model.blocks import Block, Entries
from slicefarm.model.clocks import Moment
from slicefarm.model.flaws import FlawTally
from slicefarm.model.records import Record, ScanKeys
from slicefarm.model.scan import FRAME_KINDS, FrameKind
from slicefarm.model.segments import is_inner

BLOCK_FRAMES = 64
_BLOCK_KEY = re.compile(r"data/([0-9a-f]+)/records/blocks/(?:projections|flats|darks)/([0-9a-f]{8})")
_encode = msgspec.msgpack.Encoder().encode
_decode_record = msgspec.msgpack.Decoder(Record).decode


class RecordSet:
    def __init__(self, scan_id: str) -> None:
        keys, self._is_one_volume = ScanKeys(scan_id), not is_inner(scan_id)
        self.prefix, self._manifest = keys.everything + "records/", keys.manifest
        self.blocks, self._runs = self.prefix + "blocks/", self.prefix + "runs/"
        self.lone_frames = [f"{self.prefix}{kind}/" for kind in FRAME_KINDS]

    @property
    def parts(self) -> list[str]:
        """Prefixes that cover it. Each is best paged by itself, since their values differ in size."""
        return [self.blocks, self._runs, *self.lone_frames, self.prefix + "slices/"]

    def run_key(self, row: int) -> str:
        return f"{self._runs}{row}"

    def values_of(self, records: Mapping[str, Record]) -> dict[str, bytes]:
        return {self.prefix + slot: msgspec.msgpack.encode(record) for slot, record in records.items()}

    def keys_of_frames(self, slots: Collection[str]) -> list[str]:
        """All that may have their records."""
        return [*self.entries_of(dict.fromkeys(slots, Record("", ()))), *(self.prefix + slot for slot in slots)]

    def entries_of(self, frames: Mapping[str, Record]) -> dict[str, Entries]:
        """By the keys of their blocks."""
        blocks = defaultdict[tuple[str, int], Entries](dict)
        for slot, record in frames.items():
            kind, _, text = slot.partition("/")
            index = int(text)
            blocks[kind, index // BLOCK_FRAMES][index] = _encode(record)
        return {self._block(*place): entries for place, entries in blocks.items()}

    def frames_in(self, blocks: Mapping[str, Entries]) -> dict[str, Record]:
        """Undoes `entries_of`. Other scans' blocks are left out."""
        own = (self._by_slot(key, entries) for key, entries in blocks.items() if key.startswith(self.blocks))
        return {slot: _decode_record(value) for block in own for slot, value in block.items()}

    def where_to_look(self, lacking: Mapping[FrameKind, bytes], first: int = 0) -> tuple[list[str], str, str]:
        """For the frames whose bytes here are 1: some keys, and a prefix to read from a start on.

        So the blocks that are whole are not read again, and nor are those that no frame has reached yet.
        The projections' bytes begin with the `first`, which begins a block.
        """
        newest = max(0, lacking.get("projections", b"").rfind(0)) // BLOCK_FRAMES
        keys = [
            self._block(kind, (start + first * (kind == "projections")) // BLOCK_FRAMES)
            for kind, mask in lacking.items()
            for start in range(0, newest * BLOCK_FRAMES if kind == "projections" else len(mask), BLOCK_FRAMES)
            if mask.find(1, start, start + BLOCK_FRAMES) >= 0
        ]
        return keys, self.blocks + "projections/", self._block("projections", first // BLOCK_FRAMES + newest)

    def records_in(self, values: Mapping[str, bytes], only: Container[str] | None = None) -> dict[str, Record]:
        """The records among ledger values, by slot, whether or not they were compacted. `only` saves decoding.

        Up to release 0.7.0 each slice named all its left-out frames. Decoded at once, those could fill the memory.
        """
        encoded, overriding = dict[str, bytes | msgspec.Raw](), dict[str, bytes]()
        for key, value in values.items():
            if key.startswith(self.blocks):
                encoded |= self._by_slot(key, Block.decode(value).entries)
            elif key.startswith(self._runs):
                encoded |= {f"slices/{row}": entry for row, entry in Block.decode(value).entries.items()}
            elif key.startswith(self.prefix):
                overriding[key.removeprefix(self.prefix)] = value
        encoded |= overriding
        if self._manifest in values:
            encoded |= msgspec.msgpack.decode(zlib.decompress(values[self._manifest]), type=dict[str, msgspec.Raw])
        tally = FlawTally()
        return {
            slot: _decode_record(value).counted_in(tally) if self._is_one_volume else _decode_record(value)
            for slot, value in encoded.items()
            if only is None or slot in only
        }

    def added_at(self, values: Mapping[str, bytes]) -> list[Moment]:
        """When each block among these values last got a frame."""
        return [Block.decode(value).added_at for key, value in values.items() if key.startswith(self.blocks)]

    def _block(self, kind: str, number: int) -> str:
        return f"{self.blocks}{kind}/{number:08x}"

    def _by_slot(self, key: str, entries: Entries) -> dict[str, bytes]:
        kind = key.removeprefix(self.blocks).partition("/")[0]
        return {f"{kind}/{index}": value for index, value in entries.items()}


def scan_with_frames_at(key: str, indexes: Iterable[int]) -> str | None:
    """Its id, if this is the key of the block of these frames."""
    if not (found := _BLOCK_KEY.fullmatch(key)):
        return None
    return found[1] if {index // BLOCK_FRAMES for index in indexes} == {int(found[2], 16)} else None


def encode_manifest(records: Mapping[str, Record]) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(records, order="deterministic"), 1)
