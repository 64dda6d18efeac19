"""A series whose volumes are sent, read and judged as scans of their own."""

import asyncio
import random
from dataclasses import dataclass, replace
from typing import Any

import aiohttp
import msgspec

from checker.history import Action, Call
from checker.workload.client import Client
from checker.workload.detector import Detector
from checker.workload.mix import SCANS_AT_ONCE
from checker.workload.readers import read_everything, wait_until
from checker.workload.scans import Scan, noisy_scan

NAME, _MOST_VOLUMES, _BATCH = "check/series", 100, 64


@dataclass(frozen=True)
class Windows:
    shape: tuple[int, int, int]
    stride: int
    """Whole turns, so that all have the same angles."""
    first: int

    def start_of(self, volume: int) -> int:
        return self.first + volume * self.stride

    def end_of(self, volume: int) -> int:
        return self.start_of(volume) + self.shape[0]


class VolumesAsScans(Client):
    """Opening or deleting a volume does that to its series, and its frames have their numbers in that."""

    windows: Windows

    async def _call(self, action: Action, method: str, url: str, scan: str, path: str = "", **rest: Any) -> Call:
        if action not in ("open", "put", "frame", "delete"):
            return await super()._call(action, method, url, scan, path, **rest)
        windows = self.windows
        if action == "open":
            settings = msgspec.json.decode(rest["body"])
            step_deg = settings.pop("angles_deg")[1]
            settings |= {"angle_start_deg": -(windows.first * step_deg % 360), "angle_step_deg": step_deg, "fps": 2000}
            settings |= {"window": windows.shape[0], "stride": windows.stride, "first_projection": windows.first}
            rest["body"] = msgspec.json.encode(settings | {"max_projections": windows.start_of(_MOST_VOLUMES)})
        elif path.startswith("/projections/"):
            path = f"/projections/{windows.start_of(int(scan.rpartition('/')[2])) + int(path.rpartition('/')[2])}"
        return await self._request(action, method, url, f"/v1/scans/{NAME}{path}", scan=scan, **rest)

    def _understand(self, action: Action, name: str, reply: aiohttp.ClientResponse, content: bytes) -> dict[str, Any]:
        facts = super()._understand(action, name, reply, content)
        if (report := facts.get("report")) and name != NAME and "projections" in report.missing_frames:
            start = self.windows.start_of(int(name.rpartition("/")[2]))
            report.missing_frames["projections"] = [index - start for index in report.missing_frames["projections"]]
        return facts

    async def fill(self, url: str, indexes: range, pixels: bytes) -> Call:
        """Sends projections that no window uses."""
        path = f"/v1/scans/{NAME}/projections/{','.join(map(str, indexes))}"
        return await self._request("put", "PUT", url, path, scan=NAME, body=pixels * len(indexes))

    async def finish(self, url: str, projections: int) -> Call:
        body = msgspec.json.encode({"projections": projections})
        return await self._request("finish", "POST", url, f"/v1/scans/{NAME}/finish", scan=NAME, body=body)


class Sender:
    def __init__(self, plain: Client, windows: Windows, seed: int) -> None:
        self.client, self._rng = plain.as_a(VolumesAsScans), random.Random(f"series {seed}")
        self.client.windows = self._windows = windows
        self._first = noisy_scan(NAME, seed, self._windows.shape, seconds=0.3)
        self.detectors: list[Detector] = []
        self.readable: list[Scan] = []
        self.is_deleted = False

    @property
    def projections(self) -> int:
        return self._windows.end_of(len(self.detectors) - 1)

    @property
    def blobs(self) -> list[str]:
        """All that the finished series has."""
        slices = (f"slices/{number}" for number in range(len(self.detectors) * self._windows.shape[1]))
        return [*{*self._first.frames, *(f"projections/{index}" for index in range(self.projections))}, *slices]

    async def keep_starting(self, sending: asyncio.TaskGroup, volumes: int = _MOST_VOLUMES) -> None:
        room = asyncio.Semaphore(SCANS_AT_ONCE)
        for number in range(len(self.detectors), len(self.detectors) + volumes):
            await room.acquire()
            own = noisy_scan("", self._rng.getrandbits(32), self._windows.shape, seconds=0.3).frames
            frames = {name: own[name] if "projections" in name else it for name, it in self._first.frames.items()}
            volume = replace(self._first, name=f"{NAME}/volumes/{number}", frames=frames)
            self.detectors.append(Detector(self.client, volume, random.Random(self._rng.getrandbits(64))))
            sending.create_task(self._send(number)).add_done_callback(lambda _: room.release())
            await asyncio.sleep(self._rng.uniform(0.3, 1))

    async def send(self, volumes: int) -> None:
        async with asyncio.TaskGroup() as sending:
            await self.keep_starting(sending, volumes)

    async def finish(self) -> None:
        """Once all its volumes are sent. It reads them back."""
        await self.client.insist(self.client.finish, self.projections)
        await wait_until(self.client, NAME, lambda status: status.state == "complete")
        await asyncio.gather(*(read_everything(self.client, volume) for volume in self.readable))

    async def archive(self, wait: bool) -> None:
        await self.client.insist(self.client.archive, NAME)
        if wait:
            await wait_until(self.client, NAME, lambda status: status.archive == "done")
            await asyncio.gather(*(read_everything(self.client, volume) for volume in self.readable))

    async def delete(self) -> None:
        self.is_deleted = True
        await asyncio.gather(*(self.client.insist(self.client.delete, volume.name) for volume in self.readable))

    async def _send(self, number: int) -> None:
        """One of its projections comes late, and later volumes may overtake it."""
        client, volume, rng = self.client, (detector := self.detectors[number]).scan, detector.rng
        client.history.add(volume.declared())
        while not (await client.insist(client.open, volume)).ok:
            await asyncio.sleep(0.5)
        frames = list(volume.frames)
        await detector.stream(frames[: -self._windows.shape[0]], untidy=False)
        self.readable.append(volume)
        late, *others = rng.sample(frames[-self._windows.shape[0] :], self._windows.shape[0])
        await detector.stream(others, untidy=True)
        unused = range(number and self._windows.end_of(number - 1), self._windows.start_of(number))
        pixels = volume.frames[late].tobytes()
        for first in range(0, len(unused), _BATCH):
            await client.insist(client.fill, unused[first:][:_BATCH], pixels, urls=client.ingest[volume.name])
        await asyncio.sleep(rng.choice([0, 0, 3]))
        await detector.stream([late], untidy=True)
