"""What a store tells the coordinator. These are hints that save time; the ledger and the disk hold the truth."""

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import secrets
import time
from collections import deque
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from slicefarm.blobs.client import Stores
from slicefarm.model.changes import Nodes, digest_of_places
from slicefarm.model.clocks import Clocks, Moment
from slicefarm.model.errors import Problem
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.messages.stores import PendingFrames, SavedFrames, StoreOrders, StoreReport
from slicefarm.model.nodes import StoreNode
from slicefarm.model.records import Record, digest_of
from slicefarm.net.complaints import Complaints
from slicefarm.net.cores import thread_runnable_s
from slicefarm.net.cpus import machine_boot, own_cpus
from slicefarm.net.leader import LeaderClient
from slicefarm.net.loops import wait_until_set
from slicefarm.net.memory_limit import total_bytes
from slicefarm.net.reach import Abridger
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.saving.copies import CopyWriter

_LEAST_GAP_S = 0.02
_QUIET_S, _LATENESS_FADES_S = 2.0, 4.0
_TIME_LINK_EVERY_S, _TIMED_BYTES = 4.0, 1 << 18
_MOST_UNREPORTED = 20_000
"""Frames. The leader finds older ones in the ledger."""
_MOST_PENDING = 1024
_TERMS_READ = 3


class Outbox:
    def __init__(self, store: str = "") -> None:
        self.saved: deque[SavedFrames] = deque()
        self.pending, self.ending = deque[PendingFrames](maxlen=_MOST_PENDING), frozenset[str]()
        self._unreported = 0
        boot_id = machine_boot()  # The monotonic clock outlasts this process.
        self.clocks = Clocks(digest_of(store.encode(), boot_id)[:12], _TERMS_READ)
        self.to_repair: set[str] = set()
        self.link_rates = deque[float](maxlen=3)
        self._written_at: dict[str, float] = {}
        self.has_news, self.unhurried = asyncio.Event(), frozenset[str]()
        self.complaints, self.ledger_trouble = Complaints(logging.getLogger(__name__)), ""
        self._ledger_late = 0.0, 0.0

    def now(self) -> Moment:
        return self.clocks.at(time.monotonic())

    def note_ledger(self, trouble: str) -> None:
        """Without the ledger, a store takes no frame and serves no reader."""
        self.ledger_trouble = trouble

    @contextlib.contextmanager
    def timing_ledger(self, may_wait_s: float) -> Iterator[None]:
        due_s = time.monotonic() + may_wait_s
        try:
            yield
        finally:
            if (late_s := time.monotonic() - due_s) >= self.ledger_late_s:
                self._ledger_late = late_s, time.monotonic()

    @property
    def ledger_late_s(self) -> float:
        late_s, at_s = self._ledger_late
        return late_s * math.exp((at_s - time.monotonic()) / _LATENESS_FADES_S)

    def frames_saved(
        self, scan_id: str, records: dict[str, Record], just_now: bool = False, acquisition: str | None = None
    ) -> None:
        self.saved.append(SavedFrames(scan_id, records, self.now() if just_now else None, acquisition))
        self._unreported += len(records)
        while self._unreported > _MOST_UNREPORTED:
            self._unreported -= len(self.saved.popleft().records)
        if scan_id not in self.unhurried:
            self.has_news.set()

    def frames_pending(self, pending: PendingFrames) -> None:
        self.pending.append(pending)
        self.has_news.set()

    def take_saved(self) -> list[SavedFrames]:
        self._unreported = 0
        return [self.saved.popleft() for _ in range(len(self.saved))]

    def copy_written(self, scan_id: str) -> None:
        """Any thread may call this, and add to `to_repair`."""
        self._written_at[scan_id] = time.monotonic()

    def take_quiet_scans(self) -> list[str]:
        quiet = [scan_id for scan_id, at in self._written_at.copy().items() if time.monotonic() - at > _QUIET_S]
        for scan_id in quiet:
            del self._written_at[scan_id]
        return quiet


