"""The shell around the state machine, for as long as this coordinator leads: its clock, its writes and its waiters."""

import asyncio
import contextlib
import contextvars
import logging
import random
import time
from collections import deque
from collections.abc import Callable, Collection, Iterator, Sequence
from weakref import WeakKeyDictionary

from slicefarm.blobs.client import Stores
from slicefarm.blobs.manifests import MANIFEST_MISSING, ManifestReader
from slicefarm.coordinator.archive_timer import ArchiveTimer
from slicefarm.coordinator.core.admitting.accepting import SHORT_QUEUE
from slicefarm.coordinator.core.catalog_view import Entry
from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.core.fleet import STORE_LOST_S
from slicefarm.coordinator.core.health.reach import Promptness, reaches_more
from slicefarm.coordinator.core.notes import Topic
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.scan_values import UNLOADABLE, build_scan
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.writes import Write, take_batch
from slicefarm.coordinator.history import History, read_gaps, read_keys, read_values
from slicefarm.coordinator.leadership import DeposedError, Fence
from slicefarm.coordinator.manifests import ManifestWriter
from slicefarm.coordinator.packing import Packer
from slicefarm.coordinator.salvage import Salvage
from slicefarm.coordinator.series import GONE, SeriesShell
from slicefarm.coordinator.waiters import Waiters
from slicefarm.ledger.client import Ledger
from slicefarm.model.acquisitions import bound_name
from slicefarm.model.api import ScanStatus
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.events import EVENTS_PREFIX
from slicefarm.model.looking import LEASE_S
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import STALLED_PREFIX, ScanKeys
from slicefarm.model.segments import is_inner
from slicefarm.model.versions import APPEALS
from slicefarm.net.complaints import Complaints
from slicefarm.net.cores import Stopwatch
from slicefarm.net.loops import wait_until_set

log = logging.getLogger(__name__)

_TICK_HOLDS = 0.4
"""A tick's work grows with the workers, and so does the hold."""
_LONGEST_DELAY_S = 0.2
_ROUND_FACTOR, _LONG_QUEUE_FACTOR, _LONGEST_ROUND_S = 4, 20, 2.0
_BEAT_S = 0.2
_LEAST_WRITE_GAP_S = 0.003
_GAP_S_A_POLL, _LONGEST_POLL_GAP_S = 0.01, 0.025
"""Polls and slices that come together are gathered, to share a write. A lone caller or another change never waits."""
_SETTLE_S = 2.0
_PROOF, _PROOF_S = "a write has landed", 0.6
_LOADS_AT_ONCE = 8
_BUILDS_AT_ONCE = 2
"""Each thread takes its turns at the interpreter from the event loop."""
_LOOK_FOR_FEW_S = 0.3
_FEW_FRAMES = 64
_LOOK_UP_KEPT_S = 1.0
_WAKE_S = 0.05
_CLOCK_SLACK = 1.01
STATUS_LAG_S = 1.5
"""Bounds how far a status can trail an acknowledgement."""


class IsolatedError(DeposedError):
    """It reaches the ledger, but another coordinator can do better."""

    def __init__(self, reason: str, successor: str = "") -> None:
        super().__init__(reason)
        self.successor = successor


def _round_s(hold_s: float, took_s: float, scans: int) -> float:
    """From one round of scheduling to the next. A crowd reports only once a hold, and must get most of the time."""
    if hold_s <= HEARTBEAT_S:
        return min(_LONG_QUEUE_FACTOR * took_s, 2 * HEARTBEAT_S) if scans > SHORT_QUEUE else 0
    return max(hold_s - HEARTBEAT_S, min(_ROUND_FACTOR * took_s, _LONGEST_ROUND_S))


