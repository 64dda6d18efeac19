"""How a store uses several cores: one process owns the disk, and forks others that take connections off it.

Such a *helper* decrypts, parses, hashes and packs, and sends second copies. It asks the owner to write and to commit,
a batch at a time, and hands it every connection that wants anything else. So the disk and the ledger see one process.
Small batches cost more for each frame, so a helper gets connections only while those before it are busy.
"""

import asyncio
import contextlib
import errno
import functools
import gc
import itertools
import logging
import math
import os
import random
import signal
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import Any, NoReturn, TypeVar

import msgspec
from aiohttp import web

from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.blobs.format import MAX_BLOB_BYTES, Bytes
from slicefarm.blobs.protocol import BandRequest
from slicefarm.ledger.client import Ledger, Outcome
from slicefarm.model.config import StoreNode
from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import StoreOrders
from slicefarm.net.front import Front, Request, route
from slicefarm.net.loops import run_together
from slicefarm.net.metrics import RouteTotals
from slicefarm.net.pool import Pool
from slicefarm.net.server import checks, decode, message_response, read_message
from slicefarm.store.keeping.recent import RecentFrames
from slicefarm.store.measuring.strain import Strain
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.receiving.intake import Intake
from slicefarm.store.saving.commits import Commit, Saved
from slicefarm.store.saving.copies import Writer
from slicefarm.store.saving.drains import Drains

T = TypeVar("T")
log = logging.getLogger(__name__)

_MOST_CORES = 16
_FOR_ANY, _FOR_THE_OWNER, _PRIVATE = b"a", b"o", b"p"
"""Says what a connection is that goes through a channel. A private one is a helper's own."""
_MOST_MESSAGE_BYTES = 1 << 18
_REPORT_EVERY_S, _IDLE_REPORT_EVERY_S = 0.1, 0.25
_IDLE_LOAD, _BUSY_LOAD, _FULL_LOAD = 0.05, 0.65, 0.8
"""Shares of a core that a process takes. A busy one gets no new connections, and a full one sheds some."""
_FULLY_LATE_S, _MOST_WAITING = 0.05, 2
_LOAD_OF_A_CONNECTION = 0.001
"""Counted until the next report, so that a burst of connections is spread."""
_SILENT_S = 1.0
"""A helper that has connections, and has not reported for so long, is paused or stuck."""
_TIMEOUT_S = 65.0


def cores_of(node: StoreNode) -> int:
    return node.cores or min(_MOST_CORES, len(os.sched_getaffinity(0)))


def fork_helpers(count: int, run_helper: Callable[[int, socket.socket], None]) -> dict[int, socket.socket]:
    """Call it before any loop or thread runs. Returns a channel to each, by its process id. They end with this one."""
    channels: dict[int, socket.socket] = {}
    for number in range(1, count + 1):
        near, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
        for end in (near, far):
            end.setblocking(False)
            end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
        if not (pid := os.fork()):
            try:
                signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT, signal.SIGTERM})
                for channel in (near, *channels.values()):
                    channel.close()
                gc.freeze()  # Or collections would copy the pages that it shares with the owner.
                run_helper(number, far)
            except Problem:
                pass  # The owner has the same configuration, and says what is wrong with it.
            except Exception:
                log.critical("A helper process has crashed.", exc_info=True, extra={"event": "crashed"})
            finally:
                os._exit(1)
        far.close()
        channels[pid] = near
    return channels


class Loads:
    """Which process gets the next connection. It is pure."""

    def __init__(self, count: int) -> None:
        self.shares = [0.0] * count
        self._owing_s: dict[int, float] = {}
        """For how long each helper that has connections has not reported."""

    def hear(self, number: int, load: float | None) -> None:
        """None says that the helper has no connection, and rests."""
        self.shares[number], self._owing_s[number] = load or 0, 0
        if load is None:
            del self._owing_s[number]

    def pass_over_silent(self, elapsed_s: float) -> list[int]:
        """Those helpers get no connection until they report again."""
        self._owing_s = {number: owing_s + elapsed_s for number, owing_s in self._owing_s.items()}
        for number in (silent := [number for number, owing_s in self._owing_s.items() if owing_s > _SILENT_S]):
            self.shares[number] = math.inf
        return silent

    def choose(self) -> int:
        self.shares[number := self._best()] += _LOAD_OF_A_CONNECTION
        if number:
            self._owing_s.setdefault(number, 0)
        return number

    def should_shed(self, number: int) -> bool:
        """If it is full and another is not, or if an earlier one could easily do the work of both."""
        own, other, margin = self.shares[number], self.shares[best := self._best()], _FULL_LOAD - _BUSY_LOAD
        return own > max(_FULL_LOAD, other + margin) or (best < number and own + other < _BUSY_LOAD - margin)

    def _best(self) -> int:
        return min(range(len(self.shares)), key=lambda number: max(self.shares[number], _BUSY_LOAD))


