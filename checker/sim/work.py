"""What clients do in a simulated run. It is the lab's workload, with tiny scans and few readers."""

import asyncio
import itertools
import random
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import replace
from typing import Any

import msgspec
import numpy as np

from checker.history import Reference
from checker.sim.kernel import kernel
from checker.sim.plan import SENDERS
from checker.sim.rig import Rig
from checker.sim.steps import STEPS
from checker.workload import series
from checker.workload.client import Client
from checker.workload.detector import Detector
from checker.workload.groups import Group, look_around
from checker.workload.mix import FATES
from checker.workload.program import Program
from checker.workload.readers import browse, probe_slices, probe_status, read_frames
from checker.workload.scans import (
    Maker,
    Pixels,
    Scan,
    behind_the_seam,
    digest,
    interlaced,
    noisy_scan,
    stack,
    uneven_scan,
)
from checker.workload.scientist import ENDINGS, Scientist
from checker.workload.sharing import drain_by_turns, lend_tokens, trespass
from checker.workload.short_series import cancel_amid_flats
from slicefarm import engine
from slicefarm.model.scan import FRAME_KINDS, ScanSettings
from slicefarm.model.sectors import LEAST_ANGLES, LEAST_COLUMNS, with_found_center
from slicefarm.model.segments import SEGMENT_RECORDS

_LARGEST = 20, 17, 40
_AT_ONCE = 2
"""For each kind of sender."""


