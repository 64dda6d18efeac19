"""A worker's conveyor and sums, with no stores and no leader, and the slices that `reconstruct` makes instead."""

import contextlib
import itertools
from dataclasses import dataclass

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.blobs.bands import pack_frame
from slicefarm.blobs.slices import unpack_slice
from slicefarm.engine import Threads, reconstruct
from slicefarm.model.blanks import skipping_blanks
from slicefarm.model.config import WorkerSettings
from slicefarm.model.engines import version_at
from slicefarm.model.messages.work import Task
from slicefarm.model.messages.workers import ScanNews, Usage, WorkerOrders
from slicefarm.model.recipe import Origin, Rerun, Sweep
from slicefarm.model.records import Record, digest_of
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import with_found_center
from slicefarm.model.speed import Speed
from slicefarm.model.versions import KNOWN
from slicefarm.worker.computing import Computer
from slicefarm.worker.conveyor import Conveyor
from tests.bands import cut_band

PHASE = {"paganin": 10, "energy_kev": 20.0, "distance_mm": 20.0, "pixel_size_um": 2.0}


def declared(rows=2, columns=512, angles=160, arc_deg=180, **more):
    angles_deg = tuple(k * arc_deg / angles for k in range(angles))
    usual = {"darks": 2, "flats": 4 + more.get("closing_flats", 0), "center": columns / 2}
    return ScanSettings(rows=rows, columns=columns, angles_deg=angles_deg, **usual | more)


@dataclass
class Acquisition:
    """Some discs in a beam whose stripes grow. `axis` is also what a search finds."""

    settings: ScanSettings
    axis: float = 0
    blanks: tuple[int, ...] = ()
    """Positions."""
    sweep: Sweep | None = None
    jitter_deg: float = 0.01
    seed: int = 0

    def __post_init__(self):
        settings, rng = self.settings, np.random.default_rng(self.seed)
        self.axis, first = self.axis or settings.center, settings.position("projections", 0)
        jitter = rng.normal(0, self.jitter_deg * bool(settings.measured_angles), settings.angles)
        self.angles_deg, columns = settings.angles_deg + jitter, np.arange(settings.columns)
        across, depth = (columns - self.axis) / settings.columns, np.zeros((settings.frames, settings.columns))
        for distance, phase, radius in rng.uniform([0, 0, 0.05], [0.2, 6, 0.15], (4, 3)):
            middle = distance * np.cos(np.radians(self.angles_deg)[:, None] + phase)
            depth[first:] += 3 * np.sqrt((radius**2 - (across - middle) ** 2).clip(0))
        closing = settings.closing_flats or 0
        times = np.r_[np.zeros(first - closing), np.ones(closing), np.linspace(0, 1, settings.angles)]
        light = np.exp(0.05 * np.outer(times, np.sin(columns / 9)) - depth)[:, None]
        light[: settings.darks] = 0
        beam = rng.uniform(9000, 10_000, (settings.rows, settings.columns))
        self.frames = rng.poisson(100 + beam * light).astype("<u2")
        self.frames[list(self.blanks)] = 0

    def record(self, position):
        number = position - self.settings.position("projections", 0)
        angle = {"angle_deg": float(self.angles_deg[number])} if self.settings.measured_angles and number >= 0 else {}
        return Record(digest_of(self.frames[position].tobytes()), (), **angle)

    def reconstructed(self):
        """The bytes of each slice. Those of a sweep are from whole reconstructions, one for each of its values."""
        planned = self.settings
        settings = replace(planned, angles_deg=tuple(self.angles_deg.tolist()), measured_angles=UNSET)
        settings = skipping_blanks(with_found_center(settings.as_wide_as(planned), self.axis), self.blanks)

        def read(kind, numbers, rows):
            return self.frames[settings.position(kind, numbers.start) :][: len(numbers), rows.start : rows.stop]

        with Threads(1) as threads:
            if not (sweep := self.sweep):
                return [image.tobytes() for image in reconstruct(settings, read, threads)]
            each = (settings.changed({sweep.name: x}).as_wide_as(sweep.applied_to(settings)) for x in sweep.numbers)
            row = settings.slices_of(sweep.row, sweep.row + 1)
            return [image.tobytes() for one in each for image in reconstruct(one, read, threads, row)]


