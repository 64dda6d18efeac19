"""Scientists wait for scans, ask for re-runs, and look at slices and previews: mostly the newest, and the middle."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import uvloop
import xxhash

from benchmarks.shift.detectors import Opening, offer_scan
from benchmarks.shift.faults import inflict
from benchmarks.shift.http import Http, connected, sleep_until
from benchmarks.shift.traffic import Offer
from benchmarks.usage import LocalNodes

_LOOKS_PER_S = 10
_HELD_S = 1.0
_UNKNOWN_FOR_S = 5.0
"""A scan that is still unknown this long after its start was refused."""


@dataclass
class Seen:
    reruns: dict[str, Opening] = field(default_factory=dict)
    finishes_s: dict[str, float] = field(default_factory=dict)
    """When a client was told that the scan is complete."""
    reads_s: list[float] = field(default_factory=list)
    previews_s: list[float] = field(default_factory=list)
    previews_refused: int = 0
    centers: dict[str, float] = field(default_factory=dict)
    digests: dict[str, list[tuple[int, str]]] = field(default_factory=dict)
    """By scan: each row that was published, followed by each that was read."""
    cpu_s: dict[str, float] = field(default_factory=dict)
    """By role, until the last scan was complete."""
    cluster: dict = field(default_factory=dict)


def watch(cluster: Path, offers: list[Offer], fault: str, limit_s: float, agree_start: Callable[[], float]) -> Seen:
    async def run(start_at: float) -> Seen:
        async with connected(cluster) as http:
            return await _Scientists(http, cluster, offers, start_at).run(fault, limit_s)

    return uvloop.run(run(agree_start()))


class _Scientists:
    def __init__(self, http: Http, cluster: Path, offers: list[Offer], start_at: float) -> None:
        self._http, self._cluster, self._offers, self._start_at = http, cluster, offers, start_at
        self._seen, self._accepted, self._read = Seen(), list[Offer](), list[tuple[str, int, str]]()

    async def run(self, fault: str, limit_s: float) -> Seen:
        nodes, seen = LocalNodes(self._cluster), self._seen
        await sleep_until(self._start_at)
        before = nodes.cpu_s()
        peak_at = self._start_at + _peak_s(self._offers)
        others = [
            asyncio.create_task(job) for job in (self._browse(), inflict(fault, self._http, self._cluster, peak_at))
        ]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                await asyncio.gather(*(self._follow(offer) for offer in self._offers if not offer.abandoned))
        seen.cpu_s = {role: seconds - before[role] for role, seconds in nodes.cpu_s().items()}
        for task in others:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task
        seen.cluster = (await self._http.ask("GET", "cluster")).json()
        for name in seen.finishes_s:
            seen.digests[name] = await self._publications(name)
        for name, row, digest in self._read:
            seen.digests[name].append((row, digest))
        return seen

    async def _follow(self, offer: Offer) -> None:
        await sleep_until(self._start_at + offer.start_s)
        if not offer.rerun_of or await self._rerun(offer):
            while (answer := await self._http.ask("GET", f"scans/{offer.name}")).status == 404:
                if self._now_s() > offer.start_s + _UNKNOWN_FOR_S:
                    return
                await asyncio.sleep(0.2)
            self._accepted.append(offer)
            while answer.json()["state"] != "complete":
                answer = await self._http.ask("GET", f"scans/{offer.name}?wait={_HELD_S}", held_s=_HELD_S)
            self._seen.finishes_s[offer.name], self._seen.centers[offer.name] = self._now_s(), answer.json()["center"]

    async def _rerun(self, offer: Offer) -> bool:
        """It is asked for only if its scan is complete by then."""
        if offer.rerun_of not in self._seen.finishes_s:
            return False
        path = f"{offer.rerun_of}/reruns/{offer.name.partition('/')[2]}"
        self._seen.reruns[offer.name], _ = await offer_scan(self._http, path, {"center": offer.rerun_center})
        return not self._seen.reruns[offer.name].refused_for

    async def _browse(self) -> None:
        rng = random.Random(self._offers[0].seed)
        async with asyncio.TaskGroup() as looks:
            while True:
                await asyncio.sleep(rng.expovariate(_LOOKS_PER_S))
                if self._accepted:
                    offer = self._accepted[-min(len(self._accepted), int(rng.paretovariate(0.6)))]
                    rows = offer.settings.rows
                    looks.create_task(self._look(offer, rows // 2 if rng.random() < 0.6 else rng.randrange(rows)))

    async def _look(self, offer: Offer, row: int) -> None:
        began, final = time.monotonic(), offer.name in self._seen.finishes_s
        answer = await self._http.ask("GET", f"scans/{offer.name}/{'slices' if final else 'previews'}/{row}")
        (self._seen.reads_s if final else self._seen.previews_s).append(time.monotonic() - began)
        if final:
            self._read.append((offer.name, row, xxhash.xxh3_128_hexdigest(answer.body)))
        else:
            self._seen.previews_refused += answer.status != 200

    async def _publications(self, name: str) -> list[tuple[int, str]]:
        feed = [{"seq": 0}]
        while page := (await self._http.ask("GET", f"scans/{name}/publications?after={feed[-1]['seq']}")).json()[
            "publications"
        ]:
            feed += page
        return [(entry["row"], entry["digest"]) for entry in feed[1:]]

    def _now_s(self) -> float:
        return time.time() - self._start_at


def _peak_s(offers: list[Offer]) -> float:
    """Just before the end of a scan, when the most work is under way."""

    def under_way(at_s: float) -> float:
        return sum(offer.updates for offer in offers if offer.start_s < at_s < offer.end_s)

    return max((offer.end_s - 0.2 for offer in offers), key=under_way)
