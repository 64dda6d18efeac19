"""What a worker should fetch, compute and return next. Pure: the stages ask for a step, do it, and say how it went.

Frames may be fetched in any order, but are computed in one fixed order, which is what makes the bytes the same
everywhere. Each stage serves the most urgent job that it can, so a job that waits for frames holds no core.
"""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Container, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Generic, TypeVar

from slicefarm.blobs.slices import Packed
from slicefarm.model.config import WorkerSettings
from slicefarm.model.engines import for_engine
from slicefarm.model.messages.work import Task
from slicefarm.model.messages.workers import WINDOW_S, Part, ScanNews, WorkerOrders
from slicefarm.model.scan import FRAME_PACKING, FrameKind
from slicefarm.model.speed import Speed
from slicefarm.worker.grids import give_grids
from slicefarm.worker.job import CHUNKS_AHEAD, LEAST_CHUNK_ANGLES, Job
from slicefarm.worker.known_scan import KnownScan
from slicefarm.worker.seats import seat_bundles

Pixels = TypeVar("Pixels")
_IsKept = Callable[[KnownScan, range, int], bool]
"""Whether the cache has these rows of the frame at this position."""

MOST_SENDS = 8
RETRY_S = 0.2
_CHUNK_BYTES = 1 << 23
"""About so much is fetched and added at a time."""
_CHUNKS_IN_STAGING = 8
"""About so many are held whether there is room or not, so those of a tall band have fewer frames."""
_USUAL_CHUNK_ANGLES, _MOST_CHUNK_ANGLES = 64, 512
_LEAST_BANDS_A_STORE, _ENOUGH_BYTES_A_STORE = 4, 1 << 18
"""A chunk takes a request to most stores. So if a small window made it any smaller, it would add to their work."""
_LONGEST_STEP_S, _STEPS_A_SEAT = 0.15, 2
"""A step waits behind each that runs, so the cores never wait for the event loop. A more urgent job waits for both."""
_NEARLY_IDLE, _CALIBRATING_S = 0.1, 2.0


@dataclass(frozen=True)
class FetchChunk(Generic[Pixels]):
    job: Job[Pixels]
    positions: list[int]
    began_s: float

    @property
    def share_to_come(self) -> float:
        return 1 - len(self.job.crossed.intersection(self.positions)) / len(self.positions)


@dataclass(frozen=True)
class ComputeChunk(Generic[Pixels]):
    job: Job[Pixels]
    kind: FrameKind
    frames: list[Pixels]
    is_first: bool = False
    is_last: bool = False
    """Of a pass over the job's frames."""
    first_position: int = 0
    seats: list[int] = field(default_factory=list)
    """One for each of its steps that has not ended. A team's step has them all."""


@dataclass(eq=False)
class Return(Generic[Pixels]):
    """Rows on their way back: first they are packed, then they wait for their scan's window, and then they are sent."""

    job: Job[Pixels]
    rows: list[int]
    slices: list[Packed] = field(default_factory=list)
    holders: tuple[str, ...] = ()
    """If its slices are last parts, the stores that have the earlier ones."""
    sent_at_s: float = math.inf

    @property
    def is_sending(self) -> bool:
        return self.sent_at_s < math.inf

    @property
    def is_awaited(self) -> bool:
        return not self.job.scan.awaited.isdisjoint(self.rows)

    @property
    def follows_a_part(self) -> bool:
        """It is packed, and cannot be joined until that has landed."""
        is_ahead = self.holders and not self.job.cutting.isdisjoint(self.rows)
        return bool(is_ahead) and not self.is_awaited

    @property
    def size_bytes(self) -> float:
        return sum(len(each.blob) for each in self.slices) or self.job.unsent_bytes(self.rows)


