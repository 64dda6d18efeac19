"""Readers. Those that browse or probe run until they are cancelled."""

import asyncio
import itertools
import random
import threading
from collections.abc import Callable, Sequence
from typing import TypeVar

from checker.history import Fetch
from checker.workload.client import RETRY_PAUSE_S, Client, connect
from checker.workload.scans import Remake, Scan
from slicefarm.model.api import ScanStatus
from slicefarm.net.event_loop import run_loop

FETCH_ATTEMPT_S = 1.0
POLL_S = 0.2
PACKED_AT_ONCE = 4
SAMPLED = 5
Thing = TypeVar("Thing")


async def browse(client: Client, scans: Sequence[Scan | Remake], rng: random.Random, per_s: float) -> None:
    """Favours new scans and low rows. It does not wait for answers, so requests pile up at a paused node."""
    async with asyncio.TaskGroup() as group:
        while True:
            await asyncio.sleep(rng.expovariate(per_s))
            if scans:
                group.create_task(_read_something(client, lately(scans, rng), rng))


def lately(things: Sequence[Thing], rng: random.Random) -> Thing:
    return things[-1 - int(rng.expovariate(0.3)) % len(things)]


async def _read_something(client: Client, scan: Scan | Remake, rng: random.Random) -> None:
    url, row = rng.choice(client.endpoints), int(scan.rows * rng.random() ** 3)
    match rng.choice(["slice", "slice", "waiting", "slow", "packed", "preview", "preview", "status", "publications"]):
        case "slice":
            if (await client.slice(url, scan.name, row)).ok:
                # The moment after a slice first appears is when another endpoint is most likely to deny it.
                await client.slice(rng.choice(client.endpoints), scan.name, row)
        case "waiting":
            await client.slice(url, scan.name, row, wait_s=2)
        case "slow":
            await client.slice(url, scan.name, row, dawdle_s=rng.uniform(0.5, 3))
        case "packed":
            rows = range(row, scan.rows)[:PACKED_AT_ONCE]
            if (await client.packed(url, scan.name, "slices", rows, wait_s=rng.choice([0, 2]))).ok:
                await client.slice(rng.choice(client.endpoints), scan.name, rng.choice(rows))
        case "preview":
            await client.preview(url, scan.name, row)
            if row % 4 == 1:
                await client.overview(url, scan.name)
        case "status":
            await client.status(url, scan.name)
        case "publications":
            await client.publications(url, scan.name, rng.choice([0, row]))


async def probe_apart(client: Client, scan: Scan) -> None:
    """The probes have a thread and connections of their own, so that they time the cluster and not the checker.

    In an outage hundreds of other requests each need a TLS handshake, which holds up the main loop for a second.
    """
    over = threading.Event()

    async def probe() -> None:
        async with connect(client.access, client.history) as own, asyncio.TaskGroup() as group:
            probes = [group.create_task(each(own, scan)) for each in (probe_status, probe_slices)]
            await asyncio.to_thread(over.wait)
            for each in probes:
                each.cancel()

    try:
        await asyncio.to_thread(run_loop, probe())
    finally:
        over.set()


async def probe_status(client: Client, scan: Scan) -> None:
    """Asks every endpoint ten times a second, which times takeovers."""
    async with asyncio.TaskGroup() as group:
        while True:
            for url in client.endpoints:
                group.create_task(client.status(url, scan.name, is_probe=True))
            await asyncio.sleep(0.1)


async def probe_slices(client: Client, scan: Scan) -> None:
    """Starts four readers a second on a complete scan, and records how long each needed."""

    async def fetch(turn: int) -> None:
        start_s = client.history.now_s()
        try:
            for attempt in itertools.count(turn):
                url = client.endpoints[attempt % len(client.endpoints)]
                if (await client.slice(url, scan.name, turn % scan.rows, timeout_s=FETCH_ATTEMPT_S)).ok:
                    return
                await asyncio.sleep(RETRY_PAUSE_S)
        finally:
            client.history.add(Fetch(start_s=start_s, end_s=client.history.now_s()))

    async with asyncio.TaskGroup() as group:
        for turn in itertools.count():
            group.create_task(fetch(turn))
            await asyncio.sleep(0.25)


async def wait_until(client: Client, scan: str, reached: Callable[[ScanStatus], bool]) -> None:
    """Or until it is deleted."""
    while True:
        call = await client.insist(client.status, scan)
        if call.status == 410 or (call.report and reached(call.report)):
            return
        await asyncio.sleep(POLL_S)


async def read_frames(client: Client, scan: Scan) -> None:
    for frame in scan.frames:
        if (await client.insist(client.frame, scan.name, frame)).status in (404, 410):
            return
    for first in range(0, len(scan.angles_deg), 4 * PACKED_AT_ONCE):
        indexes = range(first, len(scan.angles_deg))[:PACKED_AT_ONCE]
        await client.insist(client.packed, scan.name, "projections", indexes)


async def read_some(client: Client, scan: Scan, rng: random.Random) -> None:
    for frame in rng.sample(list(scan.frames), min(SAMPLED, len(scan.frames))):
        await asyncio.gather(
            client.insist(client.frame, scan.name, frame),
            client.insist(client.slice, scan.name, rng.randrange(scan.rows)),
        )


async def read_everything(client: Client, scan: Scan | Remake) -> None:
    await client.insist(client.status, scan.name)
    after = 0
    while (page := (await client.insist(client.publications, scan.name, after)).publications) and page[-1].seq > after:
        after = page[-1].seq
    for row in range(scan.rows):
        await client.insist(client.slice, scan.name, row)
    await client.insist(client.packed, scan.name, "slices", range(scan.rows)[-PACKED_AT_ONCE:])
