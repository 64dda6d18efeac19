"""Who is alive."""

import contextlib
import math
import statistics
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Set
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from slicefarm.coordinator.core.catalog_view import Entry
from slicefarm.coordinator.core.measuring.meters import Meters
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.api import LeaseStatus, StoreStatus, WorkerStatus
from slicefarm.model.changes import Changes, digest_of_places
from slicefarm.model.config import ClusterConfig
from slicefarm.model.membership import Membership
from slicefarm.model.messages import BUSY_HOLD_S, HEARTBEAT_S
from slicefarm.model.messages.probes import LinkProbe
from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.messages.work import Progress, Task
from slicefarm.model.messages.workers import Windows, WorkerReport
from slicefarm.model.nodes import StoreNode
from slicefarm.model.placement import is_spread, rack_to_spare, room_for_pairs
from slicefarm.model.records import Record
from slicefarm.model.segments import outer_id

_Report = TypeVar("_Report", StoreReport, WorkerReport)

LEASE_S = 2.5
"""A worker that is silent for this long loses its leases."""
LATENCY_S = 0.75
"""However small it is, a task waits for orders, for a fetch and for a write to the ledger. A report may be as late."""
STORE_DOWN_S = 1.0
"""A store that is silent for this long gets no readers, and writers try it last."""
STORE_LOST_S = 3.0
"""After this long its copies of running scans are made again elsewhere. Others wait for `repair_after_s`."""
_FORGET_WORKER_S = 120.0
_BUSY_REPORTS_PER_S, _IDLE_REPORTS_PER_S = 400, 100
_IDLE_HOLD_S, _RESTING_HOLD_S = 1.2, 2.4
"""In a crowd, reports are held for longer. The second needs leaders that summon. News ends a hold at once."""
_OVERDUE_S = 1.1
"""An idle worker is missed so long after its hold, if that is later than a lease. Health must show it within 4 s."""
_CROWDING_S, _FEW_BYTES, _LEAST_CROWDING = 0.8, 4e6, 1.1
_LAGGING_CROWDING = 10.0
_LEDGER_LATE_S, _TIMES_LATER = 0.12, 3
_PAUSES_FADE_S = 15.0
_GATHERING_S = 1.5
"""A live scan's newest frames wait about so long to be heard of, and to fill a chunk."""


@dataclass(slots=True)
class Lease:
    progress: Progress
    report: WorkerReport
    """The worker's, when it got the lease."""
    lenders: Set[str] = frozenset()
    """The ids of the scans whose memory it took. They get no rows here meanwhile, or they would take the cores too."""
    late: bool = False
    steps: int = 0
    had_fetched: int = 0
    """Its progress at the last look. The `Judge` keeps these three."""
    rows: range = field(init=False)
    """The task's, kept because every tick needs them."""

    def __post_init__(self) -> None:
        self.rows = self.task.rows

    @property
    def task(self) -> Task:
        return self.progress.task

    @property
    def projections(self) -> int:
        return self.progress.projections

    @property
    def fetched(self) -> int:
        return self.progress.fetched

    @property
    def done(self) -> tuple[int, int]:
        """For comparing leases by the work that would be lost with them."""
        return self.projections, self.fetched

    def is_summed(self, scan: Scan) -> bool:
        return self.projections >= scan.settings.angles

    def awaits_frames(self, scan: Scan) -> bool:
        """It has added all that it has fetched, and that was no failure."""
        staged = self.fetched - self.projections - scan.settings.position("projections", 0)
        return staged <= 0 and not self.is_summed(scan) and not self.progress.failing_s

    def is_behind(self, scan: Scan) -> bool:
        """Saved frames are waiting for it."""
        return self.projections < scan.ready_angles - scan.waits * scan.settings.fps * _GATHERING_S


