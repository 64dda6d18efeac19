"""The judge of late work. It estimates when each worker will be done with a scan, at the pace that it has shown.

A lease is *late* if quicker workers could do its rows from the start, and be done clearly sooner. Others then back it
up. Whatever slows all workers, such as the link or a store, makes none quicker than another, and so repeats nothing.
A backup shares the link with the rest of its scan, so it cannot end before all of that has crossed.

While a scan has time, quicker means three times as quick, and nobody counts as quicker than is usual for that scan.
Once its deadline is at risk, a quarter is enough, however few are so quick. That repeats a row only once, and never
that of a worker which queues for a full link.

A verdict is put off for as long as that costs nothing, since the worker may yet catch up.
"""

import functools
import itertools
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import astuple

from slicefarm.coordinator.core.costs import USABLE, Costs, able_to_take
from slicefarm.coordinator.core.fleet import LATENCY_S, LEASE_S, Fleet, Lease, Worker
from slicefarm.coordinator.core.leases.loads import Load
from slicefarm.coordinator.core.leases.pacing import FORGET_S, IN_VAIN_S, Pace
from slicefarm.coordinator.core.leases.windows import FULL
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.messages.workers import WINDOW_S, Usage
from slicefarm.model.scan import USUAL_DEADLINE_S
from slicefarm.model.sectors import BUNDLE, LAST_PART
from slicefarm.model.speed import Speed

_SLOWER, _SLOWER_AT_RISK = 3.0, 1.25
_SOONER, _SOONER_S = 0.8, 1.0
_CONFIRM_S = 0.5
"""One reading of a worker's speed may be a pause."""
_CROWDED = 4
"""Times as much patience. Busy stores, and one that has just stopped, make some wait longer than others."""
_CHUNK_ANGLES = 16
"""A fetch shows no progress until about so many have come."""
_USUAL_PAUSES = 8
"""On crowded cores all workers pause in turn. A verdict repeats all of one's volumes, so it outwaits so many pauses."""
_SOME_OTHERS = 64
"""Beyond a scan's team, so many of the least busy workers are enough to back it up, or as many as the team has."""
_TRYING_OTHERS = 0.25
"""Of the deadline. After so long, workers that have not been tried may be quick although all the others are slow."""


class Judge:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._at_s = fleet, 0.0
        self._usage: dict[Worker, Usage] = {}
        """At the last look."""

    def look(self, queue: Sequence[Scan]) -> Iterator[tuple[Worker, Lease]]:
        """Marks the late leases. Yields those whose backups have caught up, which would only take the link."""
        fleet = self._fleet
        if (elapsed_s := fleet.now_s - self._at_s) < fleet.hold_s * _SOONER:
            return
        self._at_s, held, by_id = fleet.now_s, fleet.leases_by_scan(), {scan.id: scan for scan in queue}
        silences_s = (fleet.now_s - store.heard_s for store in fleet.tier_in_use())
        held_up = fleet.meters.stores_are_busy or max(silences_s, default=0) > 2 * HEARTBEAT_S
        for worker in fleet.workers.values():
            worker.late_for_s -= min(elapsed_s, worker.late_for_s)
        elapsed_s = min(elapsed_s, 2 * fleet.hold_s) / (_CROWDED if held_up else 1)
        load_of = functools.cache(lambda worker: Load(worker, by_id))
        idlest = functools.cache(lambda: sorted(fleet.workers_in_use(), key=lambda worker: len(worker.leases)))
        races = [_Race(scan, fleet, held[scan.id], load_of, idlest) for scan in queue if held[scan.id] or scan.blocked]
        used_s = defaultdict[tuple[Worker, int], float](float)
        before, self._usage = self._usage, {w: w.report.usage for w in fleet.workers.values() if w.leases}
        for race in races:
            race.observe(elapsed_s, used_s, before)
        overall = [[pace.slowness() for race in races for pace in race.tried(stage)] for stage in (0, 1)]
        usual = [statistics.median_low(each) if len(each) > 2 else 1 for each in overall]
        speeds = [worker.report.speed for worker in fleet.healthy_workers()] if races else []
        fastest = Speed(*map(max, zip((0, 0), *map(astuple, speeds), strict=True)))
        for race in races:
            race.judge(usual, fastest, held_up)
            yield from race.overtaken()


