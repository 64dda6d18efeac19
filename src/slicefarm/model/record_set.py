"""How a scan's records are keyed and encoded in the ledger. No other module knows that.

data/ID/records/KIND/INDEX    one `Record`, whose digest is written once
"""

import re
import zlib
from collections.abc import Container, Iterable, Mapping

import msgspec

from slicefarm.model.flaws import FlawTally
from slicefarm.model.records import Record, ScanKeys
from slicefarm.model.scan import FRAME_KINDS

_FRAME_KEY = re.compile(r"data/([0-9a-f]+)/records/(?:projections|flats|darks)/[0-9]+")
_decode_record = msgspec.msgpack.Decoder(Record).decode


class RecordSet:
    def __init__(self, scan_id: str) -> None:
        keys = ScanKeys(scan_id)
        self.prefix, self._manifest = keys.everything + "records/", keys.manifest

    @property
    def parts(self) -> list[str]:
        """Prefixes that cover it. Each is best paged by itself, since their values differ in size."""
        return [f"{self.prefix}{kind}/" for kind in (*FRAME_KINDS, "slices")]

    def keys_of(self, slots: Iterable[str]) -> list[str]:
        return [self.prefix + slot for slot in slots]

    def values_of(self, records: Mapping[str, Record]) -> dict[str, bytes]:
        return {self.prefix + slot: msgspec.msgpack.encode(record) for slot, record in records.items()}

    def records_in(self, values: Mapping[str, bytes], only: Container[str] | None = None) -> dict[str, Record]:
        """The records among ledger values, by slot, whether or not they were compacted. `only` saves decoding.

        Up to release 0.7.0 each slice named all its left-out frames. Decoded at once, those could fill the memory.
        """
        encoded: dict[str, bytes | msgspec.Raw] = {
            slot: value
            for key, value in values.items()
            if (slot := key.removeprefix(self.prefix)) != key and (only is None or slot in only)
        }
        if self._manifest in values:
            encoded |= msgspec.msgpack.decode(zlib.decompress(values[self._manifest]), type=dict[str, msgspec.Raw])
        tally = FlawTally()
        return {slot: _decode_record(value).counted_in(tally) for slot, value in encoded.items()}


def scan_with_frames_at(key: str) -> str | None:
    """Its id, if stores record frames under this key."""
    return found[1] if (found := _FRAME_KEY.fullmatch(key)) else None


def encode_manifest(records: Mapping[str, Record]) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(records, order="deterministic"), 1)
