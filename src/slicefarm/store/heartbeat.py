"""What a store tells the coordinator. These are hints that save time; the ledger and the disk hold the truth."""

import asyncio
import secrets
import time
from collections import deque

from slicefarm.blobs.client import Stores
from slicefarm.model.config import StoreNode
from slicefarm.model.messages import HEARTBEAT_S, StoreOrders, StoreReport
from slicefarm.model.records import Record
from slicefarm.net.leader import LeaderLine
from slicefarm.net.loops import Bell
from slicefarm.store.copies import CopyWriter
from slicefarm.store.disk import Disk

_LEAST_GAP_S = 0.005
_QUIET_S = 2.0


class Outbox:
    def __init__(self) -> None:
        self.saved: deque[tuple[str, str, Record]] = deque(maxlen=10_000)
        self._audit_due: dict[str, float] = {}
        self.news = Bell()

    def frame_saved(self, scan_id: str, slot: str, record: Record) -> None:
        self.saved.append((scan_id, slot, record))
        self.news.ring()

    def copy_bad(self, scan_id: str) -> None:
        """Any thread may call this and the next."""
        self._audit_due[scan_id] = 0

    def copy_written(self, scan_id: str) -> None:
        """It may turn out to be needless, so ask for an audit once the writes have stopped."""
        if self._audit_due.get(scan_id) != 0:
            self._audit_due[scan_id] = time.monotonic() + _QUIET_S

    def take_scans_to_audit(self) -> list[str]:
        due = [scan_id for scan_id, due_s in self._audit_due.copy().items() if due_s <= time.monotonic()]
        for scan_id in due:
            del self._audit_due[scan_id]
        return due


async def keep_reporting(
    node: StoreNode, leader: LeaderLine, outbox: Outbox, disk: Disk, writer: CopyWriter, stores: Stores
) -> None:
    boot = secrets.token_hex(8)
    while True:
        report = StoreReport(
            name=node.name,
            boot=boot,
            free_bytes=int(disk.free_bytes() * node.disk_share),
            written_bytes=writer.written_bytes,
            writing_s=writer.writing_s,
            saved=[outbox.saved.popleft() for _ in range(len(outbox.saved))],
            to_audit=outbox.take_scans_to_audit(),
        )
        stores.down = set((await leader.call("/stores", report, StoreOrders)).stores_down)
        await asyncio.sleep(_LEAST_GAP_S)
        if not outbox.saved:
            await outbox.news.wait(HEARTBEAT_S)
