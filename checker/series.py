"""A series under seeded faults. Each volume is sent, read and judged as a scan of its own.

Its windows are whole turns apart, so all have the same angles. Every fourth lies across the edge of two segments.
"""

import asyncio
import contextlib
import random
from dataclasses import replace
from typing import Any

import aiohttp
import msgspec

from checker.history import Action, Call, History
from checker.judge import Verdict, judge
from checker.lab.cluster import Cluster
from checker.lab.faults import Saboteur
from checker.lab.plan import Plan
from checker.run import settled_audit
from checker.workload.client import Client
from checker.workload.detector import Detector
from checker.workload.mix import FINISH_WITHIN_S, READS_PER_S, SCANS_AT_ONCE
from checker.workload.readers import POLL_S, browse, probe_apart, read_everything, read_some, wait_until
from checker.workload.scans import Scan, noisy_scan, references

KINDS = "kill,pause,empty,old"
"""Those that a seed draws from, unless others are named."""
ALL_KINDS = f"{KINDS},flip,partition,one_way,pair,power"
_SCRUBBING_S = 900
"""A store may get 140,000 blobs. It reads 500 a second, and may have to end a pass, rest as long, and make another."""
_NAME, _SHAPE = "check/series", (32, 13, 32)
_STRIDE, _FIRST, _MOST_VOLUMES, _BATCH = 2048, 2032, 100, 64


class _VolumesAsScans(Client):
    """Opening a volume opens its series, and its frames have their numbers in that."""

    async def _call(self, action: Action, method: str, url: str, scan: str, path: str = "", **rest: Any) -> Call:
        if action not in ("open", "put", "frame"):
            return await super()._call(action, method, url, scan, path, **rest)
        if action == "open":
            settings = msgspec.json.decode(rest["body"])
            step_deg = settings.pop("angles_deg")[1]
            settings |= {"angle_start_deg": -(_FIRST * step_deg % 360), "angle_step_deg": step_deg, "fps": 2000}
            settings |= {"window": _SHAPE[0], "stride": _STRIDE, "first_projection": _FIRST}
            rest["body"] = msgspec.json.encode(settings | {"max_projections": _start_of(_MOST_VOLUMES)})
        elif path.startswith("/projections/"):
            path = f"/projections/{_start_of(int(scan.rpartition('/')[2])) + int(path.rpartition('/')[2])}"
        return await self._request(action, method, url, f"/v1/scans/{_NAME}{path}", scan=scan, **rest)

    def _understand(self, action: Action, name: str, reply: aiohttp.ClientResponse, content: bytes) -> dict[str, Any]:
        facts = super()._understand(action, name, reply, content)
        if (report := facts.get("report")) and name != _NAME and "projections" in report.missing_frames:
            start = _start_of(int(name.rpartition("/")[2]))
            report.missing_frames["projections"] = [index - start for index in report.missing_frames["projections"]]
        return facts

    async def fill(self, url: str, indexes: range, pixels: bytes) -> Call:
        """Sends projections that no window uses."""
        path = f"/v1/scans/{_NAME}/projections/{','.join(map(str, indexes))}"
        return await self._request("put", "PUT", url, path, scan=_NAME, body=pixels * len(indexes))

    async def finish(self, url: str, projections: int) -> Call:
        body = msgspec.json.encode({"projections": projections})
        return await self._request("finish", "POST", url, f"/v1/scans/{_NAME}/finish", scan=_NAME, body=body)


def _start_of(volume: int) -> int:
    return _FIRST + volume * _STRIDE