class _Report(msgspec.Struct):
    """What a helper has done since its last report."""

    number: int
    load: float | None
    cpu_s: float
    is_holding_back: bool
    counts: dict[str, int]
    routes: dict[str, RouteTotals]
    packed: list[tuple[str, bool, int, int]]


class Helpers:
    """The owner's side."""

    def __init__(
        self,
        channels: dict[int, socket.socket],
        intake: Intake,
        front: Front,
        ledger: Ledger,
        bands: list[web.RouteDef],
    ) -> None:
        async def write(request: Request) -> web.Response:
            """The helper has packed or checked these blobs."""
            body, fields = memoryview(await request.read_body(MAX_BLOB_BYTES)), request.match_info
            ends = itertools.pairwise(itertools.accumulate(map(int, fields["sizes"].split(",")), initial=0))
            blobs = dict(zip(fields["label"].split(","), (body[start:end] for start, end in ends), strict=True))
            await intake.writer.write_here(fields["scan_id"], BlobBatch(blobs, body))
            return message_response(None)

        def call(path: str, kind: Any, answer: Callable[[Any], Awaitable[object]]) -> web.RouteDef:
            async def handle(request: web.Request) -> web.Response:
                return message_response(await answer(await read_message(request, kind)))

            return web.post(path, handle)

        self._pids, self._channels, self._intake = list(channels), list(channels.values()), intake
        self._front, self._loads = front, Loads(1 + len(channels))
        routes = [
            route("PUT", "/copies/{scan_id}/{label}/{sizes}", write),
            *bands,
            call("/commits", Commit, intake.commit),
        ]
        routes += [call("/reads", list[str], lambda keys: ledger.transact(read=keys))]
        routes += [call("/reports", _Report, self._hear)]
        self._private = Front(routes, checks(lambda request, handler: handler(request)))

    def distribute(self, connection: socket.socket, unread: bytes = b"") -> None:
        if number := self._loads.choose():
            with contextlib.suppress(OSError):  # Its channel is full.
                _pass(self._channels[number - 1], _FOR_ANY + unread, connection)
                return connection.close()
        return self._front.adopt(connection, self._intake.context, unread)

    async def run(self) -> None:
        async def listen(channel: socket.socket) -> None:
            while passed := await _passed(channel):
                purpose, connection, unread = passed
                if purpose == _FOR_ANY:
                    self.distribute(connection, unread)
                else:
                    (self._front if purpose == _FOR_THE_OWNER else self._private).adopt(connection, None, unread)
            raise ChildProcessError("One of the store's processes has ended.")

        def shed(connection: socket.socket, unread: bytes) -> None:
            self.distribute(socket.socket(fileno=os.dup(connection.fileno())), unread)

        async def keep_shedding() -> None:
            async for load in _loads(self._intake.strain):
                self._loads.shares[0] = load
                # Time counts as planned, so that the owner's own stall is not held against a helper.
                for number in self._loads.pass_over_silent(_pause_s(load)):
                    self._intake.tally.held_back.set_running(False, number)
                self._front.shed(shed if self._loads.should_shed(0) else None)

        try:
            await run_together(keep_shedding(), *map(listen, self._channels))
        finally:
            for pid in self._pids:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
            await self._private.aclose()

    async def _hear(self, report: _Report) -> tuple[StoreOrders, bool]:
        intake = self._intake
        self._loads.hear(report.number, report.load)
        intake.tally.add(report.counts)
        intake.tally.helpers_cpu_s[report.number] = report.cpu_s
        intake.tally.held_back.set_running(report.is_holding_back, report.number)
        intake.meter.add(report.routes)
        intake.writer.packed += report.packed
        return intake.orders, self._loads.should_shed(report.number)


