"""The leader's real shells, on stores and an archive that live in memory. Time jumps whenever all of them wait."""

import asyncio
import contextlib
import functools
import inspect
import random
import selectors
import time
from collections import Counter, defaultdict
from types import SimpleNamespace
from unittest.mock import patch

from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION, TARGET_FAILED, ArchiveCheck, Listing, summary_of
from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.leadership import Standby
from slicefarm.coordinator.loading import Loader
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.callbacks import keep_asking_for_archive
from slicefarm.coordinator.upkeep.caretaker import Caretaker
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.moments import has_attended, unattended
from slicefarm.model.placement import Offer, place
from slicefarm.model.records import Record, blob_name
from slicefarm.model.versions import KNOWN
from slicefarm.net.loops import run_together
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import ENGINE, Stage, config, settings

SMALL = settings(rows=4, columns=16, angles=12)
DISK_BYTES = 1000 * SMALL.frame_bytes


def size_of(blob):
    """As much as admission reckons with."""
    return {"manifest": 0, "slices": SMALL.packed_slice_bytes}.get(blob.partition(".")[0], SMALL.frame_bytes)


class MemoryStores(Stores):
    handshake = SimpleNamespace(version=KNOWN.newest)

    def __init__(self, cluster):
        super().__init__(None, cluster, "tier")
        self.held = defaultdict(lambda: defaultdict(set), {store: defaultdict(set) for store in self.members})
        self.archive, self.manifests, self.tickets = defaultdict(set), {}, Counter()
        self.stopped, self.calls, self.copy_s = set(), Counter(), 0.01
        self.attended = defaultdict(lambda: dict([MemoryLedger.last_call]))
        self.is_mounted, self.archive_s = True, 0.05
        """From 30 s on, a request to the archive times out."""

    def free_bytes(self, store):
        return DISK_BYTES - sum(size_of(blob) for blobs in self.held[store].values() for blob in blobs)

    async def _reach(self, store, call):
        self.calls[call] += 1
        await asyncio.sleep(random.uniform(0.001, 0.005))
        if store in self.stopped:
            raise unavailable("No answer.")

    async def _reach_archive(self, store, call):
        await asyncio.sleep(min(30, self.archive_s))
        await self._reach(store, call)
        if not self.is_mounted or self.archive_s >= 30:
            raise unavailable("It is not mounted.")

    def _take(self, store, scan_id, blob):
        if store in self.stopped or self.free_bytes(store) < size_of(blob):
            raise Problem(503, TARGET_FAILED, "It is full, or away.")
        self.held[store][scan_id].add(blob)

    async def list_scans(self, store):
        await self._reach(store, "list_scans")
        return [scan_id for scan_id, blobs in self.held[store].items() if blobs]

    async def summarise(self, store, scan_ids):
        await self._reach(store, "summarise")
        return {scan_id: summary_of(self.held[store][scan_id]) for scan_id in scan_ids}

    async def list_blobs(self, store, scan_id):
        await self._reach(store, "list_blobs")
        self.tickets[store, scan_id] += 1
        return Listing(set(self.held[store][scan_id]), set(), str(self.tickets[store, scan_id]))

    async def verify(self, store, scan_id, blobs, largest_bytes=0):
        await self._reach(store, "verify")
        return [blob for blob in blobs if blob in self.held[store][scan_id]]

    async def copy(self, store, request):
        await asyncio.sleep(self.copy_s * len(request.blobs))
        await self._reach(store, "copy")
        for blob in (blobs := self.held[store][request.scan_id].intersection(request.blobs)):
            self._take(request.to, request.scan_id, blob)
        return len(blobs)

    async def put_copy(self, store, scan_id, batch):
        await self._reach(store, "put_copy")
        for name, blob in batch.blobs.items():
            self._take(store, scan_id, name)
            self.manifests[name] = bytes(blob)

    async def read_manifest(self, store, request, size_bytes):
        await self._reach(store, "read_manifest")
        places = [self.held[store], *[self.archive] * self.is_mounted]
        return self.manifests[request.blob] if any(request.blob in it[request.scan_id] for it in places) else None

    async def drop(self, store, request):
        await self._reach(store, "drop")
        if request.ticket != str(self.tickets[store, request.scan_id]):
            raise unavailable("It was listed again since.")
        self.held[store][request.scan_id].difference_update(request.blobs)

    async def bury(self, store, tombstone):
        await self._reach(store, "bury")

    async def erase(self, store, request):
        await self._reach(store, "erase")
        return self._erase(store, self.held[store], request)

    def _erase(self, place, held, request):
        if attended := has_attended(self.attended[place], request.deleted_at):
            held.pop(request.scan_id, None)
        elif held[request.scan_id]:
            raise unattended(place)
        return attended

    async def write_to_archive(self, store, request):
        await self._reach_archive(store, "write_to_archive")
        self.archive[request.scan_id] |= self.held[store][request.scan_id].intersection(request.blobs)

    async def check_archive(self, store, request):
        await self._reach_archive(store, "check_archive")
        if request.description:
            self.archive[request.scan_id].add(ARCHIVE_DESCRIPTION)
        return ArchiveCheck({blob: 2 * (blob in self.archive[request.scan_id]) for blob in request.blobs})

    async def list_archive(self, store):
        await self._reach_archive(store, "list_archive")
        return [scan_id for scan_id, blobs in self.archive.items() if blobs]

    async def list_archived_blobs(self, store, scan_id):
        await self._reach_archive(store, "list_archived_blobs")
        return set(self.archive[scan_id])

    find_in_archive = list_archived_blobs

    async def erase_from_archive(self, store, request):
        await self._reach_archive(store, "erase_from_archive")
        self._erase("archive", self.archive, request)


