"""Runs a worker: loops that fetch, compute and return side by side, and one that keeps in touch with the coordinator.

Everything here can be computed again from saved frames, so a worker keeps nothing on disk and may die at any moment.
"""

import asyncio
import contextlib
import gc
import itertools
import logging
import math
import secrets
import time
import traceback
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from slicefarm.blobs.client import Stores
from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.blobs.protocol import Priority
from slicefarm.blobs.slices import Packed
from slicefarm.model.config import ClusterConfig, WorkerSettings
from slicefarm.model.engines import VERSIONS
from slicefarm.model.errors import Problem
from slicefarm.model.messages.probes import LinkProbe
from slicefarm.model.messages.work import Failure, Result, Searched, Task
from slicefarm.model.messages.workers import WINDOW_S, Part, Usage, WorkerOrders, WorkerReport
from slicefarm.model.nodes import Placement
from slicefarm.model.records import Record
from slicefarm.model.report import RowCheck
from slicefarm.model.steps import FAILED, REPLACED, engine_with
from slicefarm.model.versions import KNOWN
from slicefarm.net.calls import node_session
from slicefarm.net.complaints import Complaints
from slicefarm.net.cpus import own_cpus, usable_cores
from slicefarm.net.leader import LeaderClient
from slicefarm.net.loops import Bell, run_together
from slicefarm.net.reach import Abridger
from slicefarm.net.rpc import take_call
from slicefarm.worker.band_cache import BandCache
from slicefarm.worker.cache_room import CacheRoom
from slicefarm.worker.checking import Checker
from slicefarm.worker.computing import MOST_WITH_STEPS, Computer
from slicefarm.worker.conveyor import MOST_SENDS, RETRY_S, ComputeChunk, Conveyor, FetchChunk, Return
from slicefarm.worker.courier import MOST_PARCELS, Courier, Parcel
from slicefarm.worker.fetching import Fetcher, Pixels
from slicefarm.worker.forks import Fork, forks_for
from slicefarm.worker.hops import Hops
from slicefarm.worker.job import Job
from slicefarm.worker.known_scan import KnownScan
from slicefarm.worker.leaving import nearly_done, while_they_move
from slicefarm.worker.memory import MemoryBudget, allowed_bytes
from slicefarm.worker.outbox import Outbox
from slicefarm.worker.own_test import OwnTest
from slicefarm.worker.pairs import Pairs
from slicefarm.worker.previewing import Previewer
from slicefarm.worker.probing import probe_link
from slicefarm.worker.returning import Returner
from slicefarm.worker.searching import search
from slicefarm.worker.spilling import Scratch, scratch_folder
from slicefarm.worker.stages import Stage, keep_stepping
from slicefarm.worker.stepping import Stepping
from slicefarm.worker.testimony import LastWords

log = logging.getLogger(__name__)

_FETCH_LANES = 3
"""So many chunks may be on their way from the stores, and as many from the archive. From the stores, a chunk counts
by the share that is still to come, so that a slow one holds up no others."""
_LEAVE_TAKING_S = 0.5
_FIRST_CALIBRATIONS_S, _CALIBRATE_EVERY_S = (1, 2, 4, 8), 30
_CALIBRATION_BYTES = 100e6
"""Beside a scan's sums, it takes this from what is set aside for returning."""
_MOST_ERROR_LENGTH = 300
_FORKS_RESERVE = 2 / 3


class _Stored(NamedTuple):
    job: Job[Pixels]
    row: int
    record: Record
    members: str


async def run_worker(config: ClusterConfig, name: str, settings: WorkerSettings, alone: bool = True) -> None:
    """Only a worker that is `alone` in its process has forks and a witness."""
    keep_freed_memory()
    cores, allowed = settings.cores or usable_cores(), allowed_bytes(share=settings.limit_share)
    reserve_bytes = int(_FORKS_RESERVE * MemoryBudget.of(settings, allowed).reserve_bytes(settings, cores))
    with forks_for(cores if alone else 1, reserve_bytes, allowed) as forks:
        while True:
            await _run_one_boot(config, name, replace(settings, cores=cores), alone, forks)
            gc.collect()  # The last boot's sums.


