"""Groups with tokens of their own, which work beside the operator's traffic and draw on other random numbers."""

import asyncio
import contextlib
import itertools
import random
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass, field, replace

from checker.workload.client import Client
from checker.workload.mix import FINISH_WITHIN_S
from checker.workload.readers import Thing, browse, lately, read_everything, read_frames
from checker.workload.scans import Maker, Remake, Scan, uneven_scan
from checker.workload.scientist import ENDINGS, Scientist
from checker.workload.sharing import drain_by_turns, hoard, lend_tokens, trespass
from slicefarm.model.scan import group_of

GROUPS = 2
SCANS_AT_ONCE = 3
READS_PER_S = 15
"""For each group."""
LOOKS_PER_S = 15
READ_BACK_AT_ONCE = 64
"""More than any group has in a day of five periods. With hundreds, this process does nothing but shake hands."""


async def for_each(read: Callable[[Thing], Awaitable[None]], scans: Sequence[Thing]) -> None:
    room = asyncio.Semaphore(READ_BACK_AT_ONCE)

    async def in_turn(scan: Thing) -> None:
        async with room:
            await read(scan)

    await asyncio.gather(*map(in_turn, scans))


@dataclass
class Group:
    name: str
    client: Client
    catalog: list[Scan | Remake] = field(default_factory=list)

    @classmethod
    async def founded(cls, operator: Client, name: str) -> "Group":
        return cls(name, await operator.with_new_token(f"{name}/main"))

    async def read_back(self) -> None:
        async def read(made: Scan | Remake) -> None:
            await read_everything(self.client, made)
            await self.client.insist(self.client.recipe, made.name)

        await for_each(read, self.catalog)
        await self.client.insist(self.client.list_scans)

    @property
    def scans(self) -> list[Scan]:
        return [made for made in self.catalog if isinstance(made, Scan)]


async def look_around(client: Client, made: Sequence[Scan | Remake], rng: random.Random) -> None:
    """Reads frames, recipes and lists until it is cancelled, and does not wait for the answers."""
    async with asyncio.TaskGroup() as group:
        while True:
            await asyncio.sleep(rng.expovariate(LOOKS_PER_S))
            if not made:
                continue
            url, scan, draw = rng.choice(client.endpoints), lately(made, rng), rng.random()
            if draw < 0.6 and isinstance(scan, Scan):
                group.create_task(client.frame(url, scan.name, rng.choice(list(scan.frames))))
            elif draw < 0.85:
                group.create_task(client.recipe(url, scan.name))
            else:
                group.create_task(client.list_scans(url, rng.choice(["", group_of(scan.name)])))


class Groups:
    def __init__(self, operator: Client, seed: int, prefix: str, others: list[Scan]) -> None:
        """`others` are the operator's scans, which are only read."""
        self._operator, self._prefix, self._others = operator, prefix, others
        self._rng = random.Random(f"groups {seed}")
        self._groups: list[Group] = []
        self._scientists: list[Scientist] = []
        self._revoked: list[tuple[Client, Scan]] = []

    async def run(self, healed: asyncio.Event) -> None:
        """Starts work until the faults have `healed`, lets it finish, and reads it back. As in `Workload.run`, running
        out of time is left for the judge to find."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None) as limit, asyncio.TaskGroup() as background:

                async def start_the_clock() -> None:
                    await healed.wait()
                    limit.reschedule(asyncio.get_running_loop().time() + FINISH_WITHIN_S)

                background.create_task(start_the_clock())
                self._groups = [await Group.founded(self._operator, f"{self._prefix}-{n}") for n in range(GROUPS)]
                endless = [background.create_task(reader) for reader in self._readers()]
                await asyncio.gather(
                    self._start_scans(healed, self._fork()),
                    lend_tokens(self._operator, self._groups[0].catalog, self._revoked, healed, self._fork()),
                    drain_by_turns(self._operator, healed, self._fork()),
                    hoard(self._operator, f"{self._prefix}-hoarders", healed, self._fork()),
                )
                for task in endless:
                    task.cancel()
                await asyncio.gather(*(group.read_back() for group in self._groups))

    async def read_frames(self) -> None:
        """Of every scan, the operator's too."""
        reads = [read_frames(group.client, scan) for group in self._groups for scan in group.scans]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FINISH_WITHIN_S):
                await asyncio.gather(*reads, *(read_frames(self._operator, scan) for scan in self._others))

    async def revisit(self, seconds: float) -> None:
        """Reads the old scans, with revoked tokens too, without insisting on answers."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await asyncio.gather(*self._readers())

    def reference_makers(self) -> list[Maker]:
        return [maker for scientist in self._scientists for maker in scientist.reference_makers()]

    def _readers(self) -> list[Coroutine[None, None, None]]:
        first, second = self._groups[:2]
        return [
            *(browse(group.client, group.catalog, self._fork(), READS_PER_S) for group in self._groups),
            *(look_around(group.client, group.catalog, self._fork()) for group in self._groups),
            look_around(self._operator, self._others, self._fork()),
            trespass(second.client, first.catalog, self._revoked, self._fork()),
        ]

    async def _start_scans(self, healed: asyncio.Event, rng: random.Random) -> None:
        room, endings = asyncio.Semaphore(SCANS_AT_ONCE), itertools.cycle(rng.sample(ENDINGS, len(ENDINGS)))
        async with asyncio.TaskGroup() as scientists:
            for number, group in enumerate(itertools.cycle(self._groups)):
                await room.acquire()
                if healed.is_set():
                    return
                scan = replace(uneven_scan(f"{group.name}/scan-{number}", rng), searched=rng.random() < 0.5)
                scientist = Scientist(group.client, scan, group.catalog, random.Random(rng.getrandbits(64)))
                self._scientists.append(scientist)
                work = scientist.work(next(endings), lossy=rng.random() < 0.25)
                scientists.create_task(work).add_done_callback(lambda _: room.release())
                await asyncio.sleep(rng.uniform(0.3, 2))

    def _fork(self) -> random.Random:
        return random.Random(self._rng.getrandbits(64))
