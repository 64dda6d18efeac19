"""A status as headers and lists hold it. Those are read by the thousand, and notes and bad frames can fill 500 kB."""

import itertools
import zlib

import msgspec
from msgspec.structs import replace

from slicefarm.model.api import ScanStatus
from slicefarm.model.report import Finding
from slicefarm.model.scan import FrameKind

_MOST_BYTES, _SHORTENED_BYTES = 16_000, 6000
"""Of the warnings and findings: those that stay whole, and the texts of those that do not."""
_MOST_RUNS = 20
_MARK = "... (shortened)"


def is_long(status: ScanStatus) -> bool:
    return len(msgspec.msgpack.encode((status.warnings, status.findings))) > _MOST_BYTES


def is_shortened(status: ScanStatus) -> bool:
    return any(text.endswith(_MARK) for text in _texts(status))


def shortened(status: ScanStatus) -> ScanStatus:
    """Every warning and finding stays. The longest are cut, and say so."""
    if not is_long(status):
        return status
    most_bytes = _fair_share([len(text.encode()) for text in _texts(status)])

    def cut(text: str, anyway: bool = False) -> str:
        encoded = text.encode()
        return encoded[:most_bytes].decode(errors="ignore") + _MARK if anyway or len(encoded) > most_bytes else text

    findings = [
        Finding(each.code, cut(each.detail, len(each.projections) > _MOST_RUNS), each.projections[:_MOST_RUNS])
        for each in status.findings
    ]
    return replace(status, warnings=list(map(cut, status.warnings)), findings=findings)


def pack_gaps(missing: dict[FrameKind, list[int]]) -> bytes:
    """Runs take next to nothing, and scattered frames about a bit for each frame of the scan."""
    steps = {kind: [b - a for a, b in itertools.pairwise([0, *indexes])] for kind, indexes in missing.items()}
    return zlib.compress(msgspec.msgpack.encode(steps))


def unpack_gaps(packed: bytes) -> dict[FrameKind, list[int]]:
    steps = msgspec.msgpack.decode(zlib.decompress(packed), type=dict[FrameKind, list[int]])
    return {kind: list(itertools.accumulate(some)) for kind, some in steps.items()}


def _texts(status: ScanStatus) -> list[str]:
    return [*status.warnings, *(finding.detail for finding in status.findings)]


def _fair_share(sizes: list[int]) -> int:
    """The most that each may keep, so that all fit."""
    left = _SHORTENED_BYTES
    for place, size in enumerate(sorted(sizes)):
        if size > (share := left // (len(sizes) - place)):
            return share
        left -= size
    return _SHORTENED_BYTES
