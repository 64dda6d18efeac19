"""Sending each row's finished sectors to two stores while its scan runs, and knowing what is left for the end.

The sums keep every sector until the slice is published. So whatever goes wrong here only makes a row begin again, or
makes its slice go whole.
"""

import asyncio
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from weakref import WeakKeyDictionary

import msgspec

from slicefarm.blobs.batches import MOST_BLOBS
from slicefarm.blobs.parts import KIND
from slicefarm.blobs.slices import Packed, pack_sectors
from slicefarm.engine.sums_memory import KeptSector, loaded
from slicefarm.model.errors import Problem
from slicefarm.model.messages.workers import WINDOW_S, Part
from slicefarm.model.sectors import SECTORS_FACTOR
from slicefarm.worker.fetching import Pixels
from slicefarm.worker.job import Job
from slicefarm.worker.known_scan import KnownScan
from slicefarm.worker.pairs import Pair, Pairs
from slicefarm.worker.pieces import Finished

_MOST_BYTES = 1 << 22
"""A parcel takes no further row once it has so many."""
_PARCELS_A_WINDOW, _ENDING_S = 3, 1.5
"""Requests for frames queue behind a parcel of each worker, so near a scan's end those are half as large."""
_MOST_WINDOWS = 2
"""Parcels set out at the window's rate. They then spend more time at the stores than on the link."""
_ROUND_S = 0.5
"""All rows finish a sector together. Over a quick link it is spread over so long, or frames would queue behind it."""
MOST_PARCELS = 2 * _PARCELS_A_WINDOW * _MOST_WINDOWS
_REST_S, _MOST_TRIES = 1.0, 3
"""After so many, a row whose stores are down begins again with others."""


@dataclass
class _Row:
    saved: list[Part] = field(default_factory=list)
    pair: Pair = ()
    is_inherited: bool = False
    """Its last part is from other sums, and this worker has yet to see that its own sectors are the same."""
    tries_in_vain: int = 0
    coming: Part | None = None
    """On its way, to the stores that are named as its holders."""

    @property
    def count(self) -> int:
        return self.saved[-1].sectors if self.saved else 0

    @property
    def base(self) -> str:
        return self.saved[-1].digest if self.saved else ""


@dataclass
class _Sending:
    """Of one job."""

    rows: defaultdict[int, _Row]
    pairs: dict[int, Pair] = field(default_factory=dict)
    """By lot, for rows that are still to begin."""
    under_way_bytes: int = 0
    had_a_window: bool = False
    """The leader has judged that its sectors are worth their room."""
    idle_at: int = -1
    """The job's position when it last had nothing to send."""


@dataclass(frozen=True)
class Parcel:
    """The next sectors of some rows that have the same two stores."""

    job: Job[Pixels]
    pair: Pair
    sectors: dict[int, Sequence[KeptSector]]

    @property
    def size_bytes(self) -> int:
        return sum(map(len, itertools.chain(*self.sectors.values())))