class World(Stage):
    def __init__(self, **fields):
        self.disks, self.boots, self.troubles = MemoryStores(config(**fields)), Counter(), {}
        self.ids, self.blobs, self.term, self._leading = {}, {}, None, None
        """By the scan's name. The second has all that was acknowledged or published, until the scan is deleted."""
        super().__init__(**fields)
        self.disks.members = self.config.membership

    def stores_report(self):
        for store in sorted(self.disks.members.keys() - self.disks.stopped):
            fields = {"free_bytes": int(self.disks.free_bytes(store)), "total_bytes": DISK_BYTES, "rates": self.rates}
            fields |= {"boot": str(self.boots[store]), "trouble": self.troubles.get(store, "")}
            self.farm.store_reported(StoreReport(name=store, **fields))

    async def take_over(self):
        if self._leading:
            self._leading.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await self._leading
        loader = Loader(ledger := MemoryLedger(self.ledger))
        fence = await Standby(ledger, "leader", loader).win()
        self.farm = Farm(self.config, await loader.finish(fence), ENGINE, fence.term)
        self.term = term = Term(self.farm, fence, ledger, self.disks, loader.began_at)
        asking = [keep_asking_for_archive(self.farm, self.disks, s) for s in self.disks.members]
        loops = term.keep_writing(), term.keep_time(), self._keep_reporting(), Caretaker(term).run(), *asking
        self._leading = asyncio.create_task(run_together(*loops))
        await self.until(lambda: self.farm.staffing.admitting)

    async def _keep_reporting(self):
        while True:
            self.stores_report()
            for name in self.workers:
                self.report(name, [(task, 0) for task in self.tasks(name)])
            await asyncio.sleep(0.25)

    async def until(self, condition, within_s=60):
        deadline = time.monotonic() + within_s
        while not condition():
            assert not self._leading.done(), self._leading.result()
            assert time.monotonic() < deadline, f"Not within {within_s} s"
            await asyncio.sleep(0.05)

    async def come_to_rest(self, within_s=120):
        await asyncio.sleep(4)
        await self.until(lambda: not self.farm.audits.pending, within_s)

    def stop(self, *stores):
        self.disks.stopped.update(stores)

    def start(self, store, empty=False):
        self.disks.stopped.discard(store)
        self.boots[store] += 1
        if empty:
            self.disks.held[store].clear()

    def open(self, angles=12):
        scan = self.accept(name := f"g/{len(self.ids)}", settings(rows=4, columns=16, angles=angles))
        self.ids[name], self.blobs[name] = scan.id, set()
        return scan

    def write(self, scan, slot):
        """As a store does, it passes over those that are silent, full or draining."""
        disks, blob = self.disks, blob_name(slot, "d1")
        stores = sorted(disks.members.keys() - disks.stopped - self.farm.fleet.draining)
        offers = [Offer(store) for store in stores if disks.free_bytes(store) >= size_of(blob)]
        holders = tuple(place(disks.members, 2, random.sample(offers, len(offers))))
        assert len(holders) == 2, f"There is no room for an accepted scan: {self.fills()}"
        for store in holders:
            disks.held[store][scan.id].add(blob)
        self.blobs[scan.name].add(blob)
        return holders

    async def send(self, scan):
        for slot in list(scan.unsaved):
            self.farm.frames.seen(scan, {slot: Record("d1", self.write(scan, slot))})
        self.farm.catalog.save_records(scan, list(scan.records))
        for row in range(4):
            self.result("w0", scan, row, holders=self.write(scan, f"slices/{row}"))
        self.stores_report()
        await self.term.status(scan.name)
        return scan.name

    async def run_scans(self, count):
        return [await self.send(self.open()) for _ in range(count)]

    async def archive(self, *names):
        for name in names:
            self.farm.upkeep.archiving_requested(await self.term.scan(name))
        await self.term.settle()

    async def delete(self, *names, at=MemoryLedger.last_call):
        for name in names:
            entry = await self.term.entry(name)
            self.farm.lifecycle.scan_deleted(self.farm.catalog.in_memory(entry.header.id) or entry, at)
            del self.blobs[name]
        await self.term.settle()

    async def drain(self, store, draining=True):
        self.farm.upkeep.draining_requested(store, draining)
        await self.term.settle()

    def is_drained(self, store):
        return self.farm.fleet.stores[store].scans_to_move == []

    def fills(self):
        return [1 - self.disks.free_bytes(store) / DISK_BYTES for store in self.disks.members]

    def holders(self, name, blob, but=()):
        return {store for store, held in self.disks.held.items() if blob in held[self.ids[name]] and store not in but}

    def copies(self, *names, but=()):
        """The numbers of copies that the blobs of these scans, or of all, have on running stores."""
        but = {*but, *self.disks.stopped}
        return {len(self.holders(name, blob, but)) for name in names or self.blobs for blob in self.blobs[name]}

    def racks(self):
        """The numbers of racks that the blobs are in."""
        return {self.disks.members.racks(self.holders(name, blob)) for name in self.blobs for blob in self.blobs[name]}

    def is_on_stores(self, name):
        return any(held[self.ids[name]] for held in self.disks.held.values())

    def is_in_archive(self, name):
        return bool(self.disks.archive[self.ids[name]])

    def has_moved(self, name):
        return self.blobs[name] <= self.disks.archive[self.ids[name]] and not self.is_on_stores(name)


async def world_of(**fields):
    await (world := World(**fields)).take_over()
    return world


class _Jumping(selectors.DefaultSelector):
    now_s = 1000.0

    def select(self, timeout=None):
        assert timeout is not None, "Everything waits for ever"
        self.now_s += timeout + 1e-6
        return []


def in_no_time(story):
    """Turns an asynchronous test with no I/O into a plain one, whose waits cost nothing."""

    async def at_once(work, *arguments, **options):
        await asyncio.sleep(0)
        return work(*arguments, **options)

    def test(*arguments, **options):
        clock, state = _Jumping(), random.getstate()
        random.seed(0)
        with (
            patch("time.monotonic", lambda: clock.now_s),
            patch("time.clock_gettime", lambda _: clock.now_s),
            patch("asyncio.to_thread", at_once),
            asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(clock)) as runner,
        ):
            runner.run(story(*arguments, **options))
        random.setstate(state)

    functools.update_wrapper(test, story).__signature__ = inspect.signature(story)
    del test.__wrapped__  # Or it would be taken for an asynchronous one.
    return test
