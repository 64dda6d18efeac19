"""Tokens that are lent and revoked, groups that reach too far, and nodes that are drained."""

import asyncio
import contextlib
import itertools
import random
from dataclasses import replace

import msgspec

from checker.history import NOBODY
from checker.judge.access import RUNNING_SHARE
from checker.workload.client import Client
from checker.workload.readers import lately
from checker.workload.scans import Remake, Scan, noisy_scan, rival
from slicefarm.model.scan import group_of

TRESPASSES_PER_S = 10
HOARD_EVERY_S = 40.0


async def lend_tokens(
    operator: Client,
    catalog: list[Scan | Remake],
    revoked: list[tuple[Client, Scan]],
    healed: asyncio.Event,
    rng: random.Random,
) -> None:
    """Each token is in use at every node before, during and after its revocation."""

    async def keep_using(guest: Client, scan: Scan) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                group.create_task(_use(guest, scan, rng))
                await asyncio.sleep(0.05)

    for number in itertools.count():
        if await _rest(healed, 0.5):
            return
        if known := _accepted(operator, catalog):
            scan = known[max(0, len(known) - 3)]
            guest = await operator.with_new_token(token := f"{group_of(scan.name)}/guest-{number}")
            using = asyncio.create_task(keep_using(guest, scan))
            try:
                await asyncio.sleep(rng.uniform(0.3, 2))
                held = guest.held_status(rng.choice(guest.endpoints), _accepted(operator, catalog)[-1].name, wait_s=3)
                await asyncio.gather(held, operator.insist(operator.revoke, token))
                revoked.append((guest, scan))
                await asyncio.sleep(0.5)
            finally:
                using.cancel()
            await operator.insist(operator.issue, token)


def _accepted(client: Client, catalog: list[Scan | Remake]) -> list[Scan]:
    return [scan for scan in catalog if isinstance(scan, Scan) and scan.name in client.ingest]


async def _use(guest: Client, scan: Scan, rng: random.Random) -> None:
    url, link = rng.choice(guest.endpoints), guest.links.get(guest.token)
    match rng.choice(["status", "slice", "link", "store"]):
        case "status":
            await guest.status(url, scan.name)
        case "link" if link:
            await guest.follow(*link)
        case "store" if saved := guest.saved.get(scan.name):
            await guest.put(rng.choice(guest.ingest[scan.name]), scan.name, *saved)
        case _:
            await guest.slice(url, scan.name, 0)


async def trespass(
    stranger: Client, catalog: list[Scan | Remake], revoked: list[tuple[Client, Scan]], rng: random.Random
) -> None:
    """Until it is cancelled, asks for another group's scans and the operator's pages, and tries revoked tokens."""
    async with asyncio.TaskGroup() as group:
        while True:
            await asyncio.sleep(rng.expovariate(TRESPASSES_PER_S))
            if revoked:
                group.create_task(_use(*lately(revoked, rng), rng))
            if known := _accepted(stranger, catalog):
                who = stranger.using(NOBODY) if rng.random() < 0.1 else stranger
                group.create_task(who.trespass(*_forbidden(stranger, lately(known, rng), rng)))


def _forbidden(client: Client, scan: Scan, rng: random.Random) -> tuple[str, str, str, bytes | None]:
    path, group = f"/v1/scans/{scan.name}", group_of(scan.name)
    if rng.random() < 0.3:
        pixels = rival(scan.frames["projections/0"]).tobytes()
        return rng.choice(client.ingest[scan.name]), "PUT", f"{path}/projections/0", pixels
    reads = [path + part for part in ("", "/slices/0", "/previews/0", "/flats/0", "/recipe", "/publications")]
    reads += [f"/v1/scans/{group}", "/v1/cluster", "/v1/tokens", "/metrics"]
    requests: list[tuple[str, str, bytes | None]] = [
        *(("GET", read, None) for read in reads),
        ("PUT", f"{path}-planted", msgspec.json.encode(scan.settings())),
        ("PUT", f"{path}/reruns/planted", b"{}"),
        ("PUT", f"/v1/tokens/{group}/planted", None),
        ("POST", f"{path}/cancel", None),
        ("POST", f"{path}/archive", None),
        ("DELETE", path, None),
        ("DELETE", f"/v1/tokens/{group}/main", None),
        ("DELETE", "/v1/cluster/draining/nobody", None),
    ]
    return rng.choice(client.endpoints), *rng.choice(requests)


async def hoard(operator: Client, group: str, healed: asyncio.Event, rng: random.Random) -> None:
    """Now and then a group asks for more running scans than its share, holds them briefly, and deletes them."""
    idle = replace(noisy_scan("", seed=0, shape=(4, 1, 16), seconds=1), fps=0.002)
    hoarder, room = await operator.with_new_token(f"{group}/main"), asyncio.Semaphore(4)

    async def take(scan: Scan) -> None:
        async with room:
            operator.history.add(scan.declared(optional=True, hoarded=True))
            await hoarder.insist(hoarder.open, scan)

    async def give_back(scan: Scan) -> None:
        async with room:
            await hoarder.insist(hoarder.delete, scan.name)

    for turn in itertools.count():
        if await _rest(healed, rng.uniform(HOARD_EVERY_S / 2 if turn else 0, HOARD_EVERY_S)):
            return
        scans = [replace(idle, name=f"{group}/idle-{turn}-{number}") for number in range(RUNNING_SHARE + 8)]
        await asyncio.gather(*map(take, scans))
        await asyncio.sleep(1)
        await asyncio.gather(*map(give_back, scans))


async def drain_by_turns(operator: Client, healed: asyncio.Event, rng: random.Random) -> None:
    """One store or worker at a time, for a few seconds, and watches what the cluster says of its nodes meanwhile."""

    async def watch(seconds: float) -> None:
        for _ in range(round(seconds / 0.25)):
            await asyncio.gather(operator.nodes(rng.choice(operator.endpoints)), _rest(healed, 0.25))
            if healed.is_set():
                return

    while not healed.is_set():
        await watch(rng.uniform(2, 8))
        nodes = (await operator.insist(operator.nodes)).draining
        if nodes and not healed.is_set():
            node = rng.choice(sorted(nodes))
            await operator.insist(operator.drain, node, True)
            await watch(rng.uniform(1, 4))
            await operator.insist(operator.drain, node, False)
    await operator.insist(operator.nodes)


async def _rest(healed: asyncio.Event, seconds: float) -> bool:
    """Returns whether the faults have healed, as soon as they have."""
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(healed.wait(), seconds)
    return healed.is_set()
