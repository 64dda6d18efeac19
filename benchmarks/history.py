"""Times a takeover, lists and a store's start with years of finished scans in etcd, and what the reconciliation delays.

The scans are written straight to the ledger and the disks, as a coordinator leaves them. Their blobs are tiny. The
oldest ones are recorded as archived, and have no files.
"""

import argparse
import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.bare_cluster import BareCluster, bare_cluster
from benchmarks.flags import chosen, flag, parser_for, run
from checker.lab.copies import StoredCopy
from slicefarm import engine
from slicefarm.blobs.bands import pack_frame, row_shape
from slicefarm.blobs.manifests import pack_manifest
from slicefarm.blobs.protocol import summary_of
from slicefarm.blobs.slices import pack_slice
from slicefarm.client import AsyncClient
from slicefarm.client.access import operator_access
from slicefarm.coordinator.core.indexes import Indexes
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.scan_values import compacted_values
from slicefarm.coordinator.core.upkeep.layouts import layout_of
from slicefarm.coordinator.core.writes import FORMAT_MARK
from slicefarm.ledger.client import Ledger, open_ledger
from slicefarm.local.plan import LocalPlan
from slicefarm.model.api import ClusterStatus
from slicefarm.model.errors import Problem
from slicefarm.model.records import Header, Record, blob_name, digest_of
from slicefarm.model.scan import FRAME_KINDS, ScanSettings, slot
from slicefarm.sources.synthetic import synthetic_settings

_HOLDERS = ("store-0", "store-1")
_GROUPS = 14
_TINY = synthetic_settings(8, 64, 30, 2, 1, fps=1000, deadline_s=60)


@dataclass(frozen=True, kw_only=True)
class History:
    scans: int = flag(5000, "finished scans on the stores")
    archived: int = flag(0, "older ones; ten years at Kestrel are 550000")
    angles: int = flag(30, "projections of each; the Kestrel scan has 3000")
    rows: int = flag(8, "slices of each; the Kestrel scan has 2048")