async def keep_reporting(
    node: StoreNode,
    cores: int,
    leader: LeaderClient,
    stores: Stores,
    outbox: Outbox,
    disk: Disk,
    writer: CopyWriter,
    tally: Tally,
    obey: Callable[[StoreOrders], None],
    viewing_is_silent: Callable[[], bool] = lambda: False,
) -> None:
    boot, rates, runnable_s, memory_bytes = secrets.token_hex(8), None, 0.0, total_bytes()
    places, is_at_odds = functools.lru_cache(1)(lambda _: digest_of_places(stores.members.nodes)), False
    abridger, terms = Abridger(), set[str]()
    while True:
        while disk.pulse.is_dead:  # The leader then treats its copies as those of any store that is down.
            await asyncio.sleep(HEARTBEAT_S)
        outbox.has_news.clear()
        unable = disk.pulse.trouble or writer.partners.trouble
        report = StoreReport(
            name=node.name,
            boot=boot,
            free_bytes=int(disk.last_free_bytes * node.disk_share),
            total_bytes=int(disk.total_bytes * node.disk_share),
            cores=cores,
            cpus=own_cpus(),
            memory_bytes=memory_bytes,
            cpu_s=time.process_time(),
            runnable_s=(runnable_s := thread_runnable_s() or runnable_s),
            bands=tally.bands,
            band_bytes=tally.band_bytes,
            slice_bytes=tally.slice_bytes,
            reads=tally.reads,
            disk_bytes=writer.disk_bytes,
            disk_busy_s=writer.disk_busy.total_s,
            frames=tally.frames,
            frame_bytes=tally.frame_bytes,
            held_back_s=tally.held_back.total_s,
            under_way_bytes=tally.under_way_bytes,
            packed=[writer.packed.popleft() for _ in range(len(writer.packed))],
            rates=rates,
            write_s=disk.pulse.write_s,
            link_bytes_per_s=max(outbox.link_rates, default=0),
            takes_writes=not unable,
            trouble=unable or outbox.ledger_trouble or disk.complaints.recent or outbox.complaints.recent,
            viewing_is_silent=viewing_is_silent(),
            saved=outbox.take_saved(),
            pending=[outbox.pending.popleft() for _ in range(len(outbox.pending))],
            sent_at=outbox.now(),
            reaches=frozenset(stores.greeter.reached | leader.greeter.reached),
            answering=stores.greeter.answering | leader.greeter.answering | {node.name},
            ledger_late_s=outbox.ledger_late_s,
            lagging=stores.paths.lagging,
            members=stores.members.digest,
            node=node,
            nodes=Nodes.of(stores.members.nodes) if is_at_odds else None,
            to_repair=[outbox.to_repair.pop() for _ in range(len(outbox.to_repair))],
            to_tidy=outbox.take_quiet_scans(),
        )
        asked_s = time.monotonic()
        orders = await leader.call("/stores", abridger.abridged(report, terms, stores.handshake.version), StoreOrders)
        terms = set(orders.sent_at)  # The leader's clock has the name of its term.
        rates, outbox.unhurried, outbox.ending = orders.rates, orders.unhurried, orders.ending
        outbox.clocks.heard(orders.sent_at, time.monotonic())
        obey(replace(orders, members=orders.members or stores.members.changes, asked_s=asked_s))
        is_at_odds = orders.places not in ("", places(stores.members.digest))
        soonest_s = time.monotonic() + _LEAST_GAP_S
        await wait_until_set(outbox.has_news, _LEAST_GAP_S + HEARTBEAT_S)
        if (left_s := soonest_s - time.monotonic()) > 0:
            await asyncio.sleep(left_s)


async def keep_timing_link(node: StoreNode, stores: Stores, outbox: Outbox) -> None:
    """With one peer after the other, so that the best of the last few rates is this store's own."""
    for turn in itertools.count(secrets.randbelow(1000)):
        await asyncio.sleep(_TIME_LINK_EVERY_S)
        members = stores.members
        if peers := [
            it for it in members.in_zone(node.zone) if members.machines([it, node.name]) == 2 and not stores.is_down(it)
        ]:
            peer, began = peers[turn % len(peers)], time.monotonic()
            with contextlib.suppress(Problem):
                await asyncio.gather(stores.put_noise(peer, _TIMED_BYTES), stores.get_noise(peer, _TIMED_BYTES))
                outbox.link_rates.append(_TIMED_BYTES / max(1e-6, time.monotonic() - began))
