"""The commit rule for packed frames: sync two copies, then write each record if there is none.

Small frames of a scan go together, so a whole parcel costs one request to a peer, one append on each disk and one
transaction. A frame that has set out is saved even if its sender leaves, so that a resend finds it done.
"""

import asyncio
import time
from collections import defaultdict
from typing import NamedTuple, NoReturn

import msgspec

from slicefarm.blobs.format import Bytes
from slicefarm.blobs.parcels import MOST_BLOBS, SMALL_BYTES, Parcel
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem
from slicefarm.model.records import OPEN, Record, ScanKeys, blob_name
from slicefarm.store.copies import CopyWriter
from slicefarm.store.heartbeat import Outbox

_GAP_A_FRAME_S, _GAP_A_SCAN_S, _MOST_GAP_S = 0.002, 0.004, 0.04
"""The busier a store is, the longer it gathers. A sender that waits for each answer is not held up."""
_FEW_FRAMES, _FEW_FRAMES_GAPS = 8, 2.5
"""A parcel costs as much as several frames. So a scan with fewer than that many waits for up to that many gaps."""
_PARCEL_BYTES = 4 << 20


class Frame(NamedTuple):
    slot: str
    digest: str
    blob: Bytes


class Saved(NamedTuple):
    first: Record | None
    """The slot's lasting record, unless it has none or was folded."""
    created: bool
    scan_is_open: bool


_Waiting = tuple[Frame, asyncio.Future[Saved | Problem]]


class Saver:
    def __init__(self, ledger: Ledger, writer: CopyWriter, outbox: Outbox) -> None:
        self._ledger, self._writer, self._outbox = ledger, writer, outbox
        self._gathered = defaultdict[str, list[_Waiting]](list)
        self._since_s: dict[str, float] = {}
        self._wanted = asyncio.Event()
        self._tasks = asyncio.TaskGroup()

    def save(self, scan_id: str, frame: Frame) -> asyncio.Future[Saved | Problem]:
        outcome: asyncio.Future[Saved | Problem] = asyncio.get_running_loop().create_future()
        if len(frame.blob) < SMALL_BYTES:
            self._gathered[scan_id].append((frame, outcome))
            self._since_s.setdefault(scan_id, time.monotonic())
            self._wanted.set()
        else:
            self._tasks.create_task(self._save_together(scan_id, [(frame, outcome)]))
        return outcome

    async def run(self) -> NoReturn:
        async with self._tasks:
            while True:
                await self._wanted.wait()
                now_s, frames = time.monotonic(), sum(map(len, self._gathered.values()))
                gap_s = min(_GAP_A_FRAME_S * (frames - 1) + _GAP_A_SCAN_S * (len(self._gathered) - 1), _MOST_GAP_S)
                most_wait_s = _FEW_FRAMES_GAPS * gap_s if len(self._gathered) > 1 else 0
                for scan_id, since_s in list(self._since_s.items()):
                    if len(self._gathered[scan_id]) >= _FEW_FRAMES or now_s + gap_s - since_s >= most_wait_s:
                        self._send_off(scan_id)
                if not self._gathered:
                    self._wanted.clear()
                await asyncio.sleep(max(gap_s, _GAP_A_FRAME_S))

    def _send_off(self, scan_id: str) -> None:
        del self._since_s[scan_id]
        waiting = self._gathered.pop(scan_id)
        most = min(MOST_BLOBS, _PARCEL_BYTES // max(len(frame.blob) for frame, _ in waiting))
        for start in range(0, len(waiting), most):
            self._tasks.create_task(self._save_together(scan_id, waiting[start : start + most]))

    async def _save_together(self, scan_id: str, waiting: list[_Waiting]) -> None:
        try:
            blobs = {blob_name(frame.slot, frame.digest): frame.blob for frame, _ in waiting}
            holders = await self._writer.write_two(scan_id, Parcel.of(blobs))
            records = {frame.slot: Record(frame.digest, holders) for frame, _ in reversed(waiting)}
            saved = await self._commit(scan_id, records)
        except Problem as problem:
            for _, outcome in waiting:
                outcome.set_result(Problem(problem.status, problem.code, problem.detail))  # Without the traceback.
            return
        for frame, outcome in waiting:
            outcome.set_result(found := saved[frame.slot])
            saved[frame.slot] = Saved(found.first, False, found.scan_is_open)  # A slot may have come twice.

    async def _commit(self, scan_id: str, records: dict[str, Record]) -> dict[str, Saved]:
        """If one slot has a record, the transaction writes nothing. The others are then tried again without it."""
        keys, saved = ScanKeys(scan_id), dict[str, Saved]()
        while records:
            put = {keys.records + slot: msgspec.msgpack.encode(record) for slot, record in records.items()}
            if (await self._ledger.transact(expect={keys.open: OPEN, **dict.fromkeys(put)}, put=put)).succeeded:
                self._outbox.frames_saved(scan_id, records)
                return saved | {slot: Saved(record, True, True) for slot, record in records.items()}
            found = await self._read(scan_id, list(records))
            saved |= {slot: each for slot, each in found.items() if each.first or not each.scan_is_open}
            records = {slot: record for slot, record in records.items() if slot not in saved}
        return saved

    async def _read(self, scan_id: str, slots: list[str]) -> dict[str, Saved]:
        keys = ScanKeys(scan_id)
        values = (await self._ledger.transact(read=[keys.open, *(keys.records + slot for slot in slots)])).values
        records = keys.records_in(values)
        if is_open := keys.open in values:
            self._outbox.frames_saved(scan_id, records)
        return {slot: Saved(records.get(slot), False, is_open) for slot in slots}
