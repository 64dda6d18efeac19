"""A scan's metadata: a JSON object, such as the sample's name and the proposal, that is only recorded."""

import math
from typing import Any

import msgspec
from msgspec import UNSET, UnsetType

from slicefarm.model.errors import invalid

ScanMetadata = dict[str, Any]

MAX_METADATA_BYTES = 8192
"""As compact JSON. The ledger keeps it for as long as the scan, and every list of scans carries it."""
MAX_METADATA_DEPTH = 8
FIRST_ROW = "first_detector_row"
"""The key that the exported frames of a re-run of some rows get."""


def checked(metadata: ScanMetadata | UnsetType) -> ScanMetadata | UnsetType:
    """As JSON gives it back, so that a repeated request is equal. An empty one counts as none."""
    if metadata is UNSET or metadata == {}:
        return UNSET
    if not isinstance(metadata, dict):
        raise invalid('metadata must be an object, such as {"sample": "rock"}.')
    _require_plain(metadata, "metadata", 0)
    try:
        json = msgspec.json.encode(metadata)
    except UnicodeError:
        raise invalid("metadata has text that is not valid UTF-8.") from None
    if len(json) > MAX_METADATA_BYTES:
        raise invalid(f"metadata takes {len(json):,} bytes as JSON, but may take at most {MAX_METADATA_BYTES:,}.")
    return msgspec.json.decode(json, type=ScanMetadata)


def joined(*layers: ScanMetadata | UnsetType) -> ScanMetadata | UnsetType:
    """Later keys replace earlier ones."""
    return {key: value for layer in layers for key, value in (layer or {}).items()} or UNSET


def _require_plain(value: object, where: str, depth: int) -> None:
    """Both JSON and MessagePack must hold it exactly."""
    if isinstance(value, dict | list | tuple):
        if depth >= MAX_METADATA_DEPTH:
            raise invalid(f"metadata may be nested at most {MAX_METADATA_DEPTH} deep.")
        if isinstance(value, dict) and any(type(key) is not str for key in value):
            raise invalid(f"{where[:200]} has a key that is not text.")
        for key, inner in value.items() if isinstance(value, dict) else enumerate(value):
            _require_plain(inner, f"{where[:200]}[{key!r}]", depth + 1)
    elif not (
        value is None
        or type(value) in (str, bool)
        or (type(value) is int and abs(value) < 2**63)
        or (type(value) is float and math.isfinite(value))
    ):
        raise invalid(f"{where[:200]} must be text, true, false, null, or a plain finite number of at most 64 bits.")