def pixels_of(finished):
    packed = finished.whole("slices/0")
    return unpack_slice(packed.name, packed.blob).tobytes()


class Workshop(contextlib.ExitStack):
    def __init__(self, made, task_rows=16, scratch=None, **settings):
        super().__init__()
        self.made, self.slices, self.settings, self._origin = made, {}, made.settings, None
        if sweep := made.sweep:
            self.settings = replace(sweep.applied_to(made.settings), rows=len(sweep.numbers) * made.settings.bin)
            self._origin = Origin(scan="g/a", scan_id="0", rows=made.settings.rows, asked=Rerun(sweep=sweep))
        count, self._spills, self._clock = self.settings.slices, bool(scratch), itertools.count(0, 10)
        self._tasks = [Task("a", start, min(count, start + task_rows)) for start in range(0, count, task_rows)]
        self.conveyor, self.computer = Conveyor(WorkerSettings(**settings)), Computer(1, None, Usage(), self, scratch)

    async def take(self, positions, with_center=False):
        """Hears that these frames are saved, and does all that it can."""
        frames, center = [(each, self.made.record(each)) for each in positions], self.made.axis if with_center else None
        fields = {"origin": self._origin, "center": center, "engine": version_at(KNOWN.newest)}
        news = ScanNews("a", self.settings, frames, ("", 0), [], [], {}, **fields)
        while True:
            tasks = [task for task in self._tasks if set(task.rows) - self.slices.keys()]
            told = replace(news, published=list(self.slices), spills=self._spills)
            assert not self.conveyor.orders_received(WorkerOrders("term", tasks, [told], []))
            self.conveyor.begin_other_passes()
            news = replace(news, frames=[])
            if not (self._fetch() + await self._add() + self._close()):
                return

    async def finish(self, *arrivals):
        for positions in arrivals or [range(self.settings.frames)]:
            await self.take(positions)
        await self.take([], with_center=True)
        return [self.slices.get(row) for row in range(self.settings.slices)]

    def _fetch(self):
        chunks = list(iter(lambda: self.conveyor.next_fetch(next(self._clock)), None))
        for chunk in reversed(chunks):
            shape = self.settings.columns, 2
            blobs = {each: pack_frame("a", self.made.frames[each].tobytes(), shape) for each in chunk.positions}
            self.conveyor.chunk_fetched(chunk, {each: cut_band(blob, chunk.job.band) for each, blob in blobs.items()})
        return len(chunks)

    async def _add(self):
        if chunk := self.conveyor.next_compute(Speed(1e12)):
            await self.computer.add(chunk)
            self.conveyor.chunk_computed(chunk)
        return bool(chunk)

    def _final_slice(self, job, row):
        with self.computer.closing(job, row):
            return self.computer.final_slice(job, row)

    def _close(self):
        if batch := self.conveyor.next_return(1):
            closed = {row: self._final_slice(batch.job, row) for row in batch.rows}
            self.conveyor.cannot_close(batch, [row for row in closed if not closed[row]])
            self.slices |= {row: pixels_of(closed[row]) for row in batch.rows}
            batch.job.told_rows.update(batch.rows)
            self.conveyor.returned(batch)
            self.conveyor.begin_other_passes()
        return bool(batch)


async def wrong_rows(made, *arrivals, **settings):
    with Workshop(made, **settings) as shop:
        pairs = zip(await shop.finish(*arrivals), made.reconstructed(), strict=True)
    return [row for row, (got, wanted) in enumerate(pairs) if got != wanted]