class _Runner(NamedTuple):
    """A worker's part in one scan."""

    busy_s: float
    """Until its sums are done."""
    rows: int
    row_s: float
    slice_s: float
    """To sum one more row, and to return its slice."""

    def end_s(self, left_s: float) -> float:
        return max(left_s, self.busy_s) + self.rows * self.slice_s

    def more_rows_by(self, limit_s: float, left_s: float) -> int:
        spare_s = limit_s - self.rows * self.slice_s
        return max(
            0, int(min((spare_s - left_s) / self.slice_s, (spare_s - self.busy_s) / (self.row_s + self.slice_s)))
        )

    def outruns(self, other: "_Runner", times: float, left_s: float) -> bool:
        """Slow summing does not matter in one whose sums keep up with the frames, or are done."""
        return (other.busy_s > left_s and times * self.row_s < other.row_s) or times * self.slice_s < other.slice_s


class _Race:
    """One scan at one look. Its stages are 0 for summing and 1 for returning."""

    def __init__(
        self,
        scan: Scan,
        fleet: Fleet,
        held: list[tuple[Worker, Lease]],
        load_of: Callable[[Worker], Load],
        idlest: Callable[[], list[Worker]],
    ) -> None:
        self._idlest, self._work, self._angles = idlest, scan.work, scan.settings.angles
        self._scan, self._fleet, self._held, self._load_of, self._pacing = scan, fleet, held, load_of, scan.pacing
        self._own: dict[Worker, list[Lease]] = {}
        for worker, lease in held:
            if fleet.is_healthy(worker):
                self._own.setdefault(worker, []).append(lease)
        self._left_s, self._usual, self._rates = scan.arrival.left_s, [1.0, 1.0], fleet.transfer_rates()
        self._unsent = LAST_PART if scan.parts.in_order else 1
        """Of a slice, at the end."""
        self._patience_s = _TRYING_OTHERS * min(scan.settings.deadline_s, USUAL_DEADLINE_S)
        self._forbearance_s = min(_USUAL_PAUSES * fleet.usual_pause_s, IN_VAIN_S, self._patience_s) * bool(scan.placing)

    def observe(self, elapsed_s: float, used_s: dict[tuple[Worker, int], float], usage: Mapping[Worker, Usage]) -> None:
        """`used_s` is how much of that time each worker's stages have given to earlier scans.

        That misses the volumes which are not judged, or end between two looks. So a young volume is taken to wait its
        turn at a stage that has done anything for any scan, since that `usage`.
        """
        scan, fleet, pacing = self._scan, self._fleet, self._pacing
        before, pacing.slices = pacing.slices, Counter(scan.publishers.values())
        sending, pacing.sending = pacing.sending, set()
        flows = zip(fleet.meters.link_flows(lately=True), self._rates, strict=True)
        is_full = [flow > FULL * rate for flow, rate in flows]
        references = scan.settings.position("projections", 0)
        for worker in self._own.keys() | {w for boot in pacing.slices if (w := fleet.workers.get(boot))}:
            leases, boot, windows = self._own.get(worker, []), worker.report.boot, fleet.windows_of(scan, worker)
            now, then = worker.report.usage, usage.get(worker, worker.report.usage)
            moved_bytes = now.fetched_bytes - then.fetched_bytes, now.returned_bytes - then.returned_bytes
            has_worked = now.updates > then.updates, moved_bytes[1] > 0
            summing, summed_s, fetched_s, step_s = self._costs(worker, 0), 0.0, 0.0, 0.0
            for lease in leases:  # A dark or flat that has come counts like a projection that is added.
                steps, rows = lease.projections + min(references, lease.fetched), len(lease.rows)
                if worker.is_starved and steps == lease.steps and lease.fetched > lease.had_fetched:
                    fetched_s += summing.summing_s(rows, lease.fetched - lease.had_fetched)
                summed_s += summing.summing_s(rows, steps - lease.steps) if steps > lease.steps else 0
                step_s = max(step_s, summing.summing_s(rows, 1), summing.fetching_s(rows, _CHUNK_ANGLES))
                lease.steps, lease.had_fetched = steps, lease.fetched
            used_s[worker, 0] += fetched_s  # One frame holds up those that came after it.
            returning, is_silent = self._costs(worker, 1), fleet.now_s - worker.heard_s > 2 * fleet.hold_s
            is_due = (
                windows.fetching > 1
                and any(e.is_behind(scan) or (is_silent and not e.is_summed(scan)) for e in leases),
                windows.returning > 1 and not scan.waits and any(lease.is_summed(scan) for lease in leases),
            )
            slices, slice_s = max(0, pacing.slices.get(boot, 0) - before.get(boot, 0)), returning.returning_s
            returned_s = slices * slice_s
            if boot in sending and is_due[1]:  # Sectors that the link has held back go before any slice.
                returned_s = max(returned_s, moved_bytes[1] / self._unsent / returning.bytes_per_s)
            if slices and boot not in pacing.returning:  # A short task can end between two looks.
                summed_s = max(summed_s, summing.summing_s(slices, scan.settings.angles))
            (pacing.returning.add if any(e.is_summed(scan) for e in leases) else pacing.returning.discard)(boot)
            for stage, done in enumerate([(summed_s, step_s or math.inf), (returned_s, slice_s)]):
                is_timed = is_due[stage] and not scan.blocked
                pace, needs_link = pacing.paces[boot][stage], worker.report.behind_link and (stage or worker.is_starved)
                pace.is_queued = bool(is_timed and needs_link and is_full[stage])
                pace.observe(max(0, elapsed_s - used_s[worker, stage]) * is_timed, *done, moved_bytes[stage] > 0)
                if scan.placing and has_worked[stage] and pace.total_s < self._patience_s:
                    pace.idle_s = 0
                used_s[worker, stage] += elapsed_s if is_timed and not scan.reads_archive else done[0]
        if not scan.unsaved:
            tasks = [lease.progress for _, lease in self._held]
            pacing.watch_fetches(fleet.now_s, len(scan.publications), tasks, scan.settings.angles)

    def tried(self, stage: int) -> list[Pace]:
        return [pace for boot in self._pacing.paces if (pace := self._pace(boot, stage))]

    def judge(self, overall: list[float], fastest: Speed, held_up: bool) -> None:
        """A team of one has no peers on its scan, so the `overall` slowness stands in for theirs."""
        scan, now_s, pacing = self._scan, self._fleet.now_s, self._pacing
        for stage in 0, 1:
            each = [pace.slowness() for pace in self.tried(stage)]
            self._usual[stage] = statistics.median_low(each) if len(each) > 1 else overall[stage]
        if late := [lease.rows for _, lease in self._held if lease.late and not lease.progress.failing_s]:
            pacing.repeated.update(self._covered().intersection(itertools.chain(*late)))
        for worker, lease in self._held:  # A verdict that nobody has acted on is made again.
            is_stuck = lease.progress.failing_s > IN_VAIN_S and not held_up
            if self._left_s < LEASE_S:  # To await its leases' end would add to the tail.
                is_stuck |= worker.is_silent and now_s - worker.due_s > self._forbearance_s
            lease.late = is_stuck or worker.late or (lease.late and not pacing.repeated.isdisjoint(lease.rows))
        before, pacing.doubted_s = pacing.doubted_s, {}
        pacing.shunned_s = {boot: until_s for boot, until_s in pacing.shunned_s.items() if until_s > now_s}
        for worker, lease, is_far_slower in () if scan.blocked else self._late_leases(fastest, held_up):
            boot = worker.report.boot
            doubted_s = now_s - pacing.doubted_s.setdefault(boot, before.get(boot, now_s))
            if doubted_s >= max(self._doubting_s(worker), self._forbearance_s):
                lease.late, pacing.shunned_s[boot] = True, max(pacing.shunned_s.get(boot, 0), now_s + IN_VAIN_S)
                worker.late_for_s = max(worker.late_for_s, 2 * IN_VAIN_S * is_far_slower)
        for boot in (w.report.boot for w, e in self._held if e.late and not pacing.repeated.isdisjoint(e.rows)):
            if boot in pacing.shunned_s:  # Otherwise the verdict soon lapses.
                pacing.shunned_s[boot] = now_s + FORGET_S
        ready_angles = scan.ready_angles
        for worker, leases in self._own.items():
            ready_s = all_s = 0.0
            for lease in leases:
                angle_s = self._work.adding_s(worker.report.speed, len(lease.rows), 1)
                ready_s += angle_s * max(0, ready_angles - lease.projections)
                all_s += angle_s * max(0, self._angles - lease.projections)
            self._load_of(worker).add(scan, ready_s, all_s - ready_s)

    def overtaken(self) -> Iterator[tuple[Worker, Lease]]:
        """One that is silent, or whose transfers fail, takes no link, and counts towards its rows' tries."""
        covered = functools.cache(self._covered)
        for worker, lease in self._held:
            is_moving = lease.late and not (lease.progress.failing_s or worker.is_silent)
            if is_moving and covered(max(1, lease.projections)) >= self._scan.unpublished.intersection(lease.rows):
                yield worker, lease

    def _covered(self, projections: int = 0) -> set[int]:
        """The rows of the sound leases that have got so far."""
        return set[int]().union(*(e.rows for _, e in self._held if not e.late and e.projections >= projections))

    def _late_leases(self, fastest: Speed, held_up: bool) -> Iterator[tuple[Worker, Lease, bool]]:
        scan, fleet, left_s = self._scan, self._fleet, self._left_s
        sound = {worker: [lease for lease in leases if not lease.late] for worker, leases in self._own.items()}

        def least_slowness(worker: Worker) -> list[float]:
            return [pace.least_slowness(LATENCY_S + fleet.hold_s) for pace in self._pacing.paces[worker.report.boot]]

        def may_be_outrun(worker: Worker, times: float, others: Sequence[float]) -> bool:
            """By the fastest worker, at that slowness. A smaller window than theirs is not its own doing."""
            gups = worker.report.speed.gups(columns := scan.settings.columns)
            slower = max(own / other for own, other in zip(least_slowness(worker), others, strict=True))
            return slower * fastest.gups(columns) > times * gups

        suspects = (w for w, leases in sound.items() if leases and may_be_outrun(w, _SLOWER_AT_RISK, (1, 1)))
        runners = {worker: self._runner(worker, sound[worker]) for worker in suspects}
        waiting_rows = len(scan.unpublished - self._covered()) if runners else 0
        in_time_s = USABLE * scan.settings.deadline_s - (0 if scan.unsaved else fleet.now_s - scan.silent_since_s)
        field = functools.cache(functools.partial(self._rivals, sound))
        crossing_bytes = functools.cache(self._crossing_bytes)
        # Their pace is unknown, so they put the deadline at risk only once the others could soon no longer save it.
        halted = {w for w in runners if any(pace.idle_s > LATENCY_S for pace in self._pacing.paces[w.report.boot])}
        for worker in sorted(runners, key=lambda worker: -runners[worker].end_s(left_s)):
            if (tail_s := runners[worker].end_s(left_s) - left_s) <= _SOONER_S:
                return
            leases, paces = sound[worker], self._pacing.paces[worker.report.boot]
            is_at_risk = tail_s > in_time_s and not any(pace.is_queued for pace in paces)
            is_at_risk |= max(pace.idle_s for pace in paces) > USUAL_DEADLINE_S
            is_at_risk &= not held_up and any(self._pacing.repeated.isdisjoint(lease.rows) for lease in leases)
            if is_at_risk and worker in halted and max(pace.idle_s for pace in paces) < USUAL_DEADLINE_S:
                spare_rows = (
                    each.more_rows_by(left_s + in_time_s - self._patience_s, left_s) for each in field(True, False)[0]
                )
                is_at_risk = waiting_rows + sum(runners[other].rows for other in halted) > sum(spare_rows)
            if not (is_at_risk or may_be_outrun(worker, _SLOWER, self._usual)):
                continue
            at_best = self._runner(worker, leases, least := least_slowness(worker))
            if max(least) == 1 and at_best.end_s(left_s) - left_s <= _SOONER_S:
                continue  # Only latency makes its tail seem long.
            times = _SLOWER_AT_RISK if is_at_risk else _SLOWER
            view = is_at_risk, is_at_risk and max(pace.total_s for pace in paces) > self._patience_s
            for lease in sorted(leases, key=lambda lease: lease.done):
                if is_at_risk and not self._pacing.repeated.isdisjoint(lease.rows):
                    continue
                tail_s = self._runner(worker, leases).end_s(left_s) - left_s
                limit_s = min(max(_SOONER * tail_s, in_time_s * is_at_risk), tail_s - _SOONER_S)
                rows = waiting_rows + len(scan.unpublished.intersection(lease.rows))
                if self._on_link_s(rows, len(lease.rows), crossing_bytes()) > limit_s:
                    break
                rivals, best = field(*view)
                if not best.outruns(at_best, times, left_s):
                    break
                quicker = (rival for rival in rivals if rival.outruns(at_best, times, left_s))
                if rows > sum(rival.more_rows_by(left_s + limit_s, left_s) for rival in quicker):
                    break
                waiting_rows = rows
                leases.remove(lease)
                yield worker, lease, best.outruns(at_best, _SLOWER, left_s)

    def _doubting_s(self, worker: Worker) -> float:
        """For how long it must seem late. Waiting costs nothing while others fill the link, or the end is far off."""
        scan, others = self._scan, [other.report for other in self._own if other is not worker]
        if not scan.waits and len(self._pacing.paces) > 2 * len(self._own):  # Most of the team have nothing left to do.
            return 0
        waiting = [other.waiting_bytes.get(scan.id, (0, 0)) for other in others if other.behind_link]
        queued_s = max(sum(sizes[way] for sizes in waiting) / self._rates[way] for way in (0, 1))
        return max(_CONFIRM_S, min(max(queued_s, self._left_s) / 2, LEASE_S))

    def _crossing_bytes(self) -> tuple[float, float]:
        """What the scan's leases have yet to fetch over the link, and to return over it."""
        scan, rows, fetching_bytes, told = self._scan, set[int](), 0.0, dict[Worker, float]()
        for worker, lease in self._held:
            if worker.report.behind_link and not lease.late:
                fetching_bytes += self._work.band_bytes(len(lease.rows)) * max(0, scan.settings.frames - lease.fetched)
                if lease.is_summed(scan) and (unsent_bytes := worker.report.waiting_bytes.get(scan.id, (0, 0))[1]):
                    told[worker] = unsent_bytes
                else:
                    rows.update(scan.unpublished.intersection(lease.rows))
        slices = sum(LAST_PART if scan.parts.of_row(row) else 1 for row in rows)
        return fetching_bytes, math.fsum(told.values()) + slices * self._work.slice_bytes

    def _on_link_s(self, rows: int, height: int, crossing_bytes: tuple[float, float]) -> float:
        """The least tail that the link allows, if so many rows are begun in tasks of that height."""
        again_bytes = rows / height * self._work.band_bytes(height) * self._scan.settings.frames
        returning_bytes = max(crossing_bytes[1], rows * self._unsent * self._work.slice_bytes)
        return max((crossing_bytes[0] + again_bytes) / self._rates[0] - self._left_s, returning_bytes / self._rates[1])

    def _rivals(self, sound: dict[Worker, list[Lease]], at_risk: bool, hopeful: bool) -> tuple[list[_Runner], _Runner]:
        """Those that could take rows, and one with the best of their paces."""

        def slowness(worker: Worker, stage: int) -> float:
            usual, pace = self._usual[stage], self._pace(worker.report.boot, stage)
            if not at_risk or worker not in trusted or (scan.reads_archive and not stage):
                return max(usual, pace.slowness()) if pace else usual
            return pace.slowness() if pace else 1 if hopeful and usual > _SLOWER else usual

        scan, fleet = self._scan, self._fleet
        others = able_to_take(scan, (worker for worker in self._idlest() if worker not in sound))
        team = able_to_take(scan, (worker for worker in sound if worker.report.name not in fleet.draining))
        able = team + others[: max(_SOME_OTHERS, len(team))]
        trusted = set(scan.failures.least_failed(able, lambda worker: worker.report.name, fleet.now_s))
        rivals = [
            self._runner(worker, sound.get(worker, []), [slowness(worker, 0), slowness(worker, 1)])
            for worker in able
            if worker.report.boot not in self._pacing.shunned_s and worker.is_prompt
            if worker in sound or self._load_of(worker).has_room_for(scan)
        ]
        row_s, slice_s = (min((rival[field] for rival in rivals), default=math.inf) for field in (2, 3))
        return rivals, _Runner(0, 0, row_s, slice_s)

    def _pace(self, boot: str, stage: int) -> Pace | None:
        """None if it has not been tried at that stage."""
        paces = self._pacing.paces.get(boot)
        return paces[stage] if paces and (not stage or paces[stage].total_s or boot in self._pacing.slices) else None

    def _runner(self, worker: Worker, leases: list[Lease], slowness: Sequence[float] = ()) -> _Runner:
        scan, angles, costs = self._scan, self._scan.settings.angles, self._costs(worker, 0)
        rows = sum(len(scan.unpublished.intersection(lease.rows)) for lease in leases)
        slowness = slowness or self._own_slowness(worker, rows)
        work_s = sum(costs.summing_s(len(e.rows), angles - e.projections) for e in leases if e.projections < angles)
        load, height = self._load_of(worker), len(self._held[0][1].rows)
        ahead_s = load.ahead_of(scan, self._left_s + work_s + _SOONER_S) if work_s or not leases else 0
        return _Runner(
            busy_s=max(max(ahead_s, self._left_s * scan.is_cold) + work_s, slowness[0] * work_s),
            rows=rows,
            row_s=slowness[0] * costs.summing_s(height, angles) / height,
            slice_s=slowness[1] * self._costs(worker, 1).returning_s,
        )

    def _own_slowness(self, worker: Worker, rows: int) -> tuple[float, float]:
        """A slice's costs are upper bounds, so once it is timed only that counts. A bundle's slices come together."""
        summing, returning = self._pacing.paces[worker.report.boot]
        at_once = max(1, min(rows, BUNDLE * self._scan.in_sectors))
        return summing.slowness(), returning.shown_slowness(at_once) if returning.total_s else 1

    def _costs(self, worker: Worker, stage: int) -> Costs:
        """At the rate that it was granted, or else at its share of the link."""
        windows = self._fleet.windows_of(self._scan, worker)
        granted_bytes = windows.returning if stage else windows.fetching
        share = self._rates[stage] / max(1, len(self._own))
        rate = granted_bytes / WINDOW_S if granted_bytes > 1 else share
        return Costs.of(self._scan, worker.report, rate / self._unsent if stage else rate)