class Conveyor(Generic[Pixels]):
    def __init__(self, settings: WorkerSettings, stores: int = 1, is_kept: _IsKept = lambda *_: False) -> None:
        self._settings, self._stores, self._is_kept = settings, stores, is_kept
        self.jobs: dict[Task, Job[Pixels]] = {}
        """The most urgent first."""
        self.scans: dict[str, KnownScan] = {}
        self.returns: list[Return[Pixels]] = []
        self.term = ""
        self.given_up: set[Task] = set()
        """They failed here, and are not begun again until the coordinator has heard of that."""

    def task_failed(self, task: Task) -> None:
        self._keep_only({each: job for each, job in self.jobs.items() if each != task})
        self.given_up.add(task)

    def orders_received(self, orders: WorkerOrders) -> dict[Task, Exception]:
        """Returns the tasks that cannot be begun. An error in one scan's news costs the other scans nothing."""
        for known in self.scans.values() if orders.term != self.term else ():
            known.awaited_earlier = known.awaited
        self.term = orders.term
        tasks = [task for task in orders.tasks if task not in self.given_up]
        scans, jobs, failed = dict[str, KnownScan](), dict[Task, Job[Pixels]](), dict[Task, Exception]()
        for news in orders.scans:
            own = [task for task in tasks if task.scan_id == news.scan_id]
            try:
                if scan := self._updated_scan(news):
                    jobs |= {task: self._job_for(task, scan, news.parts) for task in own}
                    scans[scan.id] = scan
            except Exception as error:
                failed |= dict.fromkeys(own, error)
        self.scans = scans
        self._keep_only({task: jobs[task] for task in tasks if task in jobs})
        return failed

    def holds(self, job: Job[Pixels]) -> bool:
        return self.jobs.get(job.task) is job

    def next_fetch(self, now_s: float, from_archive: bool = False) -> FetchChunk[Pixels] | None:
        """The next few chunks to be computed are always fetched. The rest are staged while there is room.

        The archive may be slow, so its frames have lanes and a window of their own. Failing jobs share one lane.
        """
        depth = self._settings.prefetch_chunks
        ahead = CHUNKS_AHEAD if depth is None else depth
        room = depth is None and self.room_bytes() > 0
        chunks_lined_up = 0.0
        for job in (lane_mates := [job for job in self.jobs.values() if job.scan.from_archive == from_archive]):
            chunk, window = job.chunk_angles, job.chunk_angles * (1 + ahead)
            chunks_lined_up += job.lined_up(window) / chunk if job.computable and not room else 0
            if not job.unfetched or now_s < job.rests_until_s or not self._may_fetch(job.scan):
                continue
            if job.failing_s and any(other.failing_s and other.fetching for other in lane_mates):
                continue
            needed_soon = job.computable and chunks_lined_up <= ahead and job.unfetched[0] < job.position + window
            if (needed_soon or room) and job.has_a_chunk(now_s):
                positions = job.take_unfetched()
                job.fetching_since_s = job.fetching_since_s if job.fetching else now_s
                job.fetching.update(positions)
                job.fetched_at_s = now_s
                return FetchChunk(job, positions, now_s)
        return None

    def next_kept(self, now_s: float) -> FetchChunk[Pixels] | None:
        """Frames from the cache. They need no window and no lane, and wait for no others."""
        for job in filter(self._is_next_kept, self.jobs.values()):
            window = job.chunk_angles * (1 + CHUNKS_AHEAD)
            if self.room_bytes() > 0 or (job.computable and job.unfetched[0] < job.position + window):
                job.fetching.update(positions := job.take_while(partial(self._keeps, job)))
                job.crossed.update(positions)
                return FetchChunk(job, positions, now_s)
        return None

    def chunk_fetched(self, fetch: FetchChunk[Pixels], frames: Mapping[int, Pixels], now_s: float = -math.inf) -> None:
        """Frames that did not come are asked for again. Until then the job rests, and later ones get its lanes."""
        job = fetch.job
        job.staged.update(frames)
        job.fetching.difference_update(fetch.positions)
        job.crossed.difference_update(fetch.positions)
        if lacking := set(fetch.positions) - frames.keys():
            job.want(lacking)
            job.rests_until_s = now_s + RETRY_S
        job.transfer_ended(fetch.began_s, now_s, in_vain=not frames)

    def next_compute(
        self,
        speed: Speed,
        with_steps: bool = False,
        adding: Iterable[ComputeChunk[Pixels]] = (),
        held_back: Container[Job[Pixels]] = (),
    ) -> ComputeChunk[Pixels] | None:
        """Chunks must be added in the order in which they are handed out.

        They go out, the most urgent first, until every seat that could have work has a step behind the one that runs.
        """
        steps = Counter(seat for chunk in adding for seat in chunk.seats)
        ready = [job for job in self.jobs.values() if bool(job.settings.steps) == with_steps and job.can_add_more]
        ready = [job for job in ready if job not in held_back]
        if not any(steps[seat] < _STEPS_A_SEAT for job in ready for seat in self._seats_of(job)):
            return None
        job = ready[0]
        if not (start := job.position + job.computing):
            seat_bundles(job, self.jobs.values(), self._settings)
        affordable = int(_LONGEST_STEP_S / speed.adding_s(job.as_summed, len(job.task.rows), 1))
        if not job.seats:
            affordable = min(affordable, max(LEAST_CHUNK_ANGLES, _CHUNK_BYTES // job.band_bytes))
        elif not self._settings.gups:  # Each bundle pays the interpreter for each step.
            affordable = max(affordable, _USUAL_CHUNK_ANGLES)
        coming = job.order[start : start + min(job.chunk_angles, max(1, affordable))]
        kind, alike = next(itertools.groupby(coming, key=lambda frame: frame[0]))
        frames = [job.staged[at] for at in itertools.takewhile(job.staged.__contains__, (at for _, at in alike))]
        job.computing += len(frames)
        is_last = start + len(frames) == len(job.order)
        return ComputeChunk(job, kind, frames, not start, is_last, coming[0][1], self._seats_of(job))

    def _seats_of(self, job: Job[Pixels]) -> list[int]:
        return list(job.seats.values() or range(self._settings.cores or 1))

    def chunk_computed(self, chunk: ComputeChunk[Pixels]) -> None:
        job, count = chunk.job, len(chunk.frames)
        for position in job.coming(count):
            del job.staged[position]
        job.computing, job.position = job.computing - count, job.position + count

    def cannot_close(self, batch: Return[Pixels], rows: list[int]) -> None:
        """Some of its rows need another pass over the frames."""
        batch.job.unclosed_rows.update(rows)
        batch.rows = [row for row in batch.rows if row not in rows]
        if not batch.rows:
            self.returned(batch)

    def packed(self, batch: Return[Pixels], slices: Mapping[int, tuple[Packed, tuple[str, ...]]]) -> None:
        """By row, each with its `holders`. Rows that have others than the first go as batches of their own."""
        batches = dict[frozenset[str], Return[Pixels]]()
        for row, (packed, holders) in slices.items():
            if not (each := batches.get(frozenset(holders))):
                each = batches[frozenset(holders)] = Return(batch.job, []) if batches else batch
                each.rows, each.slices, each.holders = [], [], holders
            each.rows.append(row)
            each.slices.append(packed)
            batch.job.last_part_bytes = len(packed.blob) if holders else batch.job.last_part_bytes
        self.returns += list(batches.values())[1:] if self.holds(batch.job) else []

    def begin_other_passes(self) -> None:
        """A job's sums are needed until the rows that they do give have been told."""
        for job in (job for job in self.jobs.values() if job.unclosed_rows or (job.later_rows and job.summed)):
            others = job.started_rows - job.unclosed_rows - job.later_rows
            if not job.rows_to_return() and others <= job.told_rows:
                job.begin_again()
        give_grids(self.jobs.values(), (self._settings.memory_mb or math.inf) * 1e6)

    def waits_for_data(self) -> bool:
        """There is nothing to compute, and some job's next frame is on its way here."""
        busy = any(job.is_next_in(job.staged) and job.computable for job in self.jobs.values())
        return not busy and any(job.is_next_in(job.fetching) for job in self.jobs.values())

    def may_calibrate(self, busy_share: float) -> bool:
        """A slow detector's steps are too short to show the speed, and its scan may last for hours."""
        is_far = all(job.scan.left_s > _CALIBRATING_S and not job.is_behind for job in self.jobs.values())
        return not self.jobs or (is_far and busy_share < _NEARLY_IDLE)

    def next_return(self, most_unsent: int) -> Return[Pixels] | None:
        """Rows to pack: those that readers wait for, and then the earliest scan's, from the middle outward.

        Packing runs only a little ahead of sending, so that a row which becomes urgent has little in its way.
        """
        unsent = [self._place(each.job) for each in self.returns if not (each.is_sending or each.follows_a_part)]
        closing = {each.job.seat_of(each.rows[0]) for each in self.returns if not each.slices}
        choices = list[tuple[tuple[bool, int, bool, int], Job[Pixels], int]]()
        for job in (job for job in self.jobs.values() if job.summed):
            place, awaited, middle = self._place(job), job.scan.awaited, job.scan.settings.slices
            if choices and choices[0][0][1] < place and not awaited:
                continue
            has_room = sum(other <= place for other in unsent) < most_unsent
            for row in job.rows_to_return() if has_room or (awaited and len(unsent) < 2 * most_unsent) else ():
                if row in awaited or has_room:
                    may_wait = job.in_sectors and job.seat_of(row) in closing
                    choices.append(((row not in awaited, place, may_wait, abs(2 * row - middle)), job, row))
        if not choices:
            return None
        _, job, row = min(choices, key=lambda choice: choice[0])
        self.returns.append(started := Return(job, job.fill_batch(row)))
        return started

    def next_send(self, now_s: float = 0) -> Return[Pixels] | None:
        """An awaited batch has this worker's share of the link to itself, and one may always go.

        A batch that has had the time to cross counts half, since it may only be waiting for the stores' disks.
        """
        sending = {r: r.size_bytes / (1 + (now_s - r.sent_at_s >= WINDOW_S)) for r in self.returns if r.is_sending}
        awaited = [each for each in self.returns if each.is_awaited]
        for each in sorted(awaited or self.returns, key=lambda each: self._place(each.job)):
            under_way_bytes = sum(size for other, size in sending.items() if other.job.scan is each.job.scan)
            goes_alone = awaited and not any(other.is_awaited for other in sending)
            has_room = under_way_bytes < each.job.scan.windows.returning
            if each.slices and not (each.is_sending or each.follows_a_part) and (goes_alone or has_room):
                each.sent_at_s = now_s
                return each
        return None

    def spare_bytes(self, job: Job[Pixels]) -> float:
        """Of its window for returning, while most of its rows are still to be closed."""
        return self._unclaimed_bytes(job.scan) if 2 * len(job.rows_to_return()) > len(job.task.rows) else 0

    def link_keeps_up(self, job: Job[Pixels]) -> bool:
        """Some of its slices are back, and none waits to be sent. A brief volume goes by its window."""
        if job.scan.is_brief:
            return self._unclaimed_bytes(job.scan) > job.scan.settings.packed_slice_bytes
        return bool(job.told_rows) and not any(each.slices and not each.is_sending for each in self.returns)

    def returned(self, done: Return[Pixels]) -> None:
        self.returns = [each for each in self.returns if each is not done]

    def told_rows(self) -> dict[Task, set[int]]:
        return {task: job.told_rows - job.scan.published for task, job in self.jobs.items()}

    def return_lost_rows(self, answered: Mapping[Task, set[int]]) -> None:
        """Their results were answered before the latest orders were asked for. Any that those still want were lost."""
        for task, job in self.jobs.items():
            lost = (answered.get(task, set()) & job.told_rows) - job.scan.published
            job.told_rows -= lost
            job.started_rows -= lost

    def waiting_bytes(self) -> dict[str, tuple[float, float]]:
        """By scan: what could cross the link now, each way. Not frames that are kept, have no room or did not come."""
        waiting, room_bytes = dict.fromkeys(self.scans, (0.0, 0.0)), max(0, self.room_bytes())
        for job in self.jobs.values():
            fetching, returning = waiting[job.scan.id]
            if not (job.scan.from_archive or job.rests_until_s > max(0, job.fetched_at_s) or self._is_next_kept(job)):
                unfetched_bytes = min(room_bytes, len(job.unfetched) * job.band_bytes)
                fetching += unfetched_bytes * FRAME_PACKING + job.crossing_bytes
            returning += job.unsent_bytes(job.rows_to_return())
            waiting[job.scan.id] = fetching, returning + sum(r.size_bytes for r in self.returns if r.job is job)
        return waiting

    def next_search(self) -> KnownScan | None:
        """Scans take turns, in case one's frames cannot be had."""
        asked = (scan for scan in self.scans.values() if scan.to_search and self.searches(scan))
        scan = min(asked, key=lambda scan: scan.search_tries, default=None)
        if scan:
            scan.search_tries += 1
        return scan

    def searches(self, scan: KnownScan) -> bool:
        """One that still lacks frames gives way to any that does not."""
        asked = [each for each in self.scans.values() if each.to_search and not each.has_new_blanks]
        asked = [each for each in asked if each.all_rows not in self.given_up and not each.settings.measured_angles]
        return scan in ([each for each in asked if each.can_be_searched] or asked)

    def is_pressed(self, job: Job[Pixels]) -> bool:
        """Other workers wait for this one's centre, or a reader for a row that is still to be packed."""
        if not (self.holds(job) and job.in_sectors):
            return False
        awaited = job.scan.awaited.intersection(job.task.rows) - job.started_rows - job.scan.published
        packing = (each for each in self.returns if each.job is job and not each.slices)
        return job.scan.to_search or bool(awaited) or any(each.is_awaited for each in packing)

    def _unclaimed_bytes(self, scan: KnownScan) -> float:
        return scan.windows.returning - sum(r.size_bytes for r in self.returns if r.slices and r.job.scan is scan)

    def _is_next_kept(self, job: Job[Pixels]) -> bool:
        return bool(job.unfetched) and self._keeps(job, job.order[job.unfetched[0]][1])

    def _keeps(self, job: Job[Pixels], position: int) -> bool:
        return self._is_kept(job.scan, job.band_at(position), position)

    def room_bytes(self) -> float:
        """What is left for staging."""
        return self._settings.staging_mb * 1e6 - sum(
            (len(job.staged) + len(job.fetching)) * job.band_bytes for job in self.jobs.values()
        )

    def _may_fetch(self, scan: KnownScan) -> bool:
        return sum(job.crossing_bytes for job in self.jobs.values() if job.scan is scan) < scan.windows.fetching

    def _place(self, job: Job[Pixels]) -> int:
        """Of its scan, among those of this worker."""
        return list(self.scans).index(job.scan.id)

    def _keep_only(self, jobs: dict[Task, Job[Pixels]]) -> None:
        self.jobs = jobs
        self.returns = [each for each in self.returns if self.holds(each.job)]

    def _updated_scan(self, news: ScanNews) -> KnownScan | None:
        scan = self.scans.get(news.scan_id)
        settings = news.settings and for_engine(news.engine, news.settings)
        is_outdated = scan and (scan.engine != news.engine or (news.placing and settings != scan.declared))
        if scan and scan.is_overturned_by(news):
            scan.is_void = True
        if not scan or is_outdated or scan.is_void:  # It is outdated when a series has got its centre.
            if not settings:
                return None  # A delayed report told the coordinator that we know it. The next one puts that right.
            scan = KnownScan(news.scan_id, settings, news.origin, news.placing, news.engine)
        new_positions = scan.take_news(news)
        for job in (job for job in self.jobs.values() if job.scan is scan):
            job.want(new_positions)
        scan.centers_by_value = news.centers_by_value or scan.centers_by_value
        scan.cursor, scan.to_preview, scan.spills = news.cursor, dict(news.to_preview), scan.spills or news.spills
        goes_on = scan.to_search and scan.settings.center is None and scan.can_be_searched  # As under a new leader.
        scan.to_search = news.to_search or goes_on
        scan.from_archive, scan.stand_ins = news.from_archive, news.stand_ins or scan.stand_ins
        scan.windows = scan.windows if news.keeps_windows else news.windows
        scan.sketching_bytes_per_s, scan.group = news.sketching_bytes_per_s, news.group
        scan.published, scan.awaited = set(news.published), {*news.awaited, *scan.awaited_earlier}
        return scan

    def _job_for(self, task: Task, scan: KnownScan, parts: list[Part]) -> Job[Pixels]:
        """Sums of which nothing can come give way at once to a new job, which takes over their frames."""
        old = self.jobs.get(task)
        if old and old.scan is scan and old.can_finish:
            if not old.position + old.computing and old.settings is not scan.settings:
                old.choose_method()
            return old
        return self._new_job(task, scan, parts, old.staged.copy() if old and old.scan is scan else {})

    def _new_job(self, task: Task, scan: KnownScan, parts: list[Part], staged: dict[int, Pixels]) -> Job[Pixels]:
        band_bytes = max(len(task.rows), scan.bands(task).height) * scan.settings.row_bytes
        fitting = max(1, int(self._settings.staging_mb * 1e6 / _CHUNKS_IN_STAGING / band_bytes))
        by_size = max(min(_USUAL_CHUNK_ANGLES, fitting), _CHUNK_BYTES // band_bytes)
        chunk_angles = self._settings.chunk_angles or min(_MOST_CHUNK_ANGLES, by_size)
        least = max(LEAST_CHUNK_ANGLES, _LEAST_BANDS_A_STORE * self._stores)
        least = min(least, self._stores * max(2, _ENOUGH_BYTES_A_STORE // band_bytes))
        inherited = [part for part in parts if part.row in task.rows]
        return Job(task, scan, chunk_angles, least, inherited, staged=staged)
