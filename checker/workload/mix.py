"""The operator's own traffic: overlapping untidy scans, with readers and probes beside them."""

import asyncio
import contextlib
import itertools
import random
from collections.abc import Awaitable, Callable
from dataclasses import replace

from checker.workload.client import Client
from checker.workload.detector import Detector, Fate
from checker.workload.readers import browse, probe_apart, read_everything, read_some
from checker.workload.scans import Maker, Scan, noisy_scan, uneven_scan

FINISH_WITHIN_S = 60.0
"""After the last fault has healed."""
FATES: list[Fate] = ["complete", "abandon", "complete", "cancel", "delete_late", "complete", "delete_early", "complete"]
SCANS_AT_ONCE = 5
READS_PER_S = 80


class Workload:
    def __init__(self, client: Client, seed: int, group: str = "check") -> None:
        self.client, self.group = client, group
        self.scans: list[Scan] = []
        self._detectors: list[Detector] = []
        self._rng = random.Random(f"workload {seed}")

    async def run(self, faults: Callable[[], Awaitable[None]]) -> None:
        """Starts scans for as long as `faults` runs, lets them finish, and reads everything back.

        Running out of time is not an error here: the judge finds what is unfinished.
        """
        canary = noisy_scan(f"{self.group}/canary", self._rng.getrandbits(32), (16, 13, 32), seconds=0.2)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FINISH_WITHIN_S) as limit, asyncio.TaskGroup() as background:
                await self._detector(canary).run_untidily("complete")
                limit.reschedule(None)
                readers = [
                    background.create_task(probe_apart(self.client, canary)),
                    background.create_task(browse(self.client, self.scans, self._fork(), READS_PER_S)),
                ]
                async with asyncio.TaskGroup() as detectors:
                    starter = detectors.create_task(self._start_scans(detectors))
                    await faults()
                    starter.cancel()
                    limit.reschedule(asyncio.get_running_loop().time() + FINISH_WITHIN_S)
                for reader in readers:
                    reader.cancel()
                await asyncio.gather(*(detector.contest() for detector in self._detectors))
                await asyncio.gather(*(read_everything(self.client, scan) for scan in self.scans))

    async def is_served(self) -> bool:
        """Whether a new scan completes, and some frames and slices of every scan can be read, in `FINISH_WITHIN_S`."""
        scan = noisy_scan(f"{self.group}/proof-{len(self.scans)}", self._rng.getrandbits(32), (16, 13, 32), seconds=0.2)
        detector = self._detector(scan)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FINISH_WITHIN_S):
                await detector.run_untidily("complete")
                await asyncio.gather(*(read_some(self.client, each, self._fork()) for each in self.scans))
                return True
        return False

    async def send_in_parts(self, fault: Callable[[], Awaitable[None]]) -> None:
        """A scan that is wide enough for sectors. Half of them have no centre."""
        scan = noisy_scan(f"{self.group}/wide-{len(self.scans)}", self._rng.getrandbits(32), (144, 4, 512), seconds=5)
        await self._detector(replace(scan, searched=self._rng.random() < 0.5)).send_through(fault)

    async def revisit(self, seconds: float) -> None:
        """Reads and contests the old scans, without insisting on answers."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds), asyncio.TaskGroup() as group:
                group.create_task(browse(self.client, self.scans, self._fork(), READS_PER_S))
                for detector in itertools.cycle(self._detectors):
                    group.create_task(detector.contest())
                    group.create_task(self.client.reopen(self._rng.choice(self.client.endpoints), detector.scan))
                    await asyncio.sleep(0.1)

    def reference_makers(self) -> list[Maker]:
        return [detector.reference for detector in self._detectors if detector.scan.name in self.client.ingest]

    async def _start_scans(self, detectors: asyncio.TaskGroup) -> None:
        room = asyncio.Semaphore(SCANS_AT_ONCE)
        for number, fate in enumerate(itertools.cycle(self._rng.sample(FATES, len(FATES)))):
            await room.acquire()
            detector = self._detector(uneven_scan(f"{self.group}/scan-{number}", self._rng))
            detectors.create_task(detector.run_untidily(fate)).add_done_callback(lambda _: room.release())
            await asyncio.sleep(self._rng.uniform(0.3, 2))

    def _detector(self, scan: Scan) -> Detector:
        self.scans.append(scan)
        self._detectors.append(Detector(self.client, scan, self._fork()))
        return self._detectors[-1]

    def _fork(self) -> random.Random:
        return random.Random(self._rng.getrandbits(64))