@dataclass(eq=False, slots=True)
class Worker:
    report: WorkerReport
    heard_s: float
    leases: dict[Task, Lease] = field(default_factory=dict)
    has_news: bool = True
    """Its next orders should not wait."""
    set_aside: bool = False
    """It returned other bytes than the published ones."""
    gone: bool = False
    """It said that it was leaving, or another has started under its name since it last reported."""
    late_for_s: float = 0
    """It was found far too slow, and for so much longer gets rows only if no other can take them."""
    hold_s: float = math.inf
    """As its last orders had it. After a longer one it would look for another leader."""
    due_s: float = 0
    is_silent: bool = False
    """When its next report should come, and whether that is overdue. It then gets rows only if no other can."""
    lost_s: float = 0
    """When it is given up on, unless it reports."""
    lapsed_s: float = -math.inf
    """When it last lost leases that way."""
    paused_s: float = 0
    """The most by which its reports were lately overdue."""
    is_starved: bool = False
    """Its cores mostly waited for frames between its last two reports."""
    revoked: set[Task] = field(default_factory=set)
    """Tasks that it was told to drop, and may still report."""
    kept_entries: dict[str, Entry] = field(default_factory=dict)
    """By id, of the scans in its cache. See `KeptScans`."""

    @property
    def late(self) -> bool:
        return self.late_for_s > 0

    @property
    def is_prompt(self) -> bool:
        return not (self.late_for_s > 0 or self.is_silent)


@dataclass
class Store:
    node: StoreNode
    report: StoreReport | None = None
    heard_s: float = 0
    up_since_s: float = 0
    silent_before_s: float = 0
    """Under earlier leaders, if this one has never heard it."""
    lost: bool = False
    scans_to_move: list[str] | None = None
    drain_changes: int = 0
    """What it held before the last one says nothing of now."""
    under_way_bytes: float = 0
    """Averaged over about `_CROWDING_S`."""
    queued_at_s: float = -math.inf
    """When frames or slices last had to wait there for a tenth of the time."""
    moved_s: float = -math.inf
    _incoming_bytes: float = 0
    _unreported_bytes: tuple[float, float] = (0, 0)
    """Of the copies that ended before its latest report came, and since. That one may have been made before them."""

    @property
    def free_bytes(self) -> float:
        """Less the copies of upkeep that its report may not show yet."""
        return max(0, self.report.free_bytes - self._incoming_bytes - sum(self._unreported_bytes)) if self.report else 0

    @property
    def hears_us(self) -> bool:
        """It has reported again, which it does only after an answer. One report can get through a one-way cut."""
        return self.heard_s > self.up_since_s

    def reported(self, report: StoreReport, now_s: float) -> None:
        if self.report and report.held_back_s - self.report.held_back_s > max(HEARTBEAT_S, now_s - self.heard_s) / 10:
            self.queued_at_s = now_s
        self.report, self.heard_s, self.silent_before_s, self.lost = report, now_s, 0, False
        self._unreported_bytes = self._unreported_bytes[1], 0

    @contextlib.contextmanager
    def taking_a_copy(self, size_bytes: float) -> Iterator[None]:
        self._incoming_bytes += size_bytes
        try:
            yield
        finally:
            self._incoming_bytes -= size_bytes
            self._unreported_bytes = self._unreported_bytes[0], self._unreported_bytes[1] + size_bytes


def _with_lists_of(before: _Report, report: _Report) -> _Report:
    return replace(report, reaches=before.reaches, answering=before.answering) if report.is_abridged else report


class _Stores(dict[str, Store]):
    """To work that began before a store left, it is one that was given up on."""

    def __init__(self, members: Membership) -> None:
        super().__init__({name: Store(node) for name, node in members.items()})
        self._members = members

    def __missing__(self, name: str) -> Store:
        return Store(self._members[name], lost=True)