class Courier:
    def __init__(self, pairs: Pairs, sectors_of: Callable[[Job[Pixels], int], list[KeptSector]]) -> None:
        self._pairs, self._sectors_of = pairs, sectors_of
        self._jobs: WeakKeyDictionary[Job[Pixels], _Sending] = WeakKeyDictionary()
        self.due_s: WeakKeyDictionary[KnownScan, float] = WeakKeyDictionary()
        """When each scan's next parcel may set out."""

    def saved_parts(self) -> list[Part]:
        return [part for sending in self._jobs.values() for row in [*sending.rows.values()] for part in row.saved]

    def unsaved_bytes(self, jobs: Iterable[Job[Pixels]]) -> dict[str, int]:
        """By scan, the finished sectors of the jobs that are still being summed."""
        sizes = Counter[str]()
        for job in (job for job in jobs if job in self._jobs and not (job.summed or job.scan.is_brief)):
            if (sending := self._jobs[job]).idle_at == job.position:
                sizes[job.scan.id] += sending.under_way_bytes
                continue
            for number in set(job.task.rows) - job.scan.published:
                sizes[job.scan.id] += sum(map(len, self._sectors_of(job, number)[sending.rows[number].count :]))
        return dict(sizes)

    def next_parcel(
        self, jobs: Iterable[Job[Pixels]], now_s: float, spare_bytes: Callable[[Job[Pixels]], float]
    ) -> Parcel | None:
        """Within the scan's early window, or else what its last parts leave spare. It must be passed to `deliver`."""
        sendings = {job: self._sending(job) for job in jobs if job.in_sectors and not job.scan.sweep}
        for job, sending in sendings.items():
            sending.had_a_window |= job.scan.windows.early > 0
            if sending.idle_at == job.position or not sending.had_a_window or job.scan.is_brief:
                continue
            window_bytes = max(job.scan.windows.early, spare_bytes(job))
            under_way_bytes = sum(each.under_way_bytes for other, each in sendings.items() if other.scan is job.scan)
            is_due = not under_way_bytes or now_s >= self.due_s[job.scan]
            if is_due and under_way_bytes < _MOST_WINDOWS * window_bytes:
                if parcel := self._fill(job, sending, window_bytes):
                    rows = sum(len(other.task.rows) for other in sendings if other.scan is job.scan)
                    spread_s = min(_ROUND_S, job.scan.left_s * _ROUND_S / _ENDING_S) * len(parcel.sectors) / rows
                    self.due_s[job.scan] = now_s + max(spread_s, WINDOW_S * min(1, parcel.size_bytes / window_bytes))
                    sending.under_way_bytes += parcel.size_bytes
                    job.cutting.update(parcel.sectors)
                    return parcel
                sending.idle_at = job.position
        return None

    async def deliver(self, parcel: Parcel) -> list[Part]:
        """Returns the parts that a store keeps."""
        job, sending, saved = parcel.job, self._sending(parcel.job), list[Part]()
        rows = {number: sending.rows[number] for number in parcel.sectors}
        parts = [_pack(job, number, parcel.sectors[number], row.base) for number, row in rows.items()]
        for (number, row), part in zip(rows.items(), parts, strict=True):
            count = row.count + len(parcel.sectors[number])
            row.coming = Part(job.scan.id, number, part.digest, row.base, parcel.pair, count)
        try:
            answers = await self._pairs.put(job.scan.home_id, parts, parcel.pair)
        except Problem:
            answers = []
            for row in rows.values():
                row.tries_in_vain += self._pairs.have_a_choice
        if not any(answers):
            sending.pairs.clear()
            await asyncio.sleep(_REST_S)
        for (number, row), holders in zip(rows.items(), answers, strict=False):
            if holders and row.coming:
                saved.append(msgspec.structs.replace(row.coming, holders=holders))
                row.saved, row.pair, row.tries_in_vain = [*row.saved, saved[-1]], parcel.pair, 0
                job.cut_rows.add(number)
            else:
                self._begin_again(job, number)
        for row in rows.values():
            row.coming = None
        sending.under_way_bytes, sending.idle_at = sending.under_way_bytes - parcel.size_bytes, -1
        job.cutting.difference_update(rows)
        return saved

    def last_part(
        self, job: Job[Pixels], number: int, closed: Finished, link_keeps_up: bool
    ) -> tuple[Packed, Pair] | None:
        """With the stores that have the earlier ones, which it then forgets. If None, the slice must go as pixels.

        Those are fewer bytes than most of its sectors, but take a core's time to pack. Any thread may call this.
        Unless the row is awaited, it counts on a part that is still on its way, and forgets the others only next time.
        """
        if not (closed.chunks and (sending := self._jobs.get(job))):
            return None
        row = replace(sending.rows.get(number, _Row()))  # A parcel may still change the original.
        if row.coming and number not in job.scan.awaited:
            row.saved, row.pair = [row.coming], row.coming.holders
        else:
            sending.rows.pop(number, None)
        row.is_inherited |= job.has_begun_again
        row = row if self._is_of_use(job, number, row, closed.chunks) else _Row()
        rest = closed.chunks[row.count :]
        extra_bytes = sum(map(len, rest)) - (job.pixel_bytes or sum(map(len, closed.chunks)) / SECTORS_FACTOR)
        if extra_bytes >= (job.scan.windows.returning if link_keeps_up and sending.had_a_window else 0):
            return None
        slot = job.scan.slice_slot(number, KIND if row.saved else "slices")
        return pack_sectors(slot, rest, job.scan.settings.slice_columns, row.base, closed.digest), row.pair

    def _sending(self, job: Job[Pixels]) -> _Sending:
        if job not in self._jobs:
            rows = {part.row: _Row([part], part.holders, is_inherited=True) for part in job.inherited}
            self._jobs[job] = _Sending(defaultdict(_Row, rows))
            job.cut_rows.update(rows)
        return self._jobs[job]

    def _fill(self, job: Job[Pixels], sending: _Sending, window_bytes: float) -> Parcel | None:
        """Of the rows that have begun, those that readers wait for go first, and then always the same ones.

        Pixels are fewer bytes, so a row gains only if most of its sectors have gone. A row begins only while the link
        keeps up with the others, and not once slices go.
        """
        is_ending = job.scan.left_s < _ENDING_S and job.progress.fetched < job.settings.frames
        parcel, most_bytes = None, min(_MOST_BYTES, window_bytes / _PARCELS_A_WINDOW / (1 + is_ending))
        free, awaited = set(job.task.rows) - job.cutting - job.started_rows - job.scan.published, job.scan.awaited
        for number in sorted(free, key=lambda n: (not sending.rows[n].count, n not in awaited, n)):
            if parcel and not sending.rows[number].saved and sending.rows[next(iter(parcel.sectors))].saved:
                break
            row, sectors = sending.rows[number], self._sectors_of(job, number)
            if len(sectors) > row.count > 0 and not self._is_of_use(job, number, row, sectors):
                row = self._begin_again(job, number)
            if len(sectors) <= row.count or (job.told_rows and not row.saved):
                continue
            if not (pair := self._pair(sending, job, number, row)) or (parcel and {*pair} != {*parcel.pair}):
                continue
            parcel, unsent = parcel or Parcel(job, pair, {}), sectors[row.count :]
            fitting = sum(size <= most_bytes for size in itertools.accumulate(map(len, unsent)))
            parcel.sectors[number] = unsent[: max(1, fitting)]
            if parcel.size_bytes >= most_bytes or len(parcel.sectors) == MOST_BLOBS:
                break
        return parcel

    def _pair(self, sending: _Sending, job: Job[Pixels], number: int, row: _Row) -> Pair:
        """A store that has missed a part and is still away is replaced. The other one fills in the new one."""
        if row.saved and (len(row.saved[-1].holders) == 2 or self._is_sound(row.pair)):
            return row.pair
        holders, lot = row.saved[-1].holders if row.saved else (), job.lot_of(number)
        if not (self._is_sound(pair := sending.pairs.get(lot, ())) and set(holders) <= set(pair)):
            sending.pairs[lot] = self._pairs.choose(job.scan.home_id, keeping=holders)
        return sending.pairs[lot]

    def _is_sound(self, pair: Pair) -> bool:
        return len(pair) == 2 and not any(map(self._pairs.is_down, pair))

    def _is_of_use(self, job: Job[Pixels], number: int, row: _Row, sectors: Sequence[KeptSector]) -> bool:
        """Whether a store that is not given up has these very sectors, as far as they are saved."""
        if row.is_inherited and _pack(job, number, sectors[: row.count], "").digest == row.base:
            row.is_inherited = False
        if not row.saved or row.is_inherited:
            return False
        return row.tries_in_vain < _MOST_TRIES or not all(map(self._pairs.is_down, row.saved[-1].holders))

    def _begin_again(self, job: Job[Pixels], number: int) -> _Row:
        job.cut_rows.discard(number)
        self._jobs[job].rows[number] = row = _Row()
        return row


def _pack(job: Job[Pixels], row: int, sectors: Sequence[KeptSector], base: str) -> Packed:
    return pack_sectors(job.scan.slice_slot(row, KIND), loaded(sectors), job.as_summed.slice_columns, base)