async def _run_one_boot(
    config: ClusterConfig, name: str, settings: WorkerSettings, alone: bool, forks: list[Fork]
) -> None:
    async with (
        node_session(config, behind_link=settings.zone == "nodes") as session,
        contextlib.aclosing(LeaderClient(session, config, settings.zone)) as leader,
    ):
        with contextlib.ExitStack() as stack:
            worker = _Worker(config, name, settings, Stores(session, config, settings.zone), leader, stack, forks)
            await worker.own_test.start()
            if alone:
                stack.enter_context(worker.watched(config, settings.zone))
            running = asyncio.create_task(worker.run())
            try:
                await asyncio.shield(running)
            except asyncio.CancelledError:
                await worker.finish_what_is_nearly_done()
                raise
            finally:
                running.cancel()
                await asyncio.gather(running, return_exceptions=True)
                await worker.take_leave()


class _Worker:
    def __init__(
        self,
        config: ClusterConfig,
        name: str,
        settings: WorkerSettings,
        stores: Stores,
        leader: LeaderClient,
        stack: contextlib.ExitStack,
        forks: list[Fork],
    ) -> None:
        self._name, self._boot = name, secrets.token_hex(8)
        self._cores = settings.cores or 1
        self._behind_link, self._rack = settings.zone == "nodes", settings.rack
        self._is_ephemeral = settings.ephemeral
        self._memory = MemoryBudget.of(settings, allowed_bytes(share=settings.limit_share), len(forks))
        self._reserve_bytes = int(
            self._memory.reserve_bytes(settings, self._cores) * (1 - _FORKS_RESERVE * bool(forks))
        )
        sizes_mb = {"memory_mb": self._memory.sums_bytes / 1e6, "staging_mb": self._memory.staging_bytes / 1e6}
        settings = replace(settings, cores=self._cores, **sizes_mb)
        self._cache: BandCache = BandCache(lambda: self._cache_room.size_bytes())
        self._conveyor = Conveyor[Pixels](settings, len(stores.members.in_zone("tier")), self._cache.holds)
        self._cache_room: CacheRoom = CacheRoom(self._cache, self._conveyor, settings, self._memory.sums_bytes)
        self._usage, self._news, self._orders = Usage(), Bell(), Bell()
        self._leader, self._stores = leader, stores
        self._fetcher = Fetcher(self._stores, self._usage, self._cache)
        self._scratch, self._spare_bytes = Scratch(settings.limit_share), self._memory.spare_bytes
        self._computer = Computer(
            self._cores, settings.gups, self._usage, stack, self._scratch, forks, self._memory.steps_bytes
        )
        self.own_test = own_test = OwnTest(self._computer.calibrate)
        self._stepping = Stepping(self._conveyor, self._computer, self._cores, self._usage, lambda: own_test.with_steps)
        self._trials = self._stepping.trials
        self._returner = Returner(name, config.placement if self._behind_link else "tier", self._stores, self._usage)
        self._packers = stack.enter_context(ThreadPoolExecutor(self._cores))
        self._pairs = Pairs(stores, self._usage)
        self._courier = Courier(self._pairs, self._computer.sectors)
        self._checker = Checker(stack.enter_context(ThreadPoolExecutor(1)), self._turn_to_check)
        stack.callback(self._checker.close)
        self._hops, self._unchecked = Hops(), deque[_Stored]()
        parts = self._conveyor, self._fetcher, self._computer, self._returner
        self._previewer = Previewer(*parts, leader, self._cores, self._memory.previews_bytes, self._blame_scratch)
        self._outbox = Outbox(leader, self._news)
        self._unsure: list[tuple[_Stored, RowCheck | None]] = []
        """Results that wait for the records of their frames or their centre."""
        self._parts: list[Part] = []
        self._complaints = Complaints(log)
        self._failures: list[Failure] = []
        self._untested: list[Failure] = []
        self._last_tasks: frozenset[Task] | None = None
        """Set once it is told to stop."""
        self._probe: LinkProbe | None = None
        self._last_probe_id, self._starved_since_s = "", math.inf

    def watched(self, config: ClusterConfig, zone: Placement) -> contextlib.AbstractContextManager[None]:
        report = replace(self._report(), term="over")  # With no term, it would pass for a new start under its name.
        return self._computer.witness.watching(msgspec.msgpack.encode(LastWords(config, zone, report)))

    async def run(self) -> None:
        conveyor, stepping = self._conveyor, self._stepping

        def of_jobs(
            lanes: int, next_step: Callable[[], Any], take: Callable[[Any], Awaitable[None]], on_threads: bool = False
        ) -> Stage[Any]:
            """Its transfers end with their job. Work on threads cannot be cancelled, and so keeps its lane."""
            contained = partial(self._containing_errors, take)
            return Stage(lanes, next_step, contained, lambda step: on_threads or conveyor.holds(step.job))

        def next_chunk() -> ComputeChunk[Pixels] | None:
            return conveyor.next_compute(
                self._computer.speed, adding=adding.running.values(), held_back=stepping.held_back
            )

        def after_each_round() -> None:
            stepping.line_up(adding.running.values())
            self._time_starvation()

        def next_fetch() -> FetchChunk[Pixels] | None:
            lanes = sum(chunk.share_to_come / chunk.job.scan.windows.lag for chunk in fetching.running.values())
            return conveyor.next_fetch(time.monotonic()) if lanes <= _FETCH_LANES - 1 else None

        fetching: Stage[Any] = of_jobs(3 * _FETCH_LANES, next_fetch, self._fetch)
        adding: Stage[Any] = of_jobs(2 * self._cores, next_chunk, self._add, on_threads=True)
        stages: list[Stage[Any]] = [
            of_jobs(1, lambda: conveyor.next_kept(time.monotonic()), self._take_kept),
            fetching,
            of_jobs(_FETCH_LANES, lambda: conveyor.next_fetch(time.monotonic(), from_archive=True), self._fetch),
            adding,
            of_jobs(MOST_WITH_STEPS, lambda: stepping.next_chunk(adding.running.values()), self._add, True),
            Stage(MOST_WITH_STEPS, self._trials.next_trial, self._trials.make),
            of_jobs(MOST_SENDS, lambda: conveyor.next_send(time.monotonic()), self._send),
            of_jobs(MOST_SENDS, lambda: self._unchecked.popleft() if self._unchecked else None, self._tell_checked),
            of_jobs(self._cores, self._next_return, self._pack, on_threads=True),
            of_jobs(MOST_PARCELS, self._next_parcel, self._deliver),
            Stage(1, self._outbox.next_call, self._outbox.report),
            Stage(1, conveyor.next_search, self._search),
            Stage(1, self._next_failures, self._blame),
            Stage(1, self._next_probe, self._probe_the_link),
        ]
        await run_together(
            self._keep_in_touch(),
            self._stores.greeter.keep_greeting_some(
                self._stores.members, partial(self._stores.members.in_zone, "tier")
            ),
            self._leader.keep_greeting(),
            keep_stepping(stages, self._news, after_each_round),
            stepping.keep_looking(self._news),
            self._previewer.keep_previewing(self._news),
            self._keep_sending_checks(),
            self._cache_room.keep_looking(),
            self._reserve_and_keep_calibrating(),
            self.own_test.keep_testing(),
        )

    async def finish_what_is_nearly_done(self) -> None:
        jobs = nearly_done(self._conveyor.jobs.values(), self._computer.speed)
        self._last_tasks = frozenset(job.task for job in jobs)
        await while_they_move(lambda: filter(self._conveyor.holds, jobs))

    async def take_leave(self) -> None:
        """Saves the wait for its leases to run out, in which it would even be given more rows."""
        if self._conveyor.term:
            with contextlib.suppress(TimeoutError, Problem):
                async with asyncio.timeout(_LEAVE_TAKING_S):
                    await self._leader.call("/workers", replace(self._report(), leaving=True), WorkerOrders)

    async def _keep_in_touch(self) -> None:
        abridger = Abridger()
        while True:
            report, answered = self._report(), {} if self._outbox.unanswered else self._conveyor.told_rows()
            report = abridger.abridged(report, report.term, self._stores.handshake.version)
            orders = await self._leader.call("/workers", report, WorkerOrders)
            for failure in report.failures:
                self._failures.remove(failure)
                self._conveyor.given_up.discard(failure.task)
            self._stores.down, self._leader.hold_s = set(orders.stores_down), orders.hold_s
            self._stores.crowded, self._stores.homes = orders.crowding, orders.homes
            self._stores.members.change(orders.members)
            self._trials.ordered(orders.trials)
            self._parts[:0] = self._courier.saved_parts() if orders.term != self._conveyor.term else []
            with self._hops.hearing(lambda: self._conveyor.scans):
                for task, error in self._conveyor.orders_received(orders).items():
                    self._drop(task, error)
            self._cache_room.orders_received(orders.gone)
            if report.scratch_bytes and not self._scratch.size_bytes:  # These orders still count on its disk.
                self._give_back_spilled_tasks()
            self._checker.take_over(self._conveyor.jobs.values(), time.monotonic())
            self._conveyor.return_lost_rows(answered)
            unsure, self._unsure = self._unsure, []
            for stored, check in (each for each in unsure if self._conveyor.holds(each[0].job)):
                self._tell(stored, check)
            self._conveyor.begin_other_passes()
            self._probe = orders.probe if orders.probe and self._boot in orders.probe.stores else None
            self._orders.ring()
            self._news.ring()

    async def _fetch(self, chunk: FetchChunk[Pixels]) -> None:
        def crossed(positions: list[int]) -> None:
            chunk.job.crossed.update(positions)
            if chunk.job.unfetched and chunk.share_to_come:
                self._news.ring()

        self._stage(chunk, await self._fetcher.fetch_bands(chunk.job.scan, chunk.job.bands, chunk.positions, crossed))

    async def _take_kept(self, chunk: FetchChunk[Pixels]) -> None:
        self._stage(chunk, self._fetcher.kept_bands(chunk.job.scan, chunk.job.bands, chunk.positions))

    def _stage(self, chunk: FetchChunk[Pixels], frames: dict[int, Pixels]) -> None:
        self._hops.passed(chunk.job.scan, "fetched")
        self._checker.staged(chunk.job, frames, time.monotonic())
        self._conveyor.chunk_fetched(chunk, frames, time.monotonic())
        if len(frames) < len(chunk.positions):
            asyncio.get_running_loop().call_later(RETRY_S + 0.01, self._news.ring)

    async def _add(self, chunk: ComputeChunk[Pixels]) -> None:
        await self._computer.add(chunk, self._news.ring)
        self._conveyor.chunk_computed(chunk)
        self._hops.passed(chunk.job.scan, "added")

    def _time_starvation(self) -> None:
        self._usage.starved_s += max(0, time.monotonic() - self._starved_since_s)
        self._starved_since_s = time.monotonic() if self._conveyor.waits_for_data() else math.inf

    async def _pack(self, batch: Return[Pixels]) -> None:
        def pack(row: int) -> tuple[Packed, tuple[str, ...]] | None:
            with self._computer.closing(job := batch.job, row):
                if not (closed := self._computer.final_slice(job, row)):
                    return None
                if last := self._courier.last_part(job, row, closed, link_keeps_up):
                    return last
                job.pixel_bytes = len((whole := closed.whole(job.scan.slice_slot(row))).blob)
                return whole, ()

        def pack_all() -> dict[int, tuple[Packed, tuple[str, ...]] | None]:
            with self._computer.witness.busy_with(batch.job.scan.work):
                return {row: pack(row) for row in batch.rows}

        link_keeps_up = self._conveyor.link_keeps_up(batch.job)
        packed = await asyncio.wrap_future(self._packers.submit(pack_all))
        self._hops.passed(batch.job.scan, "awaited packed" if batch.is_awaited else "packed")
        self._conveyor.cannot_close(batch, [row for row, each in packed.items() if not each])
        self._conveyor.packed(batch, {row: each for row, each in packed.items() if each})
        self._conveyor.begin_other_passes()

    def _next_parcel(self) -> Parcel | None:
        try:
            return self._courier.next_parcel(self._conveyor.jobs.values(), time.monotonic(), self._conveyor.spare_bytes)
        except OSError as error:  # It reads sectors, to compare them with inherited parts.
            self._scratch_failed(error)
            return None

    async def _deliver(self, parcel: Parcel) -> None:
        with self._ringing_after(self._courier.due_s[parcel.job.scan] - time.monotonic()):
            saved = await self._courier.deliver(parcel)
        self._parts += saved
        self._hops.passed(parcel.job.scan, "early")

    @contextlib.contextmanager
    def _ringing_after(self, delay_s: float) -> Iterator[None]:
        timer = asyncio.get_running_loop().call_later(delay_s + 0.002, self._news.ring)  # The loop counts whole ms.
        try:
            yield
        finally:
            timer.cancel()

    def _next_return(self) -> Return[Pixels] | None:
        held_bytes = sum(each.job.scan.settings.slice_bytes for each in self._conveyor.returns if not each.slices)
        return self._conveyor.next_return(self._cores + 1) if self._memory.can_return_more(held_bytes) else None

    async def _send(self, batch: Return[Pixels]) -> None:
        job, records = batch.job, list[Record]()
        while not records:
            began_s, members = time.monotonic(), self._stores.members.digest
            try:
                with self._ringing_after(WINDOW_S):
                    records = await self._store(batch, Priority.AWAITED if batch.is_awaited else Priority.BULK)
            except Problem as problem:
                self._complaints.add("Cannot return slices yet", problem)
                await asyncio.sleep(RETRY_S)
            job.transfer_ended(began_s, time.monotonic(), in_vain=not records)
        self._conveyor.returned(batch)
        self._hops.passed(job.scan, "awaited stored" if batch.is_awaited else "stored")
        for stored in map(partial(_Stored, job, members=members), batch.rows, records):
            self._unchecked.append(stored) if self._checker.checks(job, stored.row) else self._tell(stored, None)
        self._conveyor.begin_other_passes()

    async def _turn_to_check(self, job: Job[Pixels], row: int) -> None:
        await self._news.until(lambda: row in job.scan.awaited or not self._conveyor.is_pressed(job) or None)

    async def _tell_checked(self, stored: _Stored) -> None:
        self._tell(stored, await self._checker.last_answer(stored.job, stored.row))
        self._conveyor.begin_other_passes()

    def _tell(self, stored: _Stored, check: RowCheck | None) -> None:
        job, row, record, members = stored
        if not job.scan.is_sure:
            self._unsure.append((stored, check))
            return
        noted = replace(record, flaws=self._computer.flaws(job, row))
        engine = engine_with(self.own_test.engines[job.scan.engine], job.settings.own_steps)
        check = self._checker.with_heft(job, row, check)
        result = Result(self._boot, job.scan.id, row, job.scan.inputs, engine, noted, check, members)
        self._outbox.add(result)
        job.told_rows.add(row)

    async def _store(self, batch: Return[Pixels], priority: Priority) -> list[Record]:
        while batch.holders:
            if records := await self._pairs.join(batch.job.scan.home_id, batch.slices, batch.holders, priority):
                return records
            await self._pack(batch)  # On the parts that did land, and after that whole.
        return await self._returner.store_slices(batch.job.scan.home_id, batch.slices, priority)

    async def _search(self, scan: KnownScan) -> None:
        try:
            with self._computer.witness.busy_with(scan.work):
                outcome = await search(scan, self._fetcher, lambda: self._conveyor.searches(scan), self._orders)
        except Exception as error:
            scan.to_search = False
            self._drop(scan.all_rows, error, scan.is_sure)
            return
        if outcome:
            self._hops.passed(scan, "searched")
            await self._leader.call("/searches", Searched(scan.id, outcome, scan.named_frames()), type(None))
            scan.to_search = False

    async def _keep_sending_checks(self) -> None:
        while True:
            await asyncio.sleep(self._checker.rest_s)
            with self._complaints.noting("Cannot send early checks", Exception):  # The last ones go with the slices.
                jobs = [job for job in self._conveyor.jobs.values() if job.scan.is_sure]
                checks = [*self._checker.early_hefts(jobs)]  # Before any wait, in which pending frames could come.
                checks += await self._checker.early_answers(jobs, time.monotonic())
                while checks:
                    await self._leader.call("/checks", take_call(checks), type(None))

    def _next_probe(self) -> LinkProbe | None:
        return self._probe if self._probe and self._probe.id != self._last_probe_id else None

    async def _probe_the_link(self, order: LinkProbe) -> None:
        self._last_probe_id = order.id
        with self._complaints.noting("Cannot probe the link"):
            probed = await probe_link(order, self._boot, self._stores)
            await self._leader.call("/probes", (order.id, self._boot, probed), type(None))

    async def _reserve_and_keep_calibrating(self) -> None:
        await self._computer.reserve(self._reserve_bytes)
        for rest_s in itertools.chain(_FIRST_CALIBRATIONS_S, itertools.repeat(_CALIBRATE_EVERY_S)):
            computed_s = self._usage.compute_s
            await asyncio.sleep(rest_s)
            if not any(scan.spills for scan in self._conveyor.scans.values()):
                await asyncio.to_thread(self._scratch.measure)
            has_room = not self._conveyor.jobs or self._memory.returning_bytes > _CALIBRATION_BYTES
            if has_room and self._conveyor.may_calibrate((self._usage.compute_s - computed_s) / rest_s):
                await self.own_test.calibrates()

    async def _containing_errors(self, take: Callable[[Any], Awaitable[None]], step: Any) -> None:
        """An error ends its job and nothing else. Once a job is dropped, its other steps may fail in turn."""
        try:
            await take(step)
        except Exception as error:
            if not self._conveyor.holds(job := step.job) or self._blame_scratch(job, error):
                return
            if isinstance(error, Problem) and error.code == REPLACED:
                log.warning("%s goes back: %s", job.task, error, extra={"event": "step_replaced"})
                self._trials.doubt(engine_with(self.own_test.engines[job.scan.engine], job.settings.own_steps))
                self._give_back(job.task)
            else:
                self._drop(job.task, error, job.scan.is_sure)

    def _blame_scratch(self, job: Job[Pixels], error: Exception) -> bool:
        """Gives up the disk if that has failed the job's sums, and returns whether it has."""
        if not (isinstance(error, OSError) and job.scan.spills and self._scratch.folder):
            return False
        self._scratch_failed(error)
        return True

    def _scratch_failed(self, error: OSError) -> None:
        log.warning("Cannot keep sums in %s: %s.", scratch_folder(), error, extra={"event": "scratch_failed"})
        self._scratch.fail()
        traceback.clear_frames(error.__traceback__)
        self._give_back_spilled_tasks()

    def _give_back_spilled_tasks(self) -> None:
        """The leader then gives it only what its memory holds."""
        for task in [task for task, job in self._conveyor.jobs.items() if job.scan.spills]:
            self._give_back(task)

    def _give_back(self, task: Task) -> None:
        self._conveyor.task_failed(task)
        self._failures.append(Failure(task, "", secrets.token_hex(8), is_own_fault=True))

    def _drop(self, task: Task, error: Exception, is_sure: bool = True) -> None:
        """Unless its scan `is_sure`, the cause may be a frame that will lose its slot. So that is tried again."""
        log.error("%s failed.", task, exc_info=error)
        self._conveyor.task_failed(task)
        traceback.clear_frames(error.__traceback__)  # They hold the task's memory.
        is_final = isinstance(error, Problem) and error.code == FAILED
        text = str(error) if is_final else "".join(traceback.format_exception_only(error)).strip()
        failure = Failure(task, text[:_MOST_ERROR_LENGTH], secrets.token_hex(8), not is_sure, is_final=is_final)
        self._untested.append(failure)

    def _next_failures(self) -> list[Failure] | None:
        failures, self._untested = self._untested, []
        return failures or None

    async def _blame(self, failures: list[Failure]) -> None:
        """A worker that cannot even compute made-up frames is set aside instead, and so blames no scan.

        Nor does one that is stopping, since that signal may have ended what a step has started.
        """
        if await self.own_test.calibrates():
            self._failures += [it if self._last_tasks is None else replace(it, is_own_fault=True) for it in failures]

    def _report(self) -> WorkerReport:
        conveyor, parts, self._parts = self._conveyor, self._parts, []
        engines = [*self.own_test.engines.values(), *self._trials.engines()]
        return WorkerReport(
            name=self._name,
            boot=self._boot,
            engine=(shared := self.own_test.engines.get(VERSIONS[KNOWN.oldest], "")),
            other_engines=tuple(each for each in engines if each != shared),
            tried=self._trials.answers(),
            trials=self._trials.ids(),
            behind_link=self._behind_link,
            rack=self._rack,
            is_ephemeral=self._is_ephemeral,
            members=self._stores.members.digest,
            cores=self._cores,
            cpus=own_cpus(),
            memory_bytes=self._memory.left_for_sums(sum(self._computer.hosts.sizes_bytes())),
            staging_bytes=self._memory.staging_bytes,
            scratch_bytes=self._scratch.size_bytes,
            spare_bytes=self._spare_bytes,
            speed=self._computer.speed,
            cpu_s=self._computer.cpu_s,
            tasks=[job.progress_at(time.monotonic()) for job in conveyor.jobs.values()],
            failures=self._failures.copy(),
            waiting_bytes=conveyor.waiting_bytes(),
            early_bytes=self._courier.unsaved_bytes(conveyor.jobs.values()),
            parts=parts,
            kept=self._cache.whole_rows(),
            term=conveyor.term,
            cursors={scan_id: scan.cursor for scan_id, scan in conveyor.scans.items()},
            usage=self._usage,
            reaches=frozenset(self._stores.greeter.reached | self._leader.greeter.reached),
            answering=self._stores.greeter.answering | self._leader.greeter.answering,
            lagging=self._stores.paths.lagging,
            last_tasks=self._last_tasks,
            fails_own_test=self.own_test.has_failed,
        )
