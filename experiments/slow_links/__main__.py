"""Acknowledgements when stores have slow and unequal links, each shared by both directions (journal/slow-stores.md).

unshare --net python -m experiments.slow_links

It needs root and `tc`. Stand-ins for workers fetch every band, and return bulk in bursts, as sectors come.
"""

import asyncio
import itertools
import multiprocessing
import os
import random
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil

from benchmarks.data_path import _SCAN, Stream, _Run
from benchmarks.flags import chosen, flag, parser_for, run
from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.blobs.format import pack_blocks
from slicefarm.blobs.protocol import Priority
from slicefarm.client import AsyncClient
from slicefarm.model.config import load_config
from slicefarm.net import wires
from slicefarm.net.calls import node_session
from slicefarm.net.hedging import Hedger
from slicefarm.worker.fetching import Fetcher
from slicefarm.worker.known_scan import KnownScan

_SENDERS, _FETCHES, _RETURNS, _BURST_EVERY_S, _RETURN_BYTES = 3, 8, 12, 2.5, 2 << 20


@dataclass(frozen=True)
class Links:
    stores: int = flag(12, "in the tier")
    fps: int = flag(36, "frames of 4 MB a second")
    slowest_mb_s: float = flag(55.0, "the quickest store's link carries twice as much")
    broken_mb_s: float = flag(0.0, "the link of one store, if that differs")
    returned: float = flag(0.6, "bytes of bulk for each byte of pixels")


def _shape(ports: list[int], links: Links) -> None:
    rates = np.linspace(links.slowest_mb_s, 2 * links.slowest_mb_s, len(ports))
    rates[0] = links.broken_mb_s or rates[0]
    lines = ["tc qdisc add dev lo clsact"]
    for number, (port, rate) in enumerate(zip(ports, rates, strict=True)):
        lines += [f"ip link add s{number} up mtu 65536 type ifb"]
        lines += [f"tc qdisc add dev s{number} root tbf rate {rate:.1f}mbps burst 200k limit 4m"]
        for way, matches in [("egress", ("src", "sport")), ("ingress", ("dst", "dport"))]:
            for match in (f"{matches[0]} 127.1.0.{number}/32", f"{matches[1]} {port} 0xffff"):
                action = f"action mirred egress redirect dev s{number}"
                lines += [f"tc filter add dev lo {way} protocol ip prio 1 u32 match ip {match} {action}"]
    subprocess.run(["sh", "-ec", "\n".join(lines)], check=True)


class _Shaped(_Run):
    def __init__(self, links: Links, folder: Path) -> None:
        stream = Stream(
            rows=1056, fps=links.fps, band=66, chunk=24, warm_s=5, seconds=15, plain=True, stores=links.stores
        )
        super().__init__(stream, folder)
        self._links, self.return_lag_s = links, multiprocessing.Value("d")

    async def _send(self, pipe, number: int) -> None:
        async def put(index: int, due: float) -> None:
            await clients[index % _SENDERS].put_frame(
                _SCAN, "projections", index, self._pixels[index % len(self._pixels)]
            )
            waits_s.extend([time.monotonic() - due] * (index >= self._warm))

        clients = [AsyncClient.from_file(self._folder / "cluster.json") for _ in range(_SENDERS)]
        stores = load_config(self._folder / "config.toml").stores
        for client in clients:
            await client.open(_SCAN, self._settings)
            everywhere = SimpleNamespace(ingest=[store.url for store in stores], preferred=len(stores))
            client._opened(_SCAN).ingest_urls._take(everywhere)  # The leader has measured unshaped links.
        _shape([store.port for store in stores], self._links)
        pipe.send(None)
        pipe.recv()
        began, waits_s = time.monotonic(), list[float]()
        async with asyncio.TaskGroup() as puts:
            for index in range(self._frames):
                await asyncio.sleep((due := began + index / self._stream.fps) - time.monotonic())
                puts.create_task(put(index, due))
                if index == self._warm:
                    pipe.send("Warm")
        pipe.send(waits_s)
        pipe.recv()

    async def _fetch(self, pipe, number: int) -> None:
        config, height, scan = load_config(self._folder / "config.toml"), self._stream.band, None
        async with node_session(config, behind_link=True) as session, asyncio.TaskGroup() as tasks:
            fetcher = Fetcher(stores := Stores(session, config, "tier"), SimpleNamespace(fetched_bytes=0))
            while news := await asyncio.to_thread(pipe.recv):
                if not scan:
                    scan, _ = KnownScan(news[0], self._settings), tasks.create_task(self._return(stores, news[0]))
                scan.frames |= news[1]
                for top in range(number * height, 2 * _FETCHES * height, 2 * height):
                    tasks.create_task(fetcher.fetch(scan, range(top, top + height), list(news[1])))
        pipe.send("Done")
        pipe.recv()

    async def _return(self, stores: Stores, scan_id: str) -> None:
        async def keep_returning() -> None:
            for due_s in times_s:
                await asyncio.sleep(began + due_s - time.monotonic())
                name = f"slices.0.{random.getrandbits(128):032x}"
                batch = BlobBatch.of({name: pack_blocks(name, noise)})
                await hedger.ask(
                    hedger.best_first(stores.members),
                    lambda store, batch=batch: stores.put_two_copies(store, scan_id, batch, Priority.EARLY),
                    batch.size_bytes,
                )
                self.return_lag_s.value = max(self.return_lag_s.value, time.monotonic() - began - due_s)

        began, hedger, noise = time.monotonic(), Hedger(), os.urandom(_RETURN_BYTES)
        burst_bytes = self._links.returned * self._stream.fps * self._settings.frame_bytes * _BURST_EVERY_S / 2
        bursts = np.arange(1, self._frames / self._stream.fps - 1, _BURST_EVERY_S)
        times_s = itertools.chain.from_iterable([at_s] * round(burst_bytes / _RETURN_BYTES) for at_s in bursts)
        await asyncio.gather(*(keep_returning() for _ in range(_RETURNS)))


def _measure(links: Links) -> str:
    if any(interface.isup for interface in psutil.net_if_stats().values()):
        raise SystemExit("It shapes the loopback interface, so run it under `unshare --net`.")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    wires._stop_pacing_if_local = id
    os.environ["PYTHONPATH"] = os.pathsep.join([str(Path(__file__).parent), os.environ.get("PYTHONPATH", "")])
    with tempfile.TemporaryDirectory() as folder:
        figures = (shaped := _Shaped(links, Path(folder))).measure()
    return f"{figures} The slowest burst was back in {shaped.return_lag_s.value:.1f} s."


run(parser_for(__doc__, Links), lambda flags: _measure(chosen(Links, flags)))