class Term:
    def __init__(self, farm: Farm, fence: Fence, ledger: Ledger, stores: Stores, loaded_at: float) -> None:
        """`loaded_at` is when the reading of the catalog began, which was the first look for every scan's frames."""
        self.farm, self.fence, self.ledger, self._loaded_at = farm, fence, ledger, loaded_at
        self.packer, self.history = Packer(), History(farm.catalog, ledger)
        self._reader, self.salvage = ManifestReader(stores), Salvage(farm.fleet, stores, ledger)
        self.stores, self.manifests = stores, ManifestWriter(self, stores)
        self.archive_timer, self._complaints = ArchiveTimer(farm.fleet, stores), Complaints(log)
        self.series, self._over = SeriesShell(self), False
        farm.took_over(time.time())
        self._clock_read_at = time.monotonic()
        self.for_scans = Stopwatch()
        """Of its ticks and its nodes' calls."""
        self.accepting_s = 0.0
        """The CPU time of the requests that have created something."""
        self.promptness = Promptness(time.monotonic, lambda: farm.fleet.idle_hold_s)
        self._write_due = asyncio.Event()
        self._change_due = asyncio.Event()
        self._settling = 0
        self._next_write = asyncio.Event()
        self._being_written: Sequence[Write] = []
        self._waiters, self._last_event = Waiters(), 0
        self.take_turn = self._waiters.take_turn
        self.began_at, self.viewed_at = loaded_at, dict[str, float]()
        """When a store was last told that each scan is there, for its viewers."""
        self._sought: set[str] = set()
        self._finding: asyncio.Task[list[Entry] | Problem] | None = None
        self._loading: dict[str, asyncio.Task[Stored | Problem]] = {}
        self._loaders = asyncio.Semaphore(_LOADS_AT_ONCE)
        self._builders = asyncio.Semaphore(_BUILDS_AT_ONCE)
        self._looking: dict[Stored, asyncio.Event] = {}
        self._looked_at: WeakKeyDictionary[Stored, float] = WeakKeyDictionary()

    def read_clock(self) -> None:
        """Before an event that starts or ends a tail, since after a pause that may come before the next tick."""
        before, self._clock_read_at = self._clock_read_at, time.monotonic()
        self.farm.clock_advanced(self._clock_read_at - before)
        self.farm.wall_clock_read(time.time())

    def act(self) -> None:
        """Carries out what the farm's last events asked for."""
        while self.farm.changed:
            self._waiters.wake(self.farm.changed.pop())
        if self._last_event != (last_event := self.farm.catalog.indexes.last_event()):
            self._last_event = last_event
            self._waiters.wake(EVENTS_PREFIX)
        if self.farm.catalog.writes:
            self._write_due.set()
        if any(write.put or write.delete_prefixes for write in self.farm.catalog.writes):
            self._change_due.set()
        self.series.act()
        for note in self.farm.notes:
            log.log(note.level, note.text, extra={"event": note.event, **note.fields})
        self.farm.notes.clear()

    async def settle(self) -> None:
        """Returns once every change so far is in the ledger, by a write that began after this call.

        So whatever was read from the farm before the call is durable, and was read while this coordinator led.
        """
        self.act()
        self._write_due.set()
        self._settling += 1
        try:
            async with asyncio.timeout(0 if self._over else _SETTLE_S):
                await self._next_write.wait()
        except TimeoutError:
            raise unavailable("This coordinator cannot prove that it still leads.") from None

    async def await_proof(self) -> None:
        """A busy leader's write may be late. If it refused its nodes meanwhile, their retries would keep it busy."""
        await self.until(_PROOF, lambda: self.fence.probably_leads, _PROOF_S)

    def vouches_for(self, scan_id: str, rows: Collection[int]) -> bool:
        """Whether the ledger has these published slices, and no other coordinator can have deleted them."""
        writes = (*self._being_written, *self.farm.catalog.writes)
        unlanded = (run.entries for write in writes if (run := write.run) and run.scan_id == scan_id)
        return not self._over and self.fence.holds_read_lease and all(run.keys().isdisjoint(rows) for run in unlanded)

    async def changed(self, topic: Topic, timeout_s: float) -> None:
        self.act()
        await self._waiters.wait(topic, 0 if self._over else timeout_s)

    async def until(self, topic: Topic, condition: Callable[[], object], timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        while not condition() and not self._over and time.monotonic() < deadline:
            await self.changed(topic, deadline - time.monotonic())

    async def outlast_viewers(self, name: str) -> None:
        """Returns once no store can still go by this leader's word, or an earlier one's, that the scan is there."""
        self.act()
        await asyncio.sleep(self.viewed_at.get(name, self.began_at) + LEASE_S * _CLOCK_SLACK - time.monotonic())

    def end(self) -> None:
        self._over = True
        self._waiters.wake_all()

    async def entry(self, name: str) -> Entry | None:
        """None if the name is free. It stays so until the caller next waits."""
        catalog = self.farm.catalog
        while not (entry := catalog.entry(name)) and name not in catalog.free_names:
            self._sought.add(name)
            if not self._finding or self._finding.done():  # It is no one group's call, and outlasts those who leave.
                self._finding = asyncio.create_task(self._find(), context=contextvars.Context())
            if isinstance(found := await asyncio.shield(self._finding), Problem):
                raise Problem(found.status, found.code, found.detail, found.extra)
        return entry

    async def _find(self) -> list[Entry] | Problem:
        """Looks up all names that are sought. Only one runs at a time, or a header could change while it is read."""
        catalog = self.farm.catalog
        names, self._sought = [name for name in self._sought if name not in catalog.free_names], set()
        try:
            headers = await self.history.headers(names)
        except Problem as problem:
            return problem
        return self.farm.names_looked_up(names, headers)

    async def scan(self, name: str) -> Stored:
        """Raises 404 or 410. A scan that is not in memory is read, which raises a 503 if that fails."""
        catalog, entry = self.farm.catalog, await self.entry(name)
        scan_id = catalog.header(name).id
        if scan := catalog.in_memory(scan_id):
            return scan
        assert entry
        if name not in self._loading:  # All who ask share one attempt, since it may last until its time limit.
            self._loading[name] = asyncio.create_task(self._load(entry))
        outcome = await asyncio.shield(self._loading[name])
        catalog.header(name)  # It may have been deleted meanwhile.
        if isinstance(outcome, Problem):
            raise Problem(outcome.status, outcome.code, outcome.detail, outcome.extra)
        return outcome

    async def scan_or_series(self, name: str) -> Scan | Series:
        """As `scan`, for a name that a user gave. That is never a segment's."""
        scan = await self.scan(name)
        assert isinstance(scan, Scan | Series)
        return scan

    async def _load(self, entry: Entry) -> Stored | Problem:
        """A failure is returned, since nobody may be left to hear of it."""
        try:
            values, is_salvaged = await self._values(entry)
            try:
                built = await self._build(entry, values)
            except Problem as problem:  # A damaged ledger may have lost what a spare manifest still has.
                may_have_spare = problem.code == UNLOADABLE and entry.header.ended and not entry.header.manifest
                if not may_have_spare or not (spare := await self.salvage.other_manifest(entry.header)):
                    raise
                built, is_salvaged = await self._build(entry, spare), True
            scan = self.farm.scan_loaded(entry, built, is_salvaged)
        except Problem as problem:
            return problem
        finally:
            del self._loading[entry.name]
        self.act()
        return scan

    async def _build(self, entry: Entry, values: dict[str, bytes]) -> Stored:
        async with self._builders:
            return await asyncio.to_thread(build_scan, entry.name, self.farm.catalog.header(entry.name), values)

    async def _values(self, entry: Entry) -> tuple[dict[str, bytes], bool]:
        """With whether they are from another manifest than the one that its header names."""
        stores, scan_id = self.farm.fleet.stores, entry.header.id
        if not (manifest := entry.header.manifest):
            async with self._loaders:
                values = await read_values(self.ledger, scan_id)
            await self.settle()  # Had another leader compacted the scan meanwhile, the pages would not add up.
            return values, False
        running = [store for store in stores if stores[store].node.zone == "tier" and not stores[store].lost]
        try:
            return await self._reader.read(scan_id, manifest, running), False
        except Problem as problem:
            if problem.code != MANIFEST_MISSING or not (other := await self.salvage.other_manifest(entry.header)):
                raise
            return other, True

    async def name_of(self, name: str, scan_id: str) -> str:
        """Of a scan that a re-run refers to. After the ledger's loss, another may have taken the name that it had."""
        if not (entry := await self.entry(name)) or entry.header.id == scan_id:
            return name
        for renamed in await self.history.named([scan_id]):
            return renamed
        raise Problem(404, "unknown_scan", f"The scan that was called {name!r} is gone, and another has its name.")

    async def sources_of(self, scan: Stored) -> tuple[Stored | None, Stored | None]:
        """The scan that holds this one's frames, which may be itself, and any that lends it flats.

        The first is None if either was deleted, or cannot be found.
        """
        source, lender = scan.header.rerun_of, scan.header.flats_from
        try:
            if origin := scan.origin:
                source = source and await self.name_of(source, origin.scan_id)
                lender = lender and await self.name_of(lender, origin.lender_id)
            return await self.scan(source) if source else scan, await self.scan(lender) if lender else None
        except Problem as problem:
            if problem.code not in GONE:
                raise
            return None, None

    async def status(self, name: str, listing_frames: bool = True) -> ScanStatus:
        """It waits for the first manifest and the tail of a scan that has just ended."""
        while (owed := self.manifests.owes_first(scan := await self.scan(name))) or scan in self.farm.tails.ending:
            await (self.manifests.require_first(scan) if owed else self.settle())
        if listing_frames:
            await self.series.learn_gaps(scan)
        return self.farm.statuses.of(scan, listing_frames)

    async def with_sources(self, *statuses: ScanStatus) -> list[ScanStatus]:
        """Each re-run's status then says what has become of its frames."""
        sources = await self.history.headers([name for s in statuses for name in (s.rerun_of, s.flats_from) if name])
        return [self.farm.losses.shown_in_rerun(status, sources) for status in statuses]

    def running_tier(self) -> list[str]:
        """The stores that can reach the archive, in random order. Raises a 503 if there is none."""
        names = self.farm.fleet.running_tier()
        if not names:
            raise unavailable("No store of the tier was heard from just now.")
        return random.sample(names, len(names))

    async def look_for_frames(self, scan: Stored, since_s: float = 0) -> None:
        """Finds saved frames whose store never told us, unless a look began in the last `since_s` by the real clock."""
        if not scan.may_have_unseen_frames:
            return
        stored, oldest = RecordSet(scan.id), time.monotonic() - since_s
        # Loading a series does not find the segments that began under no leader, so it counts as no look.
        while self._looked_at.get(scan, oldest if isinstance(scan, Series) else self._loaded_at) <= oldest:
            if under_way := self._looking.get(scan):  # A lock would let its waiters through one by one.
                await under_way.wait()
                continue
            began, self._looking[scan], had_ended = time.monotonic(), asyncio.Event(), scan.header.ended
            try:
                if had_ended and isinstance(scan, Series):
                    await self.settle()  # This look is its last, so no store may add a flat behind it.
                blocks = await read_gaps(self.ledger, stored, scan.unsaved.masks, scan.unsaved.first_projection)
                if isinstance(scan, Series):
                    if scan.header.ended != had_ended:
                        continue
                    await self.series.look_for_projections(scan)
                if scan.header.binds and not scan.acquisition and (blocks or scan.saved_frames):
                    for name in (await read_keys(self.ledger, [ScanKeys(scan.id).acquisition])).values():
                        self.farm.frames.bound(scan, bound_name(name))
            finally:
                self._looking.pop(scan).set()
            self.read_clock()
            found, at = stored.records_in(blocks, only=scan.unsaved), stored.added_at(blocks)
            self.farm.frames.looked_for(scan, found, time.monotonic() - began, at)
            self._looked_at[scan] = began
            self.act()
            return

    async def keep_writing(self) -> None:
        while True:
            await wait_until_set(self._write_due, _BEAT_S)
            self._write_due.clear()
            self._change_due.clear()
            gap_s, self._settling = min(_GAP_S_A_POLL * (self._settling - 1), _LONGEST_POLL_GAP_S), 0
            written, self._next_write = self._next_write, asyncio.Event()
            self.read_clock()
            flush = self.farm.take_writes()
            self._being_written, pending = flush.writes, deque(flush.writes)
            while (batch := take_batch(pending)) and pending:
                await self.fence.commit(batch)
            landed_at = await self.fence.commit(batch, self.farm.clocks.own_at(self.farm.unix_s))
            self._being_written = []
            written.set()
            self._waiters.wake(_PROOF)
            self.read_clock()
            self.farm.writes_landed(flush, landed_at)
            for scan in flush.ending:
                self.manifests.begin_first(scan)
            del flush, batch  # Their writes keep scans in memory.
            self.act()
            await asyncio.sleep(_LEAST_WRITE_GAP_S)
            if gap_s > 0:
                await wait_until_set(self._change_due, gap_s)

    async def keep_time(self) -> None:
        """The farm's clock stands while this process is paused or cut off, so that it blames nobody for that."""
        fleet, last, round_at = self.farm.fleet, time.monotonic(), 0.0
        while True:
            await asyncio.sleep(tick_s := _TICK_HOLDS * fleet.hold_s)
            elapsed_s, last = time.monotonic() - last, time.monotonic()
            self.read_clock()
            if self.fence.probably_leads:
                began_s = time.thread_time()
                self.farm.time_passed(min(elapsed_s, tick_s + _LONGEST_DELAY_S), is_round := last >= round_at)
                if is_round:
                    round_at = last + _round_s(fleet.hold_s, time.monotonic() - last, len(self.farm.catalog.open))
                self.act()
                self.for_scans.total_s += time.thread_time() - began_s
            if elapsed_s > tick_s + _LONGEST_DELAY_S or not self.fence.probably_leads:
                self.promptness.stalled()
            if (appeal := self.fence.take_appeal()) and reaches_more(appeal, self.promptness, fleet):
                waiting = " and ".join(f"{count} of the {role}s" for role, count in appeal.waiting.items())
                raise IsolatedError(f"{waiting} reach only {appeal.standby}", appeal.standby)
            is_deaf = len(fleet.members.coordinators) > 1 and all(store.lost for store in fleet.stores.values())
            if is_deaf and self.stores.handshake.version < APPEALS:
                raise IsolatedError(f"no store was heard for {STORE_LOST_S:g} s")
            if self.farm.roll_call.has_a_better_leader:
                raise IsolatedError("its certificate has expired, or its disk hangs")

    async def keep_looking_for_frames(self) -> None:
        """A scan that is about to end is looked at often, since a missed one would add to its tail."""
        while True:
            await asyncio.sleep(_LOOK_FOR_FEW_S)
            for scan in self.farm.catalog.active():
                is_ending = len(scan.unsaved) <= min(_FEW_FRAMES, max(1, scan.declared.fps * STATUS_LAG_S))
                with self._complaints.noting("Cannot look for a scan's frames", Exception):
                    await self.look_for_frames(scan, 0 if is_ending else STATUS_LAG_S)

    async def keep_waking_stalled_scans(self) -> None:
        """Those that a store has reported frames of. Loading one makes it active. Resent frames are read here too."""
        to_load = self.farm.frames.to_load
        while True:
            await asyncio.sleep(_WAKE_S)
            scan_ids = [to_load.pop() for _ in range(len(to_load))]
            with self._waking(scan_ids):
                for name, header in (await self.history.named(scan_ids)).items():
                    with self._waking([header.id]):
                        if not header.ended:
                            await self.look_for_frames(await self.scan(name))

    @contextlib.contextmanager
    def _waking(self, scan_ids: list[str]) -> Iterator[None]:
        """After a passing trouble they are tried again at once, and after any other when they next get a frame."""
        try:
            yield
        except Exception as error:
            self._complaints.add("Cannot wake stalled scans yet", error)
            if isinstance(error, Problem) and error.status == 503:
                self.farm.frames.to_load.update(scan_ids)

    async def keep_looking_up_kept_scans(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_UP_KEPT_S)
            if scan_ids := list(self.farm.kept.to_look_up):
                with self._complaints.noting("Cannot look up the scans that workers keep bands of"):
                    entries = await asyncio.gather(*map(self.entry, await self.history.named(scan_ids)))
                    self.farm.kept.looked_up(scan_ids, filter(None, entries))

    async def keep_looking_at_stalled_scans(self) -> None:
        """For frames that no store told us of. The first round is quick, since the last leader may have been told."""
        pause_s = 0.0
        while True:
            with self._complaints.noting("Cannot look at the stalled scans"):
                if self.farm.catalog.indexes.count("stalled"):
                    async for _, header in self.history.indexed(STALLED_PREFIX):
                        if is_inner(header.id):  # Its series looks at it.
                            continue
                        stored = RecordSet(header.id)
                        saved = stored.records_in(await self.ledger.read_prefix(stored.blocks))
                        if (
                            header.is_series
                            or not (header.summary and header.reserved_bytes)
                            or len(saved) > header.summary.saved_frames
                            or len(saved) == header.summary.frames  # A rebuild had halted it.
                        ):
                            self.farm.frames.to_load.add(header.id)
                        await asyncio.sleep(pause_s)
                pause_s = _LOOK_FOR_FEW_S
            await asyncio.sleep(_LOOK_FOR_FEW_S)
