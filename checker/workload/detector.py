"""A detector that sends one scan, as untidily as the interface allows.

It resends a frame only while the outcome is unknown. Duplicates and rivals leave at about the same time as the
original, so a frame that the cluster loses later stays lost, and the scan never completes.
"""

import asyncio
import random
from collections.abc import Awaitable, Callable
from dataclasses import replace
from typing import Literal

from checker.history import Due, Reference
from checker.workload.client import Client
from checker.workload.readers import wait_until
from checker.workload.scans import Pixels, Reconstruct, Scan, rival

Fate = Literal["complete", "abandon", "cancel", "delete_early", "delete_late"]
SENDERS = 8


class Detector:
    def __init__(self, client: Client, scan: Scan, rng: random.Random) -> None:
        self.client, self.scan, self.rng = client, scan, rng
        self.winners: dict[str, Pixels] = {}
        self.has_saved = False
        self._senders = asyncio.Semaphore(SENDERS)

    async def run_untidily(self, fate: Fate) -> None:
        name, frames = self.scan.name, self._shuffled()
        self.client.history.add(self.scan.declared(abandoned=fate == "abandon"))
        await self._open()
        withheld = self.rng.randint(1, 3)
        async with asyncio.TaskGroup() as group:
            if fate in ("cancel", "delete_early"):
                group.create_task(self._interrupt(fate))
            await self.stream(frames[withheld:], untidy=True)
            await self.client.insist(self.client.reopen, self.scan)
            if fate == "abandon":
                await self.wait_for("stalled")
            await asyncio.sleep(self.rng.choice([0, 0.3, 1]))
            await self.stream(frames[:withheld], untidy=True)
        await self.wait_for("complete", "cancelled")
        if fate == "delete_late":
            await asyncio.sleep(self.rng.uniform(0, 1))
            await self.client.insist(self.client.delete, name)

    async def send_all_but(self, lost: list[str]) -> None:
        """Untidily, and returns once every other frame is acknowledged."""
        self.client.history.add(self.scan.declared())
        await self._open()
        await self.stream([frame for frame in self._shuffled() if frame not in lost], untidy=True)

    async def send_through(self, fault: Callable[[], Awaitable[None]]) -> None:
        """The fault runs beside its last frames, once the stores have early parts of every row."""
        frames, name = list(self.scan.frames), self.scan.name
        self.client.history.add(self.scan.declared())
        await self._open()
        await self.stream(frames[: (first := 2 * len(frames) // 3)], untidy=False)
        gets_parts = not self.scan.searched or "flats/1" in frames  # Any other scan has only the exact pass.
        while gets_parts and len(await self.client.rows_with_parts(name)) < self.scan.rows:
            await asyncio.sleep(0.1)
        await asyncio.gather(fault(), self.stream(frames[first:], untidy=False))
        await self.wait_for("complete")

    async def send_in_order(self) -> None:
        self.client.history.add(self.scan.declared())
        await self._open()
        await self.stream(list(self.scan.frames), untidy=False)
        await self.wait_for("complete")

    async def retake(self) -> "Detector":
        """Another sender opens the same scan. It has other pixels, and so an acquisition of its own."""
        scan = replace(self.scan, frames={frame: rival(pixels) for frame, pixels in self.scan.frames.items()})
        await (other := Detector(self.client.as_a(Client), scan, self.rng))._open()
        return other

    async def race_a_retake(self) -> "Detector":
        """Both send every frame. Returns the one whose frames were taken."""
        self.client.history.add(self.scan.declared())
        _, other = await asyncio.gather(self._open(), self.retake())
        await asyncio.gather(*(each.stream(each._shuffled(), untidy=False) for each in (self, other)))
        await self.wait_for("complete")
        return other if other.has_saved else self

    async def run_tidily(self) -> bool:
        """Asks once, and returns whether the scan was accepted."""
        history = self.client.history
        history.add(self.scan.declared())
        if not (await self.client.insist(self.client.open, self.scan)).ok:
            return False
        history.add(Due(scan=self.scan.name, at_s=history.now_s() + (len(self.scan.frames) - 1) / self.scan.fps))
        await self.stream(list(self.scan.frames), untidy=False)
        await self.wait_for("complete")
        return True

    async def stream(self, frames: list[str], untidy: bool) -> None:
        async with asyncio.TaskGroup() as group:
            for position, frame in enumerate(frames):
                pixels, due_s = self.scan.frames[frame], position / self.scan.fps
                group.create_task(self._send(frame, pixels, due_s))
                if untidy and self.rng.random() < 0.2:
                    second = self.rng.choice([pixels, rival(pixels)])
                    group.create_task(self._send(frame, second, due_s + self.rng.choice([-0.02, 0, 0, 0.02])))

    async def wait_for(self, *states: str) -> None:
        await wait_until(self.client, self.scan.name, lambda report: report.state in states)

    async def reference(self, reconstruct: Reconstruct) -> Reference:
        return await reconstruct(self.scan, self.winners)

    async def contest(self) -> None:
        """Offers other pixels for a frame that was acknowledged long ago."""
        if self.winners:
            frame = self.rng.choice(sorted(self.winners))
            url = self.rng.choice(self.client.ingest[self.scan.name])
            await self.client.put(url, self.scan.name, frame, rival(self.winners[frame]))

    async def _open(self) -> None:
        while not (await self.client.insist(self.client.open, self.scan)).ok:
            await asyncio.sleep(0.5)

    def _shuffled(self) -> list[str]:
        frames = list(self.scan.frames)
        disorder = self.rng.choice([0, 5, len(frames)])
        if self.rng.random() < 0.3:
            frames.reverse()
        places = {frame: place + self.rng.uniform(0, disorder) for place, frame in enumerate(frames)}
        return sorted(frames, key=places.__getitem__)

    async def _send(self, frame: str, pixels: Pixels, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        async with self._senders:
            name = self.scan.name
            call = await self.client.insist(self.client.put, name, frame, pixels, urls=self.client.ingest[name])
        if call.ok:
            self.has_saved = True
            self.winners.setdefault(frame, pixels)
        elif call.code == "conflict" and pixels is self.scan.frames[frame]:
            # The rival may never hear that it won: the scan can be deleted first, or the run's time be up.
            self.winners.setdefault(frame, rival(pixels))

    async def _interrupt(self, fate: Fate) -> None:
        await asyncio.sleep(self.rng.uniform(0, 1.5) * len(self.scan.frames) / self.scan.fps)
        await self.client.insist(self.client.cancel if fate == "cancel" else self.client.delete, self.scan.name)
