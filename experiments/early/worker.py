"""The real worker, with a loop that sends during the scan. A row that meets any trouble goes the ordinary way."""

import asyncio
import logging
import secrets
from dataclasses import dataclass, field
from typing import Any
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from experiments.early import partial_sums, tiles
from experiments.early.finisher import Row
from experiments.early.setting import setting
from slicefarm.model.errors import Problem
from slicefarm.model.messages import Result
from slicefarm.model.records import Record
from slicefarm.net.calls import call, open_session
from slicefarm.net.loops import run_together
from slicefarm.worker.conveyor import Job
from slicefarm.worker.node import _Worker

log = logging.getLogger(__name__)

SENT, FINISHED = "A batch was sent early.", "A finisher made a slice."
_ROWS_A_STEP = 8
"""Neighbouring rows share a tile step, since choosing one takes an inversion."""
_PASS_GAP_S = 0.05
_PATIENCE_S = 5.0


@dataclass
class _Stream:
    """One row on its way to one finisher."""

    row: Row
    url: str
    sender: tiles.Sender | partial_sums.Sender
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)


class EarlyWorker(_Worker):
    async def run(self) -> None:
        own = setting()
        self._route, self._urls = own.route, list(own.relays.values())
        self._streams: WeakKeyDictionary[Job, dict[int, _Stream]] = WeakKeyDictionary()
        self._lanes = asyncio.Semaphore(self._cores + 1)
        async with open_session(own.token, behind_link=True) as self._session:
            await run_together(super().run(), self._keep_sending_early())

    async def _keep_sending_early(self) -> None:
        while True:
            await asyncio.gather(*map(self._send_what_is_due, self._conveyor.jobs.values()))
            await asyncio.sleep(_PASS_GAP_S)

    def _is_live(self, job: Job) -> bool:
        return self._conveyor.holds(job) and len(job.scan.frames) < job.scan.settings.frames

    async def _send_what_is_due(self, job: Job) -> None:
        if job.scan.sweep or not self._is_live(job) or not tiles.can_gain(job.scan.settings, job.projections):
            return
        async with self._containing_errors(job):
            if job not in self._streams:
                self._streams[job] = await self._on_a_core(self._open_streams, job)
            due = [stream for stream in self._streams[job].values() if stream.sender.has_a_batch(job.projections)]
            await asyncio.gather(*(self._send_batch(job, stream) for stream in due))

    def _open_streams(self, job: Job) -> dict[int, _Stream]:
        running, settings, rows = self._computer._sums[job], job.scan.settings, job.task.rows
        if self._route == "tiles":
            steps = [tiles.tile_step(settings, running, place) for place in range(0, len(rows), _ROWS_A_STEP)]
            senders = {
                row: tiles.Sender(settings, running, place, step)
                for place, row in enumerate(rows)
                if (step := steps[place // _ROWS_A_STEP])
            }
        else:
            senders = {row: partial_sums.Sender(settings, running, place, len(rows)) for place, row in enumerate(rows)}
        lease = secrets.token_hex(8)
        return {
            row: _Stream(Row(lease, job.scan.id, row, settings.columns), self._urls[row % len(self._urls)], sender)
            for row, sender in senders.items()
        }

    async def _send_batch(self, job: Job, stream: _Stream) -> None:
        async with self._lanes, stream.turn:
            if self._is_live(job) and stream.row.number in self._streams[job]:
                batches = await self._on_a_core(stream.sender.next_batches, job.projections)
                await self._ask(job, stream, "/batches", batches, type(None))
                log.info(SENT)

    async def _return(self, job: Job, rows: list[int]) -> None:
        if left := [row for row in rows if not await self._finish_in_the_tier(job, row)]:
            await super()._return(job, left)

    async def _finish_in_the_tier(self, job: Job, row: int) -> bool:
        if not (stream := self._streams.get(job, {}).get(row)):
            return False
        async with stream.turn:
            ending = await self._on_a_core(stream.sender.ending) if row in self._streams[job] else None
            record = ending and await self._ask(job, stream, "/endings", ending, Record)
        if record:
            log.info(FINISHED)
            noted = replace(record, flaws=self._computer.flaws(job, row))
            check = await self._checker.last_answer(job, row)
            self._results.append(Result(self._boot, job.scan.id, row, job.scan.inputs, self._engine, noted, check))
        return bool(record)

    async def _ask(self, job: Job, stream: _Stream, path: str, message: Any, answer: type) -> Any:
        """After one failure, none of the job's rows waits for that finisher again."""
        batches, corrections = (message.batches, message.corrections) if answer is Record else (message, b"")
        self._usage.returned_bytes += len(corrections) + sum(len(batch.blob) for batch in batches)
        try:
            return await call(self._session, stream.url + path, (stream.row, message), answer, _PATIENCE_S)
        except Problem as problem:
            self._complaints.add("Rows will be returned as slices", problem)
            self._streams[job] = {row: other for row, other in self._streams[job].items() if other.url != stream.url}
            return None

    async def _on_a_core(self, work: Any, *arguments: object) -> Any:
        return await asyncio.get_running_loop().run_in_executor(self._packers, work, *arguments)
