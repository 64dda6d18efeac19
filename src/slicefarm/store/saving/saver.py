"""The commit rule for packed frames: sync two copies, then write each record if there is none.

Small frames of a scan go together, so a whole batch costs one request to a peer and one append on each disk.
A frame that has set out is saved even if its sender leaves, so that a resend finds it done.
Its sidecars are synced before its record is written, so the stores alone can bring it back.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from typing import NoReturn

from slicefarm.blobs.batches import MOST_BLOBS, SMALL_BYTES, BlobBatch
from slicefarm.blobs.format import Bytes
from slicefarm.blobs.sending import Frame
from slicefarm.blobs.sidecars import pack_declaration, pack_records, pack_sidecar
from slicefarm.model.acquisitions import is_successor
from slicefarm.model.errors import Problem
from slicefarm.model.records import Record, blob_name
from slicefarm.model.segments import outer_id
from slicefarm.model.sidecars import Declaration, Offer
from slicefarm.net.loops import Bell
from slicefarm.store.measuring.strain import Strain
from slicefarm.store.saving.commits import Commit, Saved
from slicefarm.store.saving.copies import CopyWriter

_GAP_A_FRAME_S, _GAP_A_SCAN_S, _MOST_GAP_S = 0.002, 0.004, 0.04
"""The busier a store is, the longer it gathers. A sender that waits for each answer is not held up."""
_FEW_FRAMES, _FEW_FRAMES_GAPS = 8, 2.5
"""A batch costs as much as several frames. So a scan with fewer than that many waits for up to that many gaps."""
_BATCH_BYTES = 4 << 20
_MOST_UNRECORDED = 1024
"""Frames. Writing further ahead of the ledger makes its calls so large that they time out, and all is sent again."""
_STRAINED_GAPS = 6
"""A strained process gathers for so many times its lateness. In the usual gaps it would take in only one frame."""

_Holders = tuple[str, ...]
_Stream = tuple[str, str | None, int]
"""A scan's id, the acquisition that its frames name, and the epoch in which the scan was met."""


@dataclass
class _PendingBatch:
    acquisition: str | None
    epoch: int
    since_s: float = field(default_factory=time.monotonic)
    frames: list[Frame] = field(default_factory=list)
    size_bytes: int = 0
    has_rivals: bool = False
    """A store that took it has other pixels for one of its slots."""
    on_written: list[Callable[[], object]] = field(default_factory=list)
    waiters: list[asyncio.Future[Saved | Problem]] = field(default_factory=list)


