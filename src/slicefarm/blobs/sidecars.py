"""Packing and reading the blobs of `model/sidecars.py`. They have the form of a manifest with one value."""

from collections.abc import Mapping
from typing import TypeVar

import msgspec

from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.blobs.manifests import ManifestReader, pack_manifest
from slicefarm.model.records import Record, blob_slot, digest_of
from slicefarm.model.sidecars import Declaration, SidecarKind

T = TypeVar("T")

_KEY = "sidecar"


def pack_declaration(declaration: Declaration, replacing: str | None = None) -> BlobBatch:
    number = max(declaration.least_number, _number_of(replacing) + 1 if replacing else 0)
    return pack_manifest({_KEY: msgspec.msgpack.encode(declaration)}, f"declaration/{number}")[1]


def latest_declaration(holders: Mapping[str, list[str]]) -> str | None:
    """Among these blobs. In a tie, it is the one that an audit keeps."""
    return max(holders, key=lambda blob: (_number_of(blob), len(holders[blob]), blob), default=None)


def _number_of(blob: str) -> int:
    return int(blob.split(".")[1])


def pack_records(kind: SidecarKind, records: Mapping[str, Record]) -> BlobBatch:
    return pack_sidecar(kind, {slot: Record(it.digest, (), angle_deg=it.angle_deg) for slot, it in records.items()})


def pack_sidecar(kind: SidecarKind, content: object) -> BlobBatch:
    """Each gets a slot of its own, since an audit keeps only one blob of a slot."""
    value = msgspec.msgpack.encode(content)
    return pack_manifest({_KEY: value}, f"{kind}/{int(digest_of(value)[:15], 16)}")[1]


async def read_sidecar(stores: Stores, scan_id: str, blob: str, holders: list[str], kind: type[T]) -> T:
    record = Record(blob.rpartition(".")[2], tuple(holders))
    values = await ManifestReader(stores).read(scan_id, record, holders, blob_slot(blob))
    return msgspec.msgpack.decode(values[_KEY], type=kind)
