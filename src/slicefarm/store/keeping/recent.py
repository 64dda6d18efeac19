"""The frames that a store took last. They stay in the memory that they arrived in, and bands are sent from there."""

import time
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

from slicefarm.blobs.format import HUGE_BYTES, Bytes
from slicefarm.blobs.protocol import BandRequest
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.net.memory_limit import allowed_bytes, total_bytes
from slicefarm.store import _native

_MOST_BYTES, _MEMORY_SHARE = 1 << 30, 1 / 16
_BYTES_AN_ENTRY = 512
_RECENT_S = 5.0
"""Nothing checks this memory here, so a copy that it damages must not hide the disk's for long."""
_SURE_S, _SURE_BYTES, _FORGET_S = 0.75, 96 << 20, 60.0
"""Beyond those two, frames stay for half as long again as workers have lately needed. Fresh memory is dear."""


class _Batch(NamedTuple):
    since_s: float
    scan_id: str
    frames: dict[str, memoryview]
    size_bytes: int


class RecentFrames:
    """Each was packed here, or checked when it came. It is for the event loop."""

    def __init__(self, size_bytes: int = 0) -> None:
        self._most_bytes = size_bytes or int(min(_MOST_BYTES, _MEMORY_SHARE * min(total_bytes(), allowed_bytes())))
        self._batches = deque[_Batch]()
        self._scans: dict[str, dict[str, memoryview]] = {}
        self._since_s: dict[int, float] = {}
        """By the id of each frame's view."""
        self._held_bytes, self._needed_s, self._needed_at_s = 0, _SURE_S, 0.0

    def keep(self, scan_id: str, blobs: Mapping[str, Bytes]) -> bool:
        """Nothing may change them any more. Returns whether it has kept any."""
        if frames := {name: memoryview(blob) for name, blob in blobs.items() if name.startswith(FRAME_KINDS)}:
            buffers = {id(view.obj): view.obj for view in frames.values()}  # A view keeps all of its buffer.
            size_bytes = sum([memoryview(each).nbytes for each in buffers.values()]) + _BYTES_AN_ENTRY * len(frames)
            if size_bytes > max(HUGE_BYTES, self._most_bytes / 4):  # It would push out all the others.
                return False
            self._batches.append(_Batch(now_s := time.monotonic(), scan_id, frames, size_bytes))
            self._scans.setdefault(scan_id, {}).update(frames)
            self._since_s.update(dict.fromkeys(map(id, frames.values()), now_s))
            self._held_bytes += size_bytes
            self.expire()
        return bool(frames)

    def gather(self, asked: BandRequest) -> tuple[list[Bytes], int]:
        """The pieces of the answer that `join_bands` would make, and how many bands it lacks."""
        self.expire()
        if (frames := self._scans.get(asked.scan_id, {})) and asked.blobs:
            now_s, since_s = time.monotonic(), self._since_s.get(id(frames.get(asked.blobs[0])))
            if since_s is None and asked.blobs[0].startswith("projections"):  # Flats may be of any age.
                since_s = self._batches[0].since_s
            needed_s = _SURE_S if since_s is None else max(_SURE_S, 1.5 * (now_s - since_s))
            if needed_s >= self._needed_s or now_s - self._needed_at_s > _FORGET_S:
                self._needed_s, self._needed_at_s = needed_s, now_s
        return _native.gather(frames, asked.blobs, asked.first_row, asked.row_count)

    def expire(self) -> None:
        now_s = time.monotonic()
        while self._batches:
            kept_s = min(_RECENT_S, self._needed_s) if self._held_bytes > _SURE_BYTES else _RECENT_S
            if self._held_bytes <= self._most_bytes and now_s - self._batches[0].since_s <= kept_s:
                break
            _, scan_id, frames, size_bytes = self._batches.popleft()
            self._held_bytes -= size_bytes
            kept = self._scans.get(scan_id, {})
            for name, view in frames.items():
                del self._since_s[id(view)]
                if kept.get(name) is view:  # Otherwise it has come again.
                    del kept[name]
            if not kept:
                self._scans.pop(scan_id, None)