class Fleet:
    def __init__(self, config: ClusterConfig, draining: Set[str] = frozenset()) -> None:
        self.draining = draining
        """Names of workers and stores. The catalog keeps it."""
        self.now_s = 0.0
        """Time since this coordinator took over, not counting any for which it was paused or cut off."""
        self.workers: dict[str, Worker] = {}
        """By boot."""
        self.members = config.membership
        self.stores, self.places = _Stores(self.members), ""
        self.old_selves: dict[StoreNode, float] = {}
        """When a process last reported from where its store was before a move."""
        self.outsiders: dict[str, float] = {}
        """When a store last reported without being a member."""
        self.homes: dict[str, list[str]] = {}
        """By running scan or series. `Placing` keeps this. A scan with none uses all stores."""
        self.written_to: dict[str, set[str]] = {}
        """For the latest of those with homes, the stores that are known to have got any of it."""
        self.stores_down: list[str] = []
        self._unable: list[str] = []
        """The stores that say that they take no writes."""
        self.lagging: dict[str, str] = {}
        """The stores at which other stores' transfers keep being outrun, each with one of those. Readers avoid them."""
        self.crowding: dict[str, float] = {}
        """As in `WorkerOrders`."""
        self.hold_s = self.idle_hold_s = HEARTBEAT_S
        self.leaders_summon = False
        self.usual_pause_s = 0.0
        self.windows: dict[str, Windows] = {}
        """By the scan's id."""
        self.has_windows = False
        """This leader has shared out the link."""
        self.own_windows: dict[tuple[str, str], Windows] = {}
        """By a live scan's id and a worker's boot, where they keep a team together."""
        self.meters = Meters(config)
        self.link_probe: LinkProbe | None = None
        self._repair_after_s, self._slices_reach_tier = config.repair_after_s, config.slices_reach_tier

    def members_changed(self, changes: Changes) -> None:
        """A store that joins is asked for nothing until it has reported."""
        self.members.change(changes)
        self.places = digest_of_places(self.members.nodes)
        for name in self.stores.keys() - self.members.keys():
            del self.stores[name]
        for name, node in self.members.items():
            store = self.stores.setdefault(name, Store(node, lost=self.now_s > 0))
            store.node, store.moved_s = node, self.now_s if self.members.has_moved(store.node) else store.moved_s

    def may_have_moved(self, digest: str | None) -> set[str]:
        """The stores whose old disks may have taken a write that began under the members with that digest.

        The store that passed it on may have heard of the move a little later than the writer.
        """
        former = self.members.changes.former.stores if self.members.changes else []
        moved, is_stale = filter(self.members.has_moved, former), digest not in (None, self.members.digest)
        return {it.name for it in moved if is_stale or self.now_s - self.stores[it.name].moved_s < STORE_LOST_S}

    def note_writes(self, scan_id: str, stores: Iterable[str]) -> None:
        self.written_to.get(outer_id(scan_id), set()).update(stores)

    def unlikely_to_hold(self, scan_id: str) -> set[str]:
        """Routine audits spare these their questions. Surveys ask all stores, and repairs do."""
        likely = self.written_to.get(outer_id(scan_id))
        return self.stores.keys() - likely - self.draining if likely else set()

    def worker_reported(self, report: WorkerReport) -> Worker:
        report = replace(report, speed=self.meters.speed_of(report))
        if report.boot not in self.workers and not report.term:
            for earlier in self.workers.values():
                if earlier.report.name == report.name:
                    earlier.gone, earlier.leases = True, {}
        worker = self.workers.setdefault(report.boot, Worker(report, self.now_s))
        worker.gone = report.leaving or worker.report.leaving
        if worker.gone:  # Its reports may overtake each other, and a witness has only its first figures.
            latest = max(report, worker.report, key=lambda report: report.cpu_s)
            report, worker.leases, worker.has_news = replace(latest, leaving=True), {}, True
        elif report.last_tasks is not None:
            worker.leases = {task: lease for task, lease in worker.leases.items() if task in report.last_tasks}
            worker.revoked |= {it.task for it in report.tasks} - report.last_tasks
        report = _with_lists_of(worker.report, report)
        self.meters.worker_reported(worker.report, report)
        worker.is_starved = 2 * (report.usage.starved_s - worker.report.usage.starved_s) > self.now_s - worker.heard_s
        worker.report, worker.heard_s = report, self.now_s
        if self.now_s <= worker.lost_s:
            worker.paused_s = max(worker.paused_s, self.now_s - worker.due_s)
        worker.due_s, worker.is_silent = self.now_s + self.hold_of(worker), False
        worker.lost_s = max(self.now_s + LEASE_S, worker.due_s + _OVERDUE_S)
        return worker

    def store_reported(self, report: StoreReport) -> bool:
        """Returns whether its disk may have changed behind our back."""
        store = self.stores[report.name]
        before = store.report if store.report and store.report.boot == report.boot else None
        if store.node.zone == "tier":
            self.meters.store_reported(None if store.lost else before, report)
        if not (before and self.is_up(report.name)):
            store.up_since_s = self.now_s
        for scan_id in report.to_tidy:
            self.note_writes(scan_id, [report.name])
        returned = store.lost or not before
        store.reported(_with_lists_of(before or report, report), self.now_s)
        return returned

    def time_passed(self, elapsed_s: float, held_up: bool = False) -> bool:
        """Returns whether a store has just been given up on. `held_up` says that some frames are hard to read."""
        self.now_s += elapsed_s
        self.workers = {boot: w for boot, w in self.workers.items() if self.now_s - w.heard_s < _FORGET_WORKER_S}
        # If most reports are overdue, it is the leader or the network that is slow.
        usual_s = min(self.now_s, statistics.median_high([w.due_s for w in self.healthy_workers()] or [math.inf]))
        for worker in self.workers.values():
            worker.is_silent = usual_s > worker.due_s + LATENCY_S
            if worker.leases and worker.lost_s > worker.heard_s + LEASE_S:  # It was woken for them, if it lives.
                worker.lost_s = max(worker.heard_s + LEASE_S, min(worker.lost_s, self.now_s + _OVERDUE_S))
            worker.paused_s *= math.exp(-elapsed_s / _PAUSES_FADE_S)
        self.usual_pause_s = statistics.median_low([worker.paused_s for worker in self.healthy_workers()] or [0])
        self.stores_down = [name for name, store in self.stores.items() if self.now_s - store.heard_s > STORE_DOWN_S]
        self._unable = [name for name, store in self.stores.items() if store.report and not store.report.takes_writes]
        self._judge_lagging()
        self._judge_crowding(elapsed_s)
        busy = sum([1 if worker.leases else 1 / 8 for worker in self.workers.values()])  # Each tick looks at them all.
        self.hold_s = min(BUSY_HOLD_S, max(HEARTBEAT_S, busy / _BUSY_REPORTS_PER_S))
        resting_s = min(_RESTING_HOLD_S, len(self.workers) / _BUSY_REPORTS_PER_S) * self.leaders_summon
        self.idle_hold_s = max(self.hold_s, min(_IDLE_HOLD_S, len(self.workers) / _IDLE_REPORTS_PER_S), resting_s)
        on_time = [worker.report for worker in self.healthy_workers() if not worker.late and worker.report.behind_link]
        troubled = held_up or any(not self.stores[name].lost for name in self.stores_down)
        able = (it.node.name for it in self.tier_in_use() if it.report and it.report.takes_writes and it.free_bytes > 0)
        self.meters.time_passed(elapsed_s, on_time, self.store_cores(), troubled or self.members.machines(able) < 2)
        newly_lost = [s for s in self.stores.values() if not s.lost and self.now_s - s.heard_s > STORE_LOST_S]
        for store in newly_lost:
            store.lost = True
        return bool(newly_lost)

    def _judge_lagging(self) -> None:
        """To a store with a bad port, sound ones may seem to lag too. But more stores find that of it."""
        found = [(it.name, name) for store in self.tier_in_use() if (it := store.report) for name in it.lagging]
        counts = Counter(name for _, name in found)
        self.lagging = {name: finder for finder, name in found if counts[finder] <= counts[name]}

    def _judge_crowding(self, elapsed_s: float) -> None:
        """Writers take turns at the stores, so whatever makes one slow also makes requests pile up at it."""
        for store in (tier := self.tier_in_use()):
            latest_bytes = store.report.under_way_bytes if store.report else 0
            store.under_way_bytes -= (latest_bytes - store.under_way_bytes) * math.expm1(-elapsed_s / _CROWDING_S)
        homes = set[str]().union(*self.homes.values())
        usual_bytes = statistics.median(
            [it.under_way_bytes for it in tier if it.node.name in homes or not homes] or [0]
        )
        ratios = ((s.node.name, (s.under_way_bytes + _FEW_BYTES) / (usual_bytes + _FEW_BYTES)) for s in tier)
        self.crowding = {name: ratio for name, ratio in ratios if ratio > _LEAST_CROWDING}

    @property
    def crowding_for_workers(self) -> dict[str, float]:
        """A worker's first return may be all that it has to send, so it cannot wait to find a sick store by itself."""
        return self.crowding | dict.fromkeys(self.lagging, _LAGGING_CROWDING) if self.lagging else self.crowding

    def hold_of(self, worker: Worker) -> float:
        """Workers of a crowd differ, or those that were woken together would keep reporting together."""
        share = zlib.crc32(worker.report.boot.encode()) / 2**32
        hold_s = self.hold_s if worker.leases else self.idle_hold_s
        return hold_s - share * min(hold_s - HEARTBEAT_S, BUSY_HOLD_S) / 3

    def windows_of(self, scan: Scan, worker: Worker | None = None) -> Windows:
        """They do not bind a worker on the stores' side of the link. One that lags behind its team gets more."""
        if worker and not worker.report.behind_link:
            return Windows()
        if not (windows := self.windows.get(scan.id)):
            return Windows()
        return self.own_windows.get((scan.id, worker.report.boot), windows) if worker else windows

    def leases_by_scan(self) -> defaultdict[str, list[tuple[Worker, Lease]]]:
        leases = defaultdict[str, list[tuple[Worker, Lease]]](list)
        for worker in self.workers.values():
            for task, lease in worker.leases.items():
                leases[task.scan_id].append((worker, lease))
        return leases

    def is_running(self, worker: Worker) -> bool:
        return self.now_s <= worker.lost_s and not worker.gone

    def is_healthy(self, worker: Worker) -> bool:
        return self.is_running(worker) and not worker.set_aside

    def healthy_workers(self) -> list[Worker]:
        """As `is_healthy` has it, without two calls for each of a crowd."""
        now_s = self.now_s
        return [w for w in self.workers.values() if now_s <= w.lost_s and not (w.gone or w.set_aside)]

    def workers_in_use(self) -> list[Worker]:
        return [w for w in self.healthy_workers() if w.report.last_tasks is None and w.report.name not in self.draining]

    def link_users(self) -> list[Worker]:
        return [worker for worker in self.workers_in_use() if worker.report.behind_link]

    def workers_counted_on(self) -> list[Worker]:
        """For admission. One that has just left is taken to be restarting, until its leases would have run out."""
        stopping = (w for w in self.workers.values() if w.gone or w.report.last_tasks is not None)
        left = {w.report.name: w for w in stopping if self.now_s - w.heard_s <= LEASE_S}
        in_use = self.workers_in_use()
        return in_use + [left[name] for name in sorted(left.keys() - self.draining - {w.report.name for w in in_use})]

    def tier_in_use(self) -> list[Store]:
        stores = (store for name, store in self.stores.items() if name not in self.draining)
        return [store for store in stores if store.report and not store.lost and store.node.zone == "tier"]

    def racks_in_use(self) -> int:
        return self.members.racks(store.node.name for store in self.tier_in_use())

    def are_spread(self, records: Iterable[Record]) -> bool:
        """As far as the stores in use allow. When another comes into use, a survey looks at every scan."""
        doubtful = [it for it in {record.holders for record in records} if not is_spread(self.members, it, racks=2)]
        return not doubtful or all(map(partial(is_spread, self.members, racks=self.racks_in_use()), doubtful))

    def running_tier(self) -> list[str]:
        """Those that are up, whether or not they are draining."""
        return list(filter(self.is_up, self.members.in_zone("tier")))

    def running_outsiders(self) -> set[str]:
        return {name for name, at_s in self.outsiders.items() if self.now_s - at_s <= STORE_LOST_S} - self.stores.keys()

    def room_bytes(self, spare: bool) -> float | None:
        """For data that needs two copies in the tier, as `room_for_pairs` has it."""
        return room_for_pairs(self.members, {store.node.name: store.free_bytes for store in self.tier_in_use()}, spare)

    def stores_in_a_rack(self) -> int:
        """How many of those in use may fail together."""
        racks = [store.node.rack for store in self.tier_in_use()]
        return racks.count(rack) if (rack := rack_to_spare(racks)) else 1

    def store_cores(self) -> list[int]:
        """Of each store of the tier that is in use."""
        return [store.report.cores for store in self.tier_in_use() if store.report]

    @property
    def stores_to_avoid(self) -> list[str]:
        return self.stores_down + self._unable + [name for name in self.draining if name in self.stores]

    def is_up(self, name: str) -> bool:
        store = self.stores.get(name)
        return bool(store and store.report and self.now_s - store.heard_s <= STORE_DOWN_S)

    def is_doubtful(self, name: str, beside: Iterable[str]) -> bool:
        """Whether a reader should try another of these stores first."""
        late_s = {it: report.ledger_late_s if (report := self.stores[it].report) else 0 for it in (name, *beside)}
        is_outrun = late_s[name] > max(_LEDGER_LATE_S, _TIMES_LATER * min(late_s.values()))
        return is_outrun or name in self.lagging or not self.stores[name].hears_us

    def excused_stores(self) -> set[str]:
        """Those that are silent, and may just be rebooting. Draining one says that it is not."""
        silent = (name for name in self.stores if not self.is_up(name) and name not in self.draining)
        return {name for name in silent if self.silent_s(name) < self._repair_after_s}

    def silent_s(self, name: str) -> float:
        return self.now_s - self.stores[name].heard_s + self.stores[name].silent_before_s

    def link_bytes_per_s(self) -> float:
        return min(self.meters.fetching.rate, self.meters.returning.rate)

    def transfer_rates(self) -> tuple[float, float]:
        """The bytes a second that can be fetched, and returned. The tier's disks must take each slice twice."""
        returning = min(self.meters.returning.rate, self.meters.disk.rate * max(2, len(self.tier_in_use())) / 2)
        return self.meters.fetching.rate, returning if self._slices_reach_tier else math.inf

    def worker_statuses(self, names: Iterable[str], scan_names: Mapping[str, str]) -> list[WorkerStatus]:
        """One for each name, however often it has started. A new leader gives them time to report."""
        boots = defaultdict[str, list[Worker]](list)
        for worker in self.workers.values():
            boots[worker.report.name].append(worker)
        shown = sorted(name for name in names if name in boots or self.now_s > LEASE_S)
        return [self._worker_status(name, boots[name], scan_names) for name in shown]

    def store_statuses(self) -> list[StoreStatus]:
        return [
            StoreStatus(
                n,
                self.is_up(n),
                s.report.free_bytes if s.report else 0,
                draining=n in self.draining,
                scans_to_move=None if s.scans_to_move is None else len(s.scans_to_move),
                some_to_move=(s.scans_to_move or [])[:3],
                total_bytes=s.report.total_bytes if s.report else 0,
                trouble=s.report.trouble if s.report and self.is_up(n) else "",
                writing_s=s.report.disk_busy_s if s.report else 0,
                heard_s=s.heard_s,
            )
            for n, s in self.stores.items()
        ]

    def _worker_status(self, name: str, boots: list[Worker], scan_names: Mapping[str, str]) -> WorkerStatus:
        if not boots:
            return WorkerStatus(name, False, 0, 0, 0, 0, 0, 0, 0, 0, name in self.draining)
        worker = next(filter(self.is_healthy, boots), boots[-1])
        report, usage = worker.report, worker.report.usage
        leases = [lease for boot in boots for lease in boot.leases.values()]
        return WorkerStatus(
            name=name,
            healthy=self.is_healthy(worker),
            cores=report.cores,
            gups=report.speed.gups(columns=2048),
            leased_rows=sum(len(lease.rows) for lease in leases),
            updates=usage.updates,
            compute_s=usage.compute_s,
            starved_s=usage.starved_s,
            fetched_bytes=usage.fetched_bytes,
            returned_bytes=usage.returned_bytes,
            draining=name in self.draining,
            leases=[LeaseStatus(scan_names[e.task.scan_id], e.task.start, e.task.stop, e.projections) for e in leases],
            heard_s=worker.heard_s,
        )