class Figures(msgspec.Struct):
    values: dict[str, float] = {}

    @contextlib.contextmanager
    def timing(self, what: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        self.values[f"{what}, s"] = time.monotonic() - began

    def __str__(self) -> str:
        return "\n".join(f"{what}: {value:.2f}" for what, value in self.values.items())


def _write_blobs(folder: Path, settings: ScanSettings) -> dict[str, Record]:
    """They must be sound, or the stores' scrubbing finds every scan lost."""
    pixels = np.ones((settings.rows, settings.columns), np.uint16).tobytes()
    records = dict.fromkeys(settings.frame_slots(), Record(digest_of(pixels), _HOLDERS))
    for name in (blob_name(place, record.digest) for place, record in records.items()):
        (folder / name).write_bytes(pack_frame(name, pixels, row_shape(settings)))
    for row in range(settings.rows):
        packed = pack_slice(place := slot("slices", row), np.zeros((settings.columns, settings.columns), np.float32))
        (folder / packed.name).write_bytes(packed.blob)
        records[place] = Record(packed.digest, _HOLDERS, row + 1)
    return records


async def _fill(cluster: BareCluster, ledger: Ledger, history: History) -> None:
    settings = synthetic_settings(history.rows, 64, history.angles, 2, 1, fps=100, deadline_s=60)
    records = _write_blobs(cluster.folder, settings)
    originals = [cluster.folder / blob_name(place, record.digest) for place, record in records.items()]
    scan = Scan("", Header("", "complete", 0, engine.fingerprint(), accepted_at=time.time()), settings, records)
    indexes, puts, status, template = Indexes({}), dict(FORMAT_MARK), scan.status(), scan.header
    for number in range(total := history.archived + history.scans):
        name = _name(number)
        scan.header = replace(template, id=f"{number:016x}", order=number + 1, number=number + 1)
        if number < history.archived:
            header = replace(
                scan.header, archive="done", archived_twice=True, manifest=Record(digest_of(name.encode()), ())
            )
        else:
            digest, batch = pack_manifest(compacted_values(scan))
            held = summary_of([batch.label, *(original.name for original in originals)])
            layout = layout_of(dict.fromkeys(_HOLDERS, held), cluster.config.membership, ended=True)
            header = replace(
                scan.header,
                size_bytes=scan.size_bytes,
                manifest=Record(digest, _HOLDERS),
                layout=layout,
                is_labelled=True,
            )
            for store in _HOLDERS:
                (folder := cluster.folder / store / "blobs" / header.id).mkdir(parents=True)
                (folder / batch.label).write_bytes(b"".join(batch.body))
                for original in originals:
                    (folder / original.name).hardlink_to(original)
        header = replace(header, summary=replace(status, name=name, archive=header.archive))
        puts |= indexes.index(name, None, header)[0]
        if len(puts) >= 3000 or number == total - 1:
            await ledger.transact(put=puts)
            puts = {}


def _name(number: int) -> str:
    return f"g{number % _GROUPS:02}/sample-{number:07}"


async def _until(condition: Callable[[], Awaitable[object]]) -> None:
    while True:
        with contextlib.suppress(Problem):
            if await condition():
                return
        await asyncio.sleep(0.02)


async def _tiny_scan(client: AsyncClient, name: str) -> None:
    await client.open(name, _TINY)
    pixels = np.ones((_TINY.rows, _TINY.columns), np.uint16)
    frames = [(kind, index) for kind in FRAME_KINDS for index in range(_TINY.count(kind))]
    await asyncio.gather(*(client.put_frame(name, kind, index, pixels) for kind, index in frames))
    await client.wait(name)


async def _run(cluster: BareCluster, history: History) -> Figures:
    figures = Figures()
    async with open_ledger(cluster.config, cluster.outsider()) as ledger, cluster.client() as client:

        async def until(condition: Callable[[ClusterStatus], object]) -> None:
            async def holds() -> object:
                return condition(await client.cluster())

            await _until(holds)

        await _until(lambda: ledger.transact(read=["leader"]))
        with figures.timing("Writing the history"):
            await _fill(cluster, ledger, history)
        first = cluster.start("coordinator", "coordinator-0")
        await until(lambda status: status.admitting)
        second, _ = cluster.start("coordinator", "coordinator-1"), cluster.start("worker", "worker-0")
        with figures.timing("Stores start, until the coordinator has heard all three"):
            stores = [cluster.start("store", store.name) for store in cluster.config.stores]
            await until(lambda status: all(store.healthy for store in status.stores))
        await until(lambda status: status.workers)
        await asyncio.sleep(2)

        cpu_s = _cpu_s([second]), _cpu_s(stores)
        with figures.timing("From the kill until every scan is audited"):
            with figures.timing("From the leader's kill until its standby admits scans"):
                first.kill()
                await until(lambda status: status.leader == "coordinator-1" and status.admitting)
            with figures.timing("A tiny scan during the reconciliation, from opening to complete"):
                await _tiny_scan(client, "new/during")
            with figures.timing("The oldest scan's status during the reconciliation"):
                await client.status(_name(0))
            with figures.timing("Repairing a copy that a reader found missing during the reconciliation"):
                await _lose_a_copy(cluster, client, history.archived)
            await until(lambda status: not status.audits_pending)
        figures.values["Coordinator's core-seconds until then"] = _cpu_s([second]) - cpu_s[0]
        figures.values["Stores' core-seconds until then"] = _cpu_s(stores) - cpu_s[1]
        with figures.timing("A tiny scan after the reconciliation"):
            await _tiny_scan(client, "new/after")
        for what, query in (
            ("the newest 50 scans", ""),
            ("a group's newest 50", "/g01"),
            ("the oldest 50", f"?skip={max(0, history.archived + history.scans - 48)}"),
            ("a group's scans that match an old name", "/g01?match=sample-0000001"),
            ("all scans that match an old name", "?match=sample-0000001"),
            ("all that match another", "?match=sample-0000002"),
        ):
            with figures.timing(f"Listing {what}"):
                await _list(cluster, query)
        figures.values["The leader's memory, MB"] = second.memory_info().rss / 1e6
        database = next(cluster.folder.glob("ledger-0/**/snap/db"))
        figures.values["A member's database, MB"] = database.stat().st_size / 1e6
    return figures


async def _lose_a_copy(cluster: BareCluster, client: AsyncClient, number: int) -> None:
    """It is of the scan that the reconciliation comes to last. Returns once there are two copies again."""
    folders = list(cluster.folder.glob(f"store-*/blobs/{number:016x}"))
    (lost := next(folders[0].glob("slices.0.*"))).unlink()
    for _ in range(16):  # Each goes to either holder first.
        await client.slice_file(_name(number), 0)
    copies = [StoredCopy(cluster.folder / s.name / "blobs" / folders[0].name, lost.name) for s in cluster.config.stores]
    while sum(bool(copy.read_bytes()) for copy in copies) < len(_HOLDERS):
        await asyncio.sleep(0.02)


async def _list(cluster: BareCluster, query: str) -> None:
    url, token = cluster.config.coordinators[1].url, operator_access(cluster.config).token
    async with aiohttp.request("GET", f"{url}/v1/scans{query}", headers={"Authorization": f"Bearer {token}"}) as reply:
        assert (await reply.json())["scans"]


def _cpu_s(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def _measure(flags: argparse.Namespace) -> Figures:
    with bare_cluster(LocalPlan(coordinators=2, worker_cores=2)) as cluster:
        return uvloop.run(_run(cluster, chosen(History, flags)))


if __name__ == "__main__":
    run(parser_for(__doc__, History), _measure)
