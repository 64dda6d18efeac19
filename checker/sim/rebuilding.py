"""What ends some runs: every ledger member goes back, or is lost and restored as docs/backup.md says."""

import asyncio
import contextlib
import copy
import random
from collections.abc import Awaitable, Callable, Iterator

from checker.history import Fault, History
from checker.sim.kernel import kernel
from checker.sim.ledger import COPY_FILE, Contents
from checker.sim.rig import Rig
from checker.sim.work import Work
from checker.workload.client import Client
from checker.workload.detector import Detector
from checker.workload.readers import POLL_S
from slicefarm.client import AsyncClient
from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE
from slicefarm.model.errors import Problem

_Withheld = dict[Detector, list[str]]
"""The frames that each has yet to send."""


async def back_up(rig: Rig, after_s: float) -> Contents:
    await asyncio.sleep(after_s)
    return copy.deepcopy(rig.quorum.contents)


async def lose_and_rebuild(rig: Rig, client: Client, work: Work, backup: Contents, rng: random.Random) -> None:
    """No client is at work from the loss until the rebuild, and no status is asked for while counts may fall."""
    detectors = [work.detector_for(work.some_scan("rebuilt")) for _ in range(rng.randint(1, 3))]
    withheld = {it: rng.sample(list(it.scan.frames), rng.choice([0, 1, 3])) for it in detectors}
    series = work.begin_series() if not work.series and rng.random() < 0.5 else None
    sending = [detector.send_all_but(frames) for detector, frames in withheld.items()]
    await asyncio.gather(*sending, *[series.send(rng.randint(1, 3))] if series else [])
    listed = [(it.client, it.scan.name) for it in (*detectors, *(series.detectors if series else ()))]
    await _until_the_loss(listed, withheld, rng)
    start_s = client.history.now_s()
    lose_the_ledger(rig, backup if rng.random() < 0.5 else None, has_power=rng.random() < 0.5)
    if rng.random() < 0.4:
        kernel.note(f"FAULT {(store := rng.choice(rig.role('store')).name)} has lost its disk too.")
        rig.disks[store].put_back({})
    rig.start()
    async with rig.client() as operator:
        if rng.random() < 0.4:
            await _interrupt_a_rebuild(rig, operator, rng)
        if (rebuilt := await operator.rebuild()).lacking or rebuilt.left or rebuilt.renamed:
            kernel.fail(f"The rebuild is not whole: {rebuilt}")
        names = [node.name for node in rig.joined]
        client.history.add(Fault(kind="rebuild", roles=[], nodes=names, start_s=start_s, end_s=client.history.now_s()))
        for detector, frames in withheld.items():
            await (await detector.retake()).stream(frames, untidy=False)
        await asyncio.gather(*(detector.stream(frames, untidy=True) for detector, frames in withheld.items()))
        await asyncio.gather(*(operator.wait(detector.scan.name) for detector in detectors))
        await asyncio.gather(*(_archived_again(operator, made.name) for made in work.group.catalog))
    await asyncio.gather(*(detector.contest() for detector in detectors))
    if series:
        await series.send(rng.randint(0, 2))
        await series.finish()


async def _archived_again(operator: AsyncClient, scan: str) -> None:
    """A backup may be from before its archiving, which is then done once more."""
    with contextlib.suppress(Problem):  # The judge sees to a scan that is gone.
        while (await operator.status(scan)).archive == "asked":
            await asyncio.sleep(POLL_S)


async def _until_the_loss(listed: list[tuple[Client, str]], withheld: _Withheld, rng: random.Random) -> None:
    """It comes amid readers, rivals of saved frames and frames that have no answer yet."""

    async def keep_asking(ask: Callable[[], Awaitable[object]]) -> None:
        while True:
            await asyncio.sleep(rng.expovariate(100))
            await ask()

    async def list_publications() -> None:
        client, scan = rng.choice(listed)
        await client.publications(rng.choice(client.endpoints), scan, after=0)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(rng.choice([0.02, 0.1, 1]) * rng.random()), asyncio.TaskGroup() as group:
            group.create_task(keep_asking(list_publications))
            for detector, frames in withheld.items():
                group.create_task(detector.stream(frames[1:], untidy=False))
                group.create_task(keep_asking(detector.contest))


@contextlib.contextmanager
def rolled_back(rig: Rig, history: History, backup: Contents, restart_everything: bool) -> Iterator[None]:
    """Every ledger member goes back, and nobody accepts the loss. The cluster cannot survive that, and must notice."""
    start_s, stopped = history.now_s(), rig.joined if restart_everything else rig.role("ledger")
    kernel.note(f"FAULT The ledger goes back, and {len(stopped)} nodes start again.")
    for node in stopped:
        rig.kill(node.name)
    rig.quorum.contents = backup
    rig.start(*(names := [node.name for node in stopped]))
    yield
    history.add(Fault(kind="rollback", roles=["ledger"], nodes=names, start_s=start_s, end_s=history.now_s()))


def lose_the_ledger(rig: Rig, backup: Contents | None, has_power: bool) -> None:
    kernel.note(f"FAULT The ledger is lost, and {len(backup.values) if backup else 0} keys are restored.")
    for node in rig.joined:
        rig.kill(node.name)
    for disk in () if has_power else (rig.archive, *rig.disks.values()):
        disk.cut_power()
    for disk in rig.disks.values():
        (disk.root / "ledger-mark").unlink(missing_ok=True)
    for member in rig.role("ledger"):
        rig.disks[member.name].put_back({})
    # A restored ledger starts only with every member. So does the stand-in, if only one has a copy.
    rig.disks[member.name].put_back({ACCEPT_LOSS_FILE: b"", COPY_FILE: b""} if backup else {ACCEPT_LOSS_FILE: b""})
    rig.quorum.contents = backup or Contents()


async def _interrupt_a_rebuild(rig: Rig, operator: AsyncClient, rng: random.Random) -> None:
    await rig.ready()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(rng.uniform(0, 0.3)):
            await operator.rebuild()
    kernel.note("FAULT The coordinators are killed.")
    for coordinator in rig.role("coordinator"):
        rig.kill(coordinator.name)
    rig.start()
