"""Workers and stores that speak the real protocol to a real coordinator and ledger, and skip the pixels."""

import asyncio
import time
from collections import deque
from dataclasses import dataclass, field

import aiohttp
import msgspec
from aiohttp import web

from slicefarm.blobs.protocol import Listing
from slicefarm.ledger.client import Ledger
from slicefarm.model.config import ClusterConfig, StoreNode
from slicefarm.model.messages import (
    HEARTBEAT_S,
    Result,
    StoreOrders,
    StoreReport,
    Task,
    WorkerReport,
    results_gap_s,
)
from slicefarm.model.records import HEADERS_PREFIX, Header, Record, ScanKeys, digest_of, inputs_digest
from slicefarm.model.scan import ScanSettings, slot
from slicefarm.model.speed import Speed
from slicefarm.net.keys import keys_of
from slicefarm.net.leader import LeaderLine
from slicefarm.net.loops import Bell, run_together
from slicefarm.net.server import message_response, serving

_SPEED = Speed(samples_per_s=400e6)
_SLICE_S = 0.1


def made_up_record(place: str) -> Record:
    return Record(digest_of(place.encode()), ("store-0", "store-1"))


@dataclass
class Timings:
    polls: list[tuple[float, float]] = field(default_factory=list)
    """When each lease request was sent, and how long it took beyond its hold. Negative if news cut the hold short."""
    results_s: list[float] = field(default_factory=list)
    granted_at: list[tuple[str, float]] = field(default_factory=list)
    """When a worker first heard of each of its leases, with the scan's id."""


class _News(msgspec.Struct):
    scan_id: str
    cursor: int


class _Orders(msgspec.Struct):
    """`WorkerOrders` without the frames and settings, whose decoding would hold up the others in this process."""

    term: str
    tasks: list[Task]
    scans: list[_News]
    hold_s: float


class StandInWorker:
    """Adds each frame the moment that it hears of it, and finishes ten slices a second."""

    def __init__(self, name: str, leader: LeaderLine, engine: str, settings: ScanSettings, timings: Timings) -> None:
        self._name, self._leader, self._engine, self._timings = name, leader, engine, timings
        self._orders = _Orders("", [], [], HEARTBEAT_S)
        self._settings = settings
        self._summed: set[Task] = set()
        self._to_return: asyncio.Queue[tuple[str, int]] = asyncio.Queue()
        self._results, self._news = list[Result](), Bell()

    async def run(self, inputs: str) -> None:
        await run_together(self._keep_in_touch(), self._keep_returning(inputs), self._keep_reporting_results())

    async def _keep_in_touch(self) -> None:
        while True:
            report, began = self._report(), time.monotonic()
            orders = await self._leader.call("/workers", report, _Orders)
            self._timings.polls.append((began, time.monotonic() - began - self._leader.hold_s))
            new_tasks = set(orders.tasks) - set(self._orders.tasks)
            self._timings.granted_at += [(task.scan_id, time.monotonic()) for task in new_tasks]
            self._orders, self._leader.hold_s = orders, orders.hold_s
            ended = {news.scan_id for news in orders.scans if news.cursor >= self._settings.frames}
            for task in orders.tasks:
                if task.scan_id in ended and task not in self._summed:
                    self._summed.add(task)
                    for row in task.rows:
                        self._to_return.put_nowait((task.scan_id, row))

    async def _keep_returning(self, inputs: str) -> None:
        while True:
            scan_id, row = await self._to_return.get()
            await asyncio.sleep(_SLICE_S)
            record = made_up_record(slot("slices", row))
            self._results.append(Result(self._name, scan_id, row, inputs, self._engine, record))
            self._news.ring()

    async def _keep_reporting_results(self) -> None:
        while True:
            results, self._results = await self._news.until(lambda: self._results or None), []
            began = time.monotonic()
            await self._leader.call("/results", results, type(None))
            self._timings.results_s.append(time.monotonic() - began)
            await asyncio.sleep(results_gap_s(self._leader.hold_s))

    def _report(self) -> WorkerReport:
        cursors = {news.scan_id: news.cursor for news in self._orders.scans}
        references = self._settings.position("projections", 0)
        return WorkerReport(
            name=self._name,
            boot=self._name,
            engine=self._engine,
            cores=4,
            memory_bytes=8e9,
            speed=_SPEED,
            tasks=[(task, max(0, cursors[task.scan_id] - references)) for task in self._orders.tasks],
            term=self._orders.term,
            cursors=cursors,
        )


def inputs_of(settings: ScanSettings) -> str:
    return inputs_digest(map(made_up_record, settings.frame_slots()))


class StandInStores:
    """They commit each frame's record and announce it, as real ones do. Their disks list as empty."""

    def __init__(self, config: ClusterConfig, session: aiohttp.ClientSession, ledger: Ledger) -> None:
        self._config, self._session, self._ledger = config, session, ledger
        self._saved: deque[tuple[str, str, Record]] = deque()
        self._news = Bell()
        self.reports: list[tuple[float, float]] = []
        """When each was sent, and how long its answer took. The coordinator never holds these back."""

    async def run(self) -> None:
        await run_together(*map(self._be, self._config.stores))

    async def take_frames(self, scan: str, settings: ScanSettings) -> str:
        """Returns the scan's id once its last frame is saved."""
        key, began = HEADERS_PREFIX + scan, time.monotonic()
        header = msgspec.msgpack.decode((await self._ledger.transact(read=[key])).values[key], type=Header)
        async with asyncio.TaskGroup() as saves:
            for position, place in enumerate(settings.frame_slots()):
                await asyncio.sleep(began + position / settings.fps - time.monotonic())
                saves.create_task(self._save(header.id, place))
        return header.id

    async def _save(self, scan_id: str, place: str) -> None:
        record = made_up_record(place)
        await self._ledger.transact(put={ScanKeys(scan_id).records + place: msgspec.msgpack.encode(record)})
        self._saved.append((scan_id, place, record))
        self._news.ring()

    async def _be(self, node: StoreNode) -> None:
        async def listing(request: web.Request) -> web.Response:
            return message_response([] if request.path == "/scans" else Listing(set(), set(), ""))

        leader = LeaderLine(self._session, self._config, "tier")
        async with serving(node, keys_of(self._config, node), [web.post("/{what}", listing)], 1 << 20):
            while True:
                saved, began = [self._saved.popleft() for _ in range(len(self._saved))], time.monotonic()
                report = StoreReport(name=node.name, boot="boot", free_bytes=10**15, saved=saved)
                await leader.call("/stores", report, StoreOrders)
                self.reports.append((began, time.monotonic() - began))
                await asyncio.sleep(0.005)
                if not self._saved:
                    await self._news.wait(HEARTBEAT_S)