class Work:
    def __init__(self, rig: Rig, client: Client, rng: random.Random) -> None:
        self._rig, self._client, self._rng = rig, client, rng
        self.group = Group("sim", client)
        self._makers: list[Callable[[], list[Maker]]] = []
        self._detectors: list[Detector] = []
        self._cancelled: list[Scan] = []
        self._numbers = itertools.count()
        self.series: series.Sender | None = None
        self._revoked: list[tuple[Client, Scan]] = []

    async def run(self, kinds: list[str], over: asyncio.Event) -> None:
        """Starts work until that is `over`, and returns once all of it has ended."""
        catalog, rng, endless = self.group.catalog, self._rng, list[Coroutine[Any, Any, None]]()
        ending = [
            self._keep_starting(getattr(self, f"_{it}"), over) for it in kinds if it in SENDERS and it != "series"
        ]
        if "series" in kinds:
            ending.append(self._series(over))
        if "drains" in kinds:
            ending.append(drain_by_turns(self._client, over, self._fork()))
        if "tokens" in kinds:
            stranger = await self._client.with_new_token("strangers/main")
            ending.append(lend_tokens(self._client, catalog, self._revoked, over, self._fork()))
            endless.append(trespass(stranger, catalog, self._revoked, self._fork()))
        endless.append(browse(self._client, catalog, self._fork(), rng.choice([10, 40]) if "readers" in kinds else 1))
        if "readers" in kinds:
            endless.append(look_around(self._client, catalog, self._fork()))
        async with asyncio.TaskGroup() as group:
            beside = [*map(group.create_task, endless)]
            finished = asyncio.gather(*ending)
            await over.wait()
            for task in beside:
                task.cancel()
            await finished

    async def probes(self) -> Callable[[], Awaitable[object]]:
        """Makes a complete scan. What it returns times the cluster by that, until it is cancelled."""
        canary = noisy_scan(self._name("canary"), self._rng.getrandbits(32), (12, 3, 17), seconds=0.1)
        await self.detector_for(canary).run_untidily("complete")
        return lambda: asyncio.gather(probe_status(self._client, canary), probe_slices(self._client, canary))

    async def read_back(self) -> None:
        await self.group.read_back()

    async def revisit(self) -> None:
        """Reads and contests the old scans until it is cancelled, without insisting on answers."""
        async with asyncio.TaskGroup() as group:
            group.create_task(browse(self._client, self.group.catalog, self._fork(), per_s=20))
            for detector in itertools.cycle(self._detectors):
                group.create_task(detector.contest())
                await asyncio.sleep(0.1)

    async def read_frames(self) -> None:
        await asyncio.gather(*(read_frames(self._client, scan) for scan in self.group.scans + self._cancelled))

    async def references(self) -> list[Reference]:
        return [await maker(_reconstruct) for makers in self._makers for maker in makers()]

    def detector_for(self, scan: Scan) -> Detector:
        self._detectors.append(detector := Detector(self._client, scan, self._fork()))
        self.group.catalog.append(scan)
        self._makers.append(lambda: [detector.reference])
        return detector

    def begin_series(self) -> series.Sender:
        """A run can have only one. One in ten crosses the edge of two segments."""
        rng = self._rng
        first = SEGMENT_RECORDS - 30 if rng.random() < 0.1 else rng.randrange(24)
        self.series = sender = series.Sender(self._client, series.Windows((12, 3, 17), 24, first), rng.getrandbits(32))
        self._makers.append(lambda: [detector.reference for detector in sender.detectors])
        return sender

    def some_scan(self, kind: str) -> Scan:
        rng = self._rng
        scan = replace(uneven_scan(self._name(kind), rng, _LARGEST), searched=rng.random() < 0.3)
        scan = replace(scan, fps=scan.fps * rng.choice([1, 3, 30]))
        scan = interlaced(scan, passes=2) if kind != "scientist" and rng.random() < 0.1 else scan
        return _perhaps_corrected(scan, may_move=kind in ("detector", "rivals"))

    async def _keep_starting(self, start: Callable[[], Awaitable[None]], over: asyncio.Event) -> None:
        async def one_after_another() -> None:
            await asyncio.sleep(self._rng.uniform(0, 2))
            while True:
                await start()
                await asyncio.sleep(self._rng.uniform(0, 2))
                if over.is_set() or start == self._wide:
                    return

        await asyncio.gather(*(one_after_another() for _ in range(self._rng.randint(1, _AT_ONCE))))

    async def _detector(self) -> None:
        await self.detector_for(self.some_scan("detector")).run_untidily(self._rng.choice(FATES))

    async def _rivals(self) -> None:
        self.group.catalog.append(scan := self.some_scan("rivals"))
        winner = await Detector(self._client, scan, self._fork()).race_a_retake()
        self._makers.append(lambda: [winner.reference])

    async def _short_series(self) -> None:
        self._cancelled.append(await cancel_amid_flats(self._client, self._name("short"), self._fork()))

    async def _scientist(self) -> None:
        scientist = Scientist(self._client, self.some_scan("scientist"), self.group.catalog, self._fork())
        self._makers.append(scientist.reference_makers)
        await scientist.work(self._rng.choice(ENDINGS), lossy=self._rng.random() < 0.25)

    async def _program(self) -> None:
        self.detector_for(scan := self.some_scan("program"))
        async with self._rig.client() as client:
            program = Program(client, self._client.history, scan, measures_angles=self._rng.random() < 0.3)
            await program.run(views=self._rng.random() < 0.3)

    async def _wide(self) -> None:
        """The smallest that is summed in sectors."""
        rng, shape = self._rng, (LEAST_ANGLES, 2, LEAST_COLUMNS)
        scan = noisy_scan(self._name("wide"), rng.getrandbits(32), shape, seconds=rng.uniform(2, 5))
        recipe = {name: value for name, value in (("remove_rings", True), ("closing_flats", 1)) if rng.random() < 0.3}
        scan = replace(scan, searched=rng.random() < 0.3, recipe=recipe)
        await self.detector_for(_perhaps_corrected(scan, may_move=True)).send_in_order()

    async def _series(self, over: asyncio.Event) -> None:
        """Half of them end early, and are deleted. Most of those are in the archive by then, or on their way."""
        sender, rng = self.begin_series(), self._fork()
        async with asyncio.TaskGroup() as group:
            readers = group.create_task(browse(sender.client, sender.readable, rng, per_s=5))
            if rng.random() < 0.5:
                await sender.send(volumes=rng.randint(1, 4))
                await sender.finish()
                if rng.random() < 0.7:
                    await sender.archive(wait=rng.random() < 0.5)
                await asyncio.sleep(rng.choice([0, 0.1, 1]) * rng.random())
                await sender.delete()
            else:
                async with asyncio.TaskGroup() as sending:
                    starter = sending.create_task(sender.keep_starting(sending))
                    await over.wait()
                    starter.cancel()
                await sender.finish()
            readers.cancel()

    def _name(self, kind: str) -> str:
        return f"{self.group.name}/{kind}-{next(self._numbers)}"

    def _fork(self) -> random.Random:
        return random.Random(self._rng.getrandbits(64))


def _perhaps_corrected(scan: Scan, may_move: bool) -> Scan:
    rng = kernel.chance(f"corrections of {scan.name}")
    return behind_the_seam(scan, rng, STEPS, may_move) if rng.random() < 0.3 else scan


async def _reconstruct(scan: Scan, winners: dict[str, Pixels]) -> Reference:
    """By the calls that `slicefarm reconstruct` makes, since a simulated process cannot start a real one."""
    settings = msgspec.convert(scan.settings(), ScanSettings)
    frames = {kind: np.stack(stack(scan.frames | winners, kind)) for kind in FRAME_KINDS}

    def read_band(kind: Any, numbers: Any, rows: range) -> Pixels:
        return np.ascontiguousarray(frames[kind][list(numbers), rows.start : rows.stop])

    if settings.center is None:
        settings = with_found_center(settings, engine.find_centers(settings, read_band, None).center)
    with engine.Threads(1) as threads:
        rows = [digest(image.tobytes()) for image in engine.reconstruct(settings, read_band, threads)]
    return Reference(scan=scan.name, rows=rows, center=settings.center)
