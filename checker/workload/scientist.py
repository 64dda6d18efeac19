"""What becomes of one scan in a group's hands: re-runs and sweeps, the archive, and deletion at the worst moment."""

import asyncio
import functools
import random
from dataclasses import replace
from typing import Literal, get_args

import msgspec

from checker.workload.client import Client
from checker.workload.detector import Detector
from checker.workload.readers import POLL_S, read_everything, wait_until
from checker.workload.scans import Maker, Remake, Scan, reconstruct_remake, some_remake
from slicefarm.model.recipe import Rerun

Ending = Literal["keep", "archive_first", "archive_beside", "delete_beside", "delete_archiving", "delete_archived"]
"""`first` and `beside` are relative to the re-runs."""
ENDINGS: tuple[Ending, ...] = get_args(Ending)


class Scientist:
    def __init__(self, client: Client, scan: Scan, catalog: list[Scan | Remake], rng: random.Random) -> None:
        """Whatever is made goes into the `catalog`, where the group's readers find it."""
        self.client, self.scan, self._catalog, self._rng = client, scan, catalog, rng
        self.detector = Detector(client, scan, random.Random(rng.getrandbits(64)))
        self._lost: list[str] = []
        self._remakes: list[Remake] = []
        self._lenders: dict[str, Detector] = {}
        """By the name of the re-run that takes its flats."""

    async def work(self, ending: Ending, lossy: bool) -> None:
        client, name, rng = self.client, self.scan.name, self._rng
        if lossy:
            self._lost = [f"projections/{i}" for i in rng.sample(range(len(self.scan.angles_deg)), rng.randint(1, 3))]
        remakes = [
            some_remake(f"{name}-r{n}", self.scan, self._lost, rng, may_borrow=True)
            for n in range(rng.choice([1, 1, 2]))
        ]
        patient, pause_s = rng.random() < 0.5, rng.choice([0, 0.02, 0.1, 0.5])
        self._catalog.append(self.scan)
        for remake in remakes:
            if remake.lender:
                self._lenders[remake.name] = lender = Detector(client, remake.lender, random.Random(remake.name))
                self._catalog.append(remake.lender)
                await lender.send_all_but([])
                await lender.wait_for("complete")
        await self.detector.send_all_but(self._lost)
        if lossy:
            await (self.detector.wait_for("stalled") if patient else client.insist(client.cancel, name))
            unwitting = replace(remakes[0], name=f"{name}-unwitting", asked=Rerun(), lender=None)
            await self._ask_for(unwitting, insist=False)
        elif patient:
            await self.detector.wait_for("complete")
        if ending == "archive_first":
            await self._end()
            await self.archive(name)
        async with asyncio.TaskGroup() as group:
            for remake in remakes:
                group.create_task(self.remake(remake, racing=ending == "delete_beside", archived=rng.random() < 0.3))
            await asyncio.sleep(pause_s)
            if ending == "delete_beside":
                await self.delete(name)
            elif ending == "archive_beside":
                await self._end()
                await self.archive(name)
        await self._end()
        if ending in ("delete_archiving", "delete_archived"):
            await self.archive(name, wait=ending == "delete_archived")
            await asyncio.sleep(pause_s)
            await self.delete(name)

    async def work_tidily(self, rerun: bool, retention_s: float, keep: bool) -> None:
        """An ordinary scan: it may be re-run, is looked at for a while, and is then archived or thrown away."""
        self._catalog.append(self.scan)
        if not await self.detector.run_tidily():
            return
        if rerun:
            await self.remake(some_remake(f"{self.scan.name}-r", self.scan, [], self._rng), archived=True)
        await asyncio.sleep(retention_s)
        await (self.archive if keep else self.delete)(self.scan.name)

    async def remake(self, remake: Remake, racing: bool = False, archived: bool = False) -> None:
        """`racing` says that its source may be deleted first."""
        if await self._ask_for(remake, insist=True, optional=racing):
            other = replace(remake, asked=msgspec.structs.replace(remake.asked, deadline_s=61))
            await self.client.insist(self.client.rerun, other, "reopen")
            await wait_until(self.client, remake.name, lambda report: report.state == "complete")
            await read_everything(self.client, remake)
            if archived:
                await self.archive(remake.name)

    async def archive(self, name: str, wait: bool = True) -> None:
        if (await self.client.insist(self.client.archive, name)).ok and wait:
            await wait_until(self.client, name, lambda report: report.archive == "done")

    async def delete(self, name: str) -> None:
        while (await self.client.insist(self.client.delete, name)).status == 409:
            await asyncio.sleep(0.05)

    def reference_makers(self) -> list[Maker]:
        lent = {name: lender.winners for name, lender in self._lenders.items()}
        makers: list[Maker] = [
            functools.partial(reconstruct_remake, remake, self.detector.winners, lent.get(remake.name, {}))
            for remake in self._remakes
        ]
        makers += [lender.reference for lender in self._lenders.values()]
        return makers + [self.detector.reference] * (self.scan.name in self.client.ingest and not self._lost)

    async def _ask_for(self, remake: Remake, insist: bool, optional: bool = True) -> bool:
        client = self.client
        client.history.add(remake.declared(optional))
        while not (call := await client.insist(client.rerun, remake)).ok and call.status != 410 and insist:
            await asyncio.sleep(POLL_S)
        # A request of unknown outcome may have landed before the source was deleted.
        if accepted := (await client.insist(client.status, remake.name)).ok:
            self._remakes.append(remake)
            self._catalog.append(remake)
        return accepted

    async def _end(self) -> None:
        if self._lost:
            await self.client.insist(self.client.cancel, self.scan.name)
        await self.detector.wait_for("complete", "cancelled")
