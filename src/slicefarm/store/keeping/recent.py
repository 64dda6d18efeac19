"""The frames that a store took last. They stay in the memory that they arrived in, and bands are sent from there."""

import time
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

from slicefarm.blobs.format import Bytes
from slicefarm.blobs.protocol import BandRequest
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.net.memory_limit import allowed_bytes, total_bytes
from slicefarm.store import _native

_MOST_BYTES, _MEMORY_SHARE = 1 << 30, 1 / 16
_BYTES_AN_ENTRY = 512
_RECENT_S = 5.0
"""Nothing checks this memory here, so a copy that it damages must not hide the disk's for long."""


class _Batch(NamedTuple):
    until_s: float
    scan_id: str
    frames: dict[str, memoryview]
    size_bytes: int


class RecentFrames:
    """Each was packed here, or checked when it came. It is for the event loop."""

    def __init__(self, size_bytes: int = 0) -> None:
        self._free_bytes = size_bytes or int(min(_MOST_BYTES, _MEMORY_SHARE * min(total_bytes(), allowed_bytes())))
        self._batches = deque[_Batch]()
        self._scans: dict[str, dict[str, memoryview]] = {}

    def keep(self, scan_id: str, blobs: Mapping[str, Bytes]) -> None:
        """Nothing may change them any more."""
        if frames := {name: memoryview(blob) for name, blob in blobs.items() if name.startswith(FRAME_KINDS)}:
            buffers = {id(view.obj): view.obj for view in frames.values()}  # A view keeps all of its buffer.
            size_bytes = sum([memoryview(each).nbytes for each in buffers.values()]) + _BYTES_AN_ENTRY * len(frames)
            self._batches.append(_Batch(time.monotonic() + _RECENT_S, scan_id, frames, size_bytes))
            self._scans.setdefault(scan_id, {}).update(frames)
            self._free_bytes -= size_bytes
            self.expire()

    def gather(self, asked: BandRequest) -> tuple[list[Bytes], int]:
        """The pieces of the answer that `join_bands` would make, and how many bands it lacks."""
        self.expire()
        return _native.gather(self._scans.get(asked.scan_id, {}), asked.blobs, asked.first_row, asked.row_count)

    def expire(self) -> None:
        now_s = time.monotonic()
        while self._batches and (self._free_bytes < 0 or self._batches[0].until_s < now_s):
            _, scan_id, frames, size_bytes = self._batches.popleft()
            self._free_bytes += size_bytes
            kept = self._scans.get(scan_id, {})
            for name, view in frames.items():
                if kept.get(name) is view:  # Otherwise it has come again.
                    del kept[name]
            if not kept:
                self._scans.pop(scan_id, None)