class Owner(Writer):
    """A helper's side. It stands in for the disk and for the ledger."""

    def __init__(self, node: StoreNode, stores: Stores, number: int, channel: socket.socket) -> None:
        super().__init__(node, stores, Drains(self.transact))
        self._number, self._channel, self._pool = number, channel, Pool(lambda _: "", dial=self._dial)

    async def write_here(self, scan_id: str, batch: BlobBatch) -> None:
        sizes = ",".join([str(len(blob)) for blob in batch.blobs.values()])
        await self._ask("PUT", f"/copies/{scan_id}/{batch.label}/{sizes}", batch.body)

    async def commit(self, commit: Commit) -> Saved:
        return await self._call("/commits", commit, Saved)

    async def transact(self, *, read: Sequence[str]) -> Outcome:
        return await self._call("/reads", read, Outcome)

    def bands(self, recent: RecentFrames, tally: Tally) -> web.RouteDef:
        async def serve(request: web.Request) -> web.Response:
            answer, lacking = recent.gather(asked := decode(message := await request.read(), BandRequest))
            if lacking:
                return web.Response(body=bytes(await self._ask("POST", "/bands", message)))
            tally.bands += len(asked.blobs)
            tally.band_bytes += len(answer)
            return web.Response(body=answer)

        return web.post("/bands", serve)

    async def _ask(self, method: str, path: str, body: Bytes) -> Bytes:
        return await self._pool.request(method, "//owner", path, body, timeout_s=_TIMEOUT_S)

    def pass_on(self, connection: socket.socket, unread: bytes, purpose: bytes = _FOR_THE_OWNER) -> None:
        _pass(self._channel, purpose + unread, connection)

    async def run(self, intake: Intake, front: Front) -> None:
        is_needed = asyncio.Event()

        async def listen() -> NoReturn:
            while passed := await _passed(self._channel, is_needed.set):  # Even for a lost one, it owes a report.
                front.adopt(passed[1], intake.context, passed[2])
            os._exit(0)  # Nothing that it holds was acknowledged.

        async def report(load: float | None) -> bool:
            tally, totals, packed = intake.tally, intake.meter.totals, intake.writer.packed
            figures = load, time.process_time(), tally.held_back.is_running, tally.take(), dict(totals), [*packed]
            totals.clear()
            packed.clear()
            with contextlib.suppress(Problem):
                news = _Report(self._number, *figures)
                orders, should_shed = await self._call("/reports", news, tuple[StoreOrders, bool])
                intake.obey(orders)
                front.shed(functools.partial(self.pass_on, purpose=_FOR_ANY) if should_shed else None)
                return True
            return False

        async def keep_reporting() -> None:
            """One that has no connection is silent, since the reports of many would use up a store that lacks CPU."""
            async for load in _loads(intake.strain):
                if not front.has_connections and not intake.tally.held_back.is_running:
                    is_needed.clear()
                    while not await report(None):  # Or the owner would take its silence for a pause.
                        await asyncio.sleep(_IDLE_REPORT_EVERY_S)
                    await is_needed.wait()
                    load = 0
                await report(load)

        await run_together(listen(), keep_reporting())

    async def _call(self, path: str, message: object, answer: type[T]) -> T:
        return msgspec.msgpack.decode(await self._ask("POST", path, msgspec.msgpack.encode(message)), type=answer)

    def _dial(self, _: str) -> socket.socket:
        near, far = socket.socketpair()
        with far:
            near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
            _pass(self._channel, _PRIVATE, far)
        return near


async def _loads(strain: Strain) -> AsyncIterator[float]:
    """Several times a second, how full this process's loop is. Its other threads have cores of their own."""
    load = 0.0
    while True:
        pause_s = _pause_s(load) * random.uniform(0.5, 1.5)  # Or it could fall in step with the period of a quota.
        began_s, had_s = time.monotonic(), time.thread_time()
        await asyncio.sleep(pause_s)
        took_s = time.monotonic() - began_s
        strain.note(took_s - pause_s)
        yield (load := (load + load_of((time.thread_time() - had_s) / took_s, took_s - pause_s)) / 2)


def _pause_s(load: float) -> float:
    return _REPORT_EVERY_S if load > _IDLE_LOAD else _IDLE_REPORT_EVERY_S


def load_of(core_share: float, late_s: float) -> float:
    """The loop's lateness counts too, since it may be waiting for its own threads, which share the interpreter's lock.

    A process that is late although it hardly runs is being denied a core. More processes would only add to the work.
    """
    return core_share + min(late_s / _FULLY_LATE_S, 1, _MOST_WAITING * core_share)


def _pass(channel: socket.socket, message: bytes, connection: socket.socket) -> None:
    if len(message) > _MOST_MESSAGE_BYTES:  # The receiver would cut it short without a word.
        raise OSError(errno.EMSGSIZE, os.strerror(errno.EMSGSIZE))
    socket.send_fds(channel, [message], [connection.fileno()])


async def _passed(
    channel: socket.socket, on_message: Callable[[], None] = lambda: None
) -> tuple[bytes, socket.socket, bytes] | None:
    """The next connection, with what it is and what was read from it. None once the other process has ended."""
    loop = asyncio.get_running_loop()
    while True:
        try:
            message, descriptors, _, _ = socket.recv_fds(channel, _MOST_MESSAGE_BYTES, 1)
        except ConnectionResetError:
            return None
        except BlockingIOError:
            loop.add_reader(channel, (readable := asyncio.Event()).set)
            try:
                await readable.wait()
            finally:
                loop.remove_reader(channel)
            continue
        if not message:
            return None
        on_message()
        if descriptors:  # Otherwise this process has too many open files.
            return message[:1], socket.socket(fileno=descriptors[0]), message[1:]