class Saver:
    def __init__(self, writer: CopyWriter, commit: Callable[[Commit], Awaitable[Saved]], strain: Strain) -> None:
        self._writer, self._commit, self._strain = writer, commit, strain
        self._gathering: dict[_Stream, _PendingBatch] = {}
        self.bound: dict[str, str] = {}
        """Each scan's acquisition, once a commit has shown it."""
        self.partners = writer.partners
        self._declarations: dict[str, Declaration | None] = {}
        """None once a commit has checked its holders. Audits look after it from then on."""
        self._declaring: dict[str, asyncio.Task[_Holders | Problem]] = {}
        self._wanted = asyncio.Event()
        self._unrecorded_frames, self._recorded, self._in_turn = 0, Bell(), asyncio.Lock()
        self._tasks, self._loop = asyncio.TaskGroup(), asyncio.get_running_loop()

    def declare(self, declaration: Declaration) -> None:
        """It goes with the scan's next frames."""
        self._declarations.setdefault(declaration.header.id, declaration)

    def forget(self, scan_id: str) -> None:
        self._declarations.pop(scan_id, None)
        self._declaring.pop(scan_id, None)
        self.bound.pop(scan_id, None)

    async def save(
        self,
        scan_id: str,
        frames: list[Frame],
        written: Callable[[], object] = lambda: None,
        may_wait: bool = False,
        acquisition: str | None = None,
        epoch: int = 0,
    ) -> Saved:
        """The answer may cover other frames too. Once they have two copies, it calls `written` and drops them.

        Unless they `may_wait` for more, a large frame goes at once, and so do several that their sender has gathered.
        """
        stream = scan_id, acquisition, epoch
        if (batch := self._gathering.get(stream)) and len(batch.frames) + len(frames) > MOST_BLOBS:
            self._send_off(stream)
        batch = self._gathering.get(stream) or self._gathering.setdefault(stream, _PendingBatch(acquisition, epoch))
        batch.frames += frames
        batch.on_written.append(written)
        batch.size_bytes += (size_bytes := sum([len(frame.blob) for frame in frames]))
        if batch.size_bytes >= _BATCH_BYTES or (not may_wait and (size_bytes >= SMALL_BYTES or len(frames) > 1)):
            self._send_off(stream)
        else:
            self._wanted.set()
        batch.waiters.append(self._loop.create_future())
        if isinstance(outcome := await batch.waiters[-1], Problem):
            raise Problem(outcome.status, outcome.code, outcome.detail)
        return outcome

    async def run(self) -> NoReturn:
        async with self._tasks:
            while True:
                await self._wanted.wait()
                if late_s := self._strain.late_s:
                    await self._until_recorded(2 * _STRAINED_GAPS * late_s)
                    await asyncio.sleep(_STRAINED_GAPS * late_s)
                now_s, frames = time.monotonic(), sum(len(batch.frames) for batch in self._gathering.values())
                gap_s = min(_GAP_A_FRAME_S * (frames - 1) + _GAP_A_SCAN_S * (len(self._gathering) - 1), _MOST_GAP_S)
                most_wait_s = _FEW_FRAMES_GAPS * gap_s if len(self._gathering) > 1 else 0
                for stream, batch in list(self._gathering.items()):
                    if len(batch.frames) >= _FEW_FRAMES or now_s + gap_s - batch.since_s >= most_wait_s:
                        self._send_off(stream)
                if not self._gathering:
                    self._wanted.clear()
                await asyncio.sleep(max(gap_s, _GAP_A_FRAME_S))

    async def _until_recorded(self, at_most_s: float) -> None:
        """More batches would only share the CPU with those under way. Not for long, since one of those may hang."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(at_most_s):
                await self._recorded.until(lambda: not self._unrecorded_frames or None)

    def _send_off(self, stream: _Stream) -> None:
        self._tasks.create_task(self._save_together(stream[0], self._gathering.pop(stream)))

    async def _save_together(self, scan_id: str, batch: _PendingBatch) -> None:
        offered = [(frame.slot, frame.digest, frame.angle_deg) for frame in batch.frames]
        try:
            async with self._unrecorded(len(batch.frames)):
                saved = await self._write_and_commit(scan_id, batch)
            if winners := saved.records if batch.has_rivals else _winners_over(offered, saved.records):
                await self._write_sidecar(scan_id, pack_records("winners", winners))
            outcome: Saved | Problem = saved
        except Problem as problem:
            outcome = Problem(problem.status, problem.code, problem.detail)  # Without the traceback.
        for waiter in batch.waiters:
            if not waiter.done():
                waiter.set_result(outcome)

    @contextlib.asynccontextmanager
    async def _unrecorded(self, frames: int) -> AsyncIterator[None]:
        async with self._in_turn:
            await self._recorded.until(lambda: self._unrecorded_frames < _MOST_UNRECORDED or None)
            self._unrecorded_frames += frames
        try:
            yield
        finally:
            self._unrecorded_frames -= frames
            self._recorded.ring()

    async def _write_and_commit(self, scan_id: str, batch: _PendingBatch) -> Saved:
        declaration = self._declarations.get(owner := outer_id(scan_id))
        commit = await self._write(scan_id, batch)
        try:
            saved = await self._commit(commit)
        finally:
            if declaration:  # After a refusal it is written again, since a holder may have been drained or moved.
                self._declaring.pop(owner, None)
        if declaration and owner in self._declarations:
            self._declarations[owner] = None
        if saved.acquisition and owner in self._declarations:
            self.bound[owner] = saved.acquisition
        return saved

    async def _write(self, scan_id: str, batch: _PendingBatch) -> Commit:
        frames, batch.frames = batch.frames, []
        blobs = {blob_name(frame.slot, frame.digest): frame.blob for frame in frames}
        entries, sidecars = self._writer.entries(), self._declare_once(outer_id(scan_id))
        is_unsure = batch.acquisition not in (None, self.bound.get(outer_id(scan_id)))
        if is_offer := is_unsure or is_successor(batch.acquisition or ""):
            blobs = {**await self._offer(scan_id, batch.acquisition or "", frames), **blobs}
        measured = (frame for frame in reversed(frames) if frame.angle_deg is not None)
        if angles := {frame.slot: Record(frame.digest, (), angle_deg=frame.angle_deg) for frame in measured}:
            if len(blobs) < MOST_BLOBS:
                blobs |= pack_records("angles", angles).blobs
            else:
                sidecars.append(self._tasks.create_task(self._write_sidecar(scan_id, pack_records("angles", angles))))
        holders = await self._writer.write_two(scan_id, BlobBatch.of(blobs), lambda: setattr(batch, "has_rivals", True))
        others = list[_Holders]()
        for sidecar in sidecars:
            if isinstance(outcome := await sidecar, Problem):
                raise Problem(outcome.status, outcome.code, outcome.detail)
            others.append(outcome)
        records = {frame.slot: Record(frame.digest, holders, angle_deg=frame.angle_deg) for frame in reversed(frames)}
        for written in batch.on_written:
            written()
        written_at = tuple(entries[it] for it in set(holders).union(*others) if it in entries)
        sender = batch.acquisition, is_offer, batch.epoch
        return Commit(scan_id, records, batch.size_bytes, written_at, tuple(others), *sender)

    async def _offer(self, scan_id: str, acquisition: str, frames: list[Frame]) -> Mapping[str, Bytes]:
        """Returns what must lead their batch. No disk may have the frames without it."""
        records = {frame.slot: Record(frame.digest, (), angle_deg=frame.angle_deg) for frame in reversed(frames)}
        sidecar = pack_sidecar("offers", Offer(acquisition, records))
        if len(frames) < MOST_BLOBS:
            return sidecar.blobs
        await self._writer.write_two(scan_id, sidecar)
        return {}

    def _declare_once(self, scan_id: str) -> list[asyncio.Task[_Holders | Problem]]:
        if not (declaration := self._declarations.get(scan_id)):
            return []
        if not (task := self._declaring.get(scan_id)) or (task.done() and isinstance(task.result(), Problem)):
            task = self._tasks.create_task(self._write_sidecar(scan_id, pack_declaration(declaration)))
            self._declaring[scan_id] = task
        return [task]

    async def _write_sidecar(self, scan_id: str, sidecar: BlobBatch) -> _Holders | Problem:
        """A failure is returned, since nobody may be left to hear of it."""
        try:
            return await self._writer.write_two(scan_id, sidecar)
        except Problem as problem:
            return problem.with_traceback(None)


def _winners_over(offered: list[tuple[str, str, float | None]], records: dict[str, Record]) -> dict[str, Record]:
    return {
        slot: won
        for slot, digest, angle_deg in offered
        if (won := records.get(slot)) and (won.digest != digest or won.angle_deg != angle_deg)
    }
