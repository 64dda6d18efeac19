"""The Dask client: learns of scans and frames from the ledger, submits tasks, and records the slices that come back.

To the coordinator it is one worker, which lets scans be admitted and slices be published by the usual commit rule.
It ignores the leases that it gets, except to learn which rows readers are waiting for.
"""

import asyncio
import contextlib
import logging
import math

import msgspec
from distributed import Client, as_completed

from experiments.dask.graphs import ScanGraph
from experiments.dask.layout import DRIVER, DaskLayout
from experiments.dask.saved import SavedFrames
from slicefarm import engine
from slicefarm.client.retries import Retrier
from slicefarm.ledger.client import Ledger, open_ledger
from slicefarm.model.messages.work import Result
from slicefarm.model.messages.workers import WorkerOrders, WorkerReport
from slicefarm.model.nodes import Node
from slicefarm.model.old_formats import (
    decode_header,
)
from slicefarm.model.records import HEADERS_PREFIX, ScanKeys
from slicefarm.model.scan import ScanSettings
from slicefarm.model.speed import Speed
from slicefarm.net.calls import node_session
from slicefarm.net.keys import for_role
from slicefarm.net.leader import LeaderClient
from slicefarm.net.loops import run_together

log = logging.getLogger(__name__)

_LOOK_S = 0.04
_NEW_SCANS_S = 0.25
_PROGRESS_S = 5.0
_START_TIMEOUT_S = 600
_PLENTY = 1e18
_retrying = Retrier(math.inf).persist


async def run_driver(layout: DaskLayout) -> None:
    config, me = layout.config(None), Node(name=DRIVER, port=0, data_dir=str(layout.data_dir))
    async with (
        Client(layout.scheduler_address, timeout=_START_TIMEOUT_S, asynchronous=True) as client,
        node_session(for_role(config, "worker")) as session,
        open_ledger(config, me) as ledger,
        contextlib.aclosing(LeaderClient(session, config, "tier")) as leader,
    ):
        await client.wait_for_workers(len(layout.workers))
        log.info("All %d workers have joined.", len(layout.workers))
        driver = _Driver(layout, client, ledger, leader)
        await run_together(driver.keep_reporting(), driver.keep_taking_scans())


class _Driver:
    def __init__(self, layout: DaskLayout, client: Client, ledger: Ledger, leader: LeaderClient) -> None:
        self._layout, self._client, self._ledger, self._leader = layout, client, ledger, leader
        self._engine = engine.fingerprint()
        self._awaited: dict[str, set[int]] = {}

    async def keep_reporting(self) -> None:
        report = WorkerReport(
            name=DRIVER, boot=DRIVER, engine=self._engine, cores=1, memory_bytes=_PLENTY, speed=Speed(_PLENTY)
        )
        while True:
            orders = await self._leader.call("/workers", report, WorkerOrders)
            cursors = {news.scan_id: news.cursor for news in orders.scans}
            report = msgspec.structs.replace(report, term=orders.term, cursors=cursors)
            for news in orders.scans:  # A reader waits in many short requests, and so is not always listed.
                self._awaited.setdefault(news.scan_id, set()).update(news.awaited)

    async def keep_taking_scans(self) -> None:
        taken: set[str] = set()
        async with asyncio.TaskGroup() as scans:
            while True:
                await asyncio.sleep(_NEW_SCANS_S)
                for value in (await _retrying(lambda: self._ledger.read_prefix(HEADERS_PREFIX))).values():
                    if not (header := decode_header(value)).ended and header.id not in taken:
                        taken.add(header.id)
                        scans.create_task(self._reconstruct(header.id))

    async def _reconstruct(self, scan_id: str) -> None:
        key = ScanKeys(scan_id).settings
        outcome = await _retrying(lambda: self._ledger.transact(read=[key]))
        frames = SavedFrames(msgspec.msgpack.decode(outcome.values[key], type=ScanSettings))
        unrecorded, stored = set(range(frames.settings.rows)), as_completed(with_results=True, loop=self._client.loop)

        async def look() -> None:
            await asyncio.sleep(_LOOK_S)
            await _retrying(lambda: frames.look(self._ledger, scan_id))
            if frames.complete:
                log.info("The last frame is saved.")

        async def submit() -> None:
            graph = ScanGraph(
                self._client, self._layout, scan_id, frames, lambda: self._awaited.get(scan_id, set()), stored.update
            )
            await (graph.submit_after if self._layout.mode == "after" else graph.submit_during)(look)
            await asyncio.Future()

        async def record() -> None:
            while stored.is_empty():
                await asyncio.sleep(_LOOK_S)
            inputs = frames.inputs
            while unrecorded:
                batch = [await anext(stored)]
                while stored.has_ready():
                    batch.append(await anext(stored))
                results = [Result(DRIVER, scan_id, row, inputs, self._engine, record) for _, (row, record) in batch]
                await self._leader.call("/results", results, object)
                unrecorded.difference_update(result.row for result in results)

        async def keep_logging() -> None:
            while True:
                await asyncio.sleep(_PROGRESS_S)
                log.info("%d frames are saved, and %d slices are still to come.", len(frames.records), len(unrecorded))

        await run_together(submit(), record(), keep_logging())
        stored.clear()
        log.info("Every slice is recorded.")