class _Sender:
    def __init__(self, client: _VolumesAsScans, seed: int) -> None:
        self._client, self._rng = client, random.Random(f"series {seed}")
        self._first = noisy_scan(_NAME, seed, _SHAPE, seconds=0.3)
        self.detectors: list[Detector] = []
        self.readable: list[Scan] = []

    @property
    def projections(self) -> int:
        return _start_of(len(self.detectors) - 1) + _SHAPE[0]

    @property
    def blobs(self) -> list[str]:
        """All that the finished series has."""
        slices = (f"slices/{number}" for number in range(len(self.detectors) * _SHAPE[1]))
        return [*{*self._first.frames, *(f"projections/{index}" for index in range(self.projections))}, *slices]

    async def keep_starting(self, sending: asyncio.TaskGroup) -> None:
        room = asyncio.Semaphore(SCANS_AT_ONCE)
        for number in range(_MOST_VOLUMES):
            await room.acquire()
            own = noisy_scan("", self._rng.getrandbits(32), _SHAPE, seconds=0.3).frames
            frames = {name: own[name] if "projections" in name else it for name, it in self._first.frames.items()}
            volume = replace(self._first, name=f"{_NAME}/volumes/{number}", frames=frames)
            self.detectors.append(Detector(self._client, volume, random.Random(self._rng.getrandbits(64))))
            sending.create_task(self._send(number)).add_done_callback(lambda _: room.release())
            await asyncio.sleep(self._rng.uniform(0.3, 1))

    async def _send(self, number: int) -> None:
        """One of its projections comes late, and later volumes may overtake it."""
        client, volume, rng = self._client, (detector := self.detectors[number]).scan, detector.rng
        client.history.add(volume.declared())
        while not (await client.insist(client.open, volume)).ok:
            await asyncio.sleep(0.5)
        frames = list(volume.frames)
        await detector.stream(frames[: -_SHAPE[0]], untidy=False)
        self.readable.append(volume)
        late, *others = rng.sample(frames[-_SHAPE[0] :], _SHAPE[0])
        await detector.stream(others, untidy=True)
        unused, pixels = (
            range(number and _start_of(number - 1) + _SHAPE[0], _start_of(number)),
            volume.frames[late].tobytes(),
        )
        for first in range(0, len(unused), _BATCH):
            await client.insist(client.fill, unused[first:][:_BATCH], pixels, urls=client.ingest[volume.name])
        await asyncio.sleep(rng.choice([0, 0, 3]))
        await detector.stream([late], untidy=True)


async def run_series(seed: int, plan: Plan, cluster: Cluster, history: History) -> None:
    """Running out of time is not an error here: the judge finds what is unfinished."""
    cluster.scrubbing_s = _SCRUBBING_S
    async with cluster.running(history) as plain, asyncio.TaskGroup() as group:
        sender, rng = _Sender(client := plain.as_a(_VolumesAsScans), seed), random.Random(seed)
        beside = [
            *map(group.create_task, (cluster.supervise(history), browse(client, sender.readable, rng, READS_PER_S)))
        ]
        saboteur = Saboteur(cluster, plain, plan)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FINISH_WITHIN_S) as limit:
                async with asyncio.TaskGroup() as sending:
                    starter = sending.create_task(sender.keep_starting(sending))
                    while not sender.readable:
                        await asyncio.sleep(POLL_S)
                    await wait_until(client, sender.readable[0].name, lambda status: status.state == "complete")
                    limit.reschedule(None)
                    beside.append(group.create_task(probe_apart(client, sender.readable[0])))
                    await saboteur.run()
                    starter.cancel()
                    limit.reschedule(asyncio.get_running_loop().time() + FINISH_WITHIN_S)
                await client.insist(client.finish, sender.projections)
                await wait_until(client, _NAME, lambda status: status.state == "complete")
                await asyncio.gather(*(read_everything(client, volume) for volume in sender.readable))
                await asyncio.gather(*(read_some(client, volume, rng) for volume in sender.readable))
        for task in beside[1:]:
            task.cancel()
        await saboteur.wait_until_tidy()
        history.add(await settled_audit(cluster, client, sender.blobs))
        beside[0].cancel()
    history.entries += await references([detector.reference for detector in sender.detectors], at_once=3)


def judge_series(history: History) -> Verdict:
    verdict = judge(history)
    last = [None, *(call.report for call in history.all(Call) if call.scan == _NAME and call.report)][-1]
    if not (last and last.state == "complete" and last.final_volumes == last.volumes):
        verdict.setdefault("everything_finishes", []).append(f"{_NAME} did not finish: {last}")
    return verdict
