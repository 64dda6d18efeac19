"""The frames that a store took last, in memory that it shares with the processes that it forks."""

import mmap
import time
from collections.abc import Mapping

from slicefarm.blobs.format import Bytes
from slicefarm.blobs.protocol import BandRequest
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.net.memory_limit import allowed_bytes, total_bytes
from slicefarm.store import _native

_MOST_BYTES, _MEMORY_SHARE = 1 << 30, 1 / 16
"""Only as much is touched as the frames of `_RECENT_S` need."""
_RECENT_S = 5.0
"""Nothing checks this memory here, so a copy that it damages must not hide the disk's for long."""


class RecentFrames:
    """Each was packed here, or checked when it came. Any thread may call it."""

    def __init__(self, size_bytes: int = 0) -> None:
        size_bytes = size_bytes or int(min(_MOST_BYTES, _MEMORY_SHARE * min(total_bytes(), allowed_bytes())))
        self._ring = mmap.mmap(-1, _native.RING_TABLE_BYTES + size_bytes)

    def keep(self, scan_id: str, blobs: Mapping[str, Bytes]) -> None:
        """It copies them."""
        now_s = time.monotonic()
        for name, blob in blobs.items():
            if name.startswith(FRAME_KINDS):
                _native.keep(self._ring, scan_id, name, blob, now_s, now_s + _RECENT_S)

    def gather(self, asked: BandRequest) -> tuple[bytes, int]:
        """The answer, as `join_bands` makes it, and how many bands it lacks."""
        return _native.gather(
            self._ring, asked.scan_id, asked.blobs, asked.first_row, asked.row_count, time.monotonic()
        )
