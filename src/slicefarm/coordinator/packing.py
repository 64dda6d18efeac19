"""Encoding workers' orders. Hundreds hear of the same settings and frames, so each of those is encoded only once."""

from array import array
from collections.abc import Mapping
from weakref import WeakKeyDictionary

import msgspec
from msgspec.structs import replace

from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.messages.workers import ScanNews, WorkerOrders

_LIST = b"\xdd"
"""In MessagePack, four bytes of length follow this, and then the items."""
_encode = msgspec.msgpack.Encoder().encode


class Packer:
    def __init__(self) -> None:
        self._scans: WeakKeyDictionary[Scan, _PackedScan] = WeakKeyDictionary()

    def pack(self, orders: WorkerOrders, open_scans: Mapping[str, Scan]) -> object:
        """Returns something that encodes like these orders, which must be fresh from the farm."""
        return replace(orders, scans=[self._pack_news(news, open_scans[news.scan_id]) for news in orders.scans])

    def _pack_news(self, news: ScanNews, scan: Scan) -> ScanNews:
        if not (packed := self._scans.get(scan)) or packed.feed_id != scan.feed_id:
            packed = self._scans[scan] = _PackedScan(scan)
        frames = packed.last_frames(scan, len(news.frames))
        return replace(news, settings=news.settings and packed.settings, frames=frames)


class _PackedScan:
    def __init__(self, scan: Scan) -> None:
        self.settings, self.feed_id = msgspec.Raw(_encode(scan.declared)), scan.feed_id
        self._feed, self._starts, self._cursor = bytearray(), array("Q", [0]), 0

    def last_frames(self, scan: Scan, count: int) -> msgspec.Raw:
        """A feed only grows, and a worker always gets it to the end."""
        frames, self._cursor = scan.frames_after(self._cursor)
        for frame in frames:
            self._feed += _encode(frame)
            self._starts.append(len(self._feed))
        return msgspec.Raw(_LIST + count.to_bytes(4) + memoryview(self._feed)[self._starts[-1 - count] :])
