"""Prints the CPU that a store and a worker spend on each band and each byte, with frames in memory and on disk.

One store serves the same frames to each task in turn, from a process of its own. Every pixel is checked.
"""

import asyncio
import multiprocessing
import secrets
import socket
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.flags import chosen, flag, parser_for, run
from slicefarm.blobs.bands import pack_frame, row_shape, unpack_bands
from slicefarm.blobs.client import Stores
from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.model.config import ClusterConfig
from slicefarm.model.messages.workers import Usage
from slicefarm.model.nodes import LedgerNode, Node, StoreNode
from slicefarm.model.records import Record, blob_name, digest_of
from slicefarm.net.accepting import accepting
from slicefarm.net.calls import node_session
from slicefarm.net.front import Front
from slicefarm.net.handshake import Handshake
from slicefarm.net.keys import keys_of
from slicefarm.net.server import admit_node, checks
from slicefarm.net.threads import Threads
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.keeping.recent import RecentFrames
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.receiving.urgency import Urgency
from slicefarm.store.serving.bands import BAND_THREADS, BandService
from slicefarm.worker.fetching import Fetcher
from slicefarm.worker.known_scan import KnownScan

_SCAN_ID = "5c"
_LANES = 3
_CASES = {
    "thin bands of small frames": (64, 128, 4096, 2, 512),
    "a mixed shift's usual task": (256, 512, 512, 16, 256),
    "Kestrel, from one of 16 stores": (2048, 2048, 24, 32, 4),
    "Kestrel, from one of 3 stores": (2048, 2048, 24, 32, 24),
}
"""The frames' rows, columns and number, then a task's rows and the frames in a request."""


@dataclass(frozen=True)
class Bands:
    data_in: Path = flag(Path("/dev/shm"), "where to keep the frames meanwhile", Path)
    rounds: int = flag(3, "how often each task reads all the frames")


def measure(options: Bands) -> str:
    keep_freed_memory()
    head = ["| Case | From | Store, us a band | Worker | Store, s a GB | Worker | Packing |", "|---" * 7 + "|"]
    return "\n".join(head + [row for title in _CASES for row in _measure_case(title, options)])


def _measure_case(title: str, options: Bands) -> Iterator[str]:
    rows, columns, count, task_rows, chunk = _CASES[title]
    settings = synthetic_settings(rows, columns, count, flats=1, darks=1)
    frames = SyntheticScan(settings, 1).read_band("projections", range(count), range(rows))
    scan, first = KnownScan(_SCAN_ID, settings), settings.position("projections", 0)
    scan.frames = {first + index: Record(digest_of(frame.data), ("store",)) for index, frame in enumerate(frames)}
    names = [blob_name(scan.slots[position], record.digest) for position, record in scan.frames.items()]
    began_s = time.process_time()
    blobs = {name: pack_frame(name, frame.data, row_shape(settings)) for name, frame in zip(names, frames, strict=True)}
    packing_s = time.process_time() - began_s

    async def fetch_all(config: ClusterConfig) -> float:
        """Returns the CPU time that went into checking the answers."""
        work = ((top, start) for top in range(0, rows, task_rows) for start in range(0, count, chunk))
        checking_s, left = 0.0, iter(list(work) * options.rounds)

        async def lane() -> None:
            nonlocal checking_s
            for top, start in left:
                positions = range(first + start, first + min(count, start + chunk))
                bands = await fetcher.fetch(scan, range(top, top + task_rows), positions)
                pixels = unpack_bands([bands[position] for position in positions], range(task_rows), settings)
                began_s = time.thread_time()
                if not np.array_equal(pixels, frames[start : start + chunk, top : top + task_rows]):
                    raise SystemExit(f"Rows from {top} on are wrong.")
                checking_s += time.thread_time() - began_s

        async with node_session(config, behind_link=True) as session:
            fetcher = Fetcher(Stores(session, config, "tier"), Usage())
            await asyncio.gather(*(lane() for _ in range(_LANES)))
        return checking_s

    for source in ("memory", "disk"):
        with tempfile.TemporaryDirectory(dir=options.data_in) as folder:
            config, (here, there) = _config(folder), multiprocessing.Pipe()
            store = multiprocessing.get_context("fork").Process(target=_serve, args=(config, blobs, source, there))
            store.start()
            there.close()
            store_s, worker_s = -here.recv(), -time.process_time()
            try:
                worker_s += -uvloop.run(fetch_all(config)) + time.process_time()
            finally:
                here.send(None)
            store_s += here.recv()
            store.join()
        bands, gigabytes = options.rounds * count * rows / task_rows, options.rounds * frames.nbytes / 1e9
        costs = f"{store_s / bands * 1e6:.1f} | {worker_s / bands * 1e6:.1f} | {store_s / gigabytes:.2f} | "
        yield f"| {title} | {source} | {costs}{worker_s / gigabytes:.2f} | {packing_s / frames.nbytes * 1e9:.2f} |"


def _config(folder: str) -> ClusterConfig:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    return ClusterConfig(
        secret=secrets.token_hex(16),
        ledgers=[LedgerNode(name="ledger", port=1, data_dir=folder)],
        coordinators=[Node(name="coordinator", port=2, data_dir=folder)],
        stores=[
            StoreNode(name=name, machine=name, port=at, data_dir=folder) for name, at in (("store", port), ("idle", 3))
        ],
    )


def _serve(config: ClusterConfig, blobs: dict[str, memoryview], source: str, parent: Connection) -> None:
    """Sends its CPU time when it is ready, and again when it is told to stop."""

    def admit(request, handler):
        admit_node(request, keys, Handshake())
        return handler(request)

    async def serve() -> None:
        node, recent = config.stores[0], RecentFrames()
        disk = Disk(Path(node.data_dir), lambda _: None, lambda _: None)
        for name, blob in blobs.items():
            disk.write(_SCAN_ID, {name: blob})
        recent.keep(_SCAN_ID, blobs if source == "memory" else {})
        with Threads(BAND_THREADS) as pool:
            front = Front(BandService(recent, disk, pool, Urgency(), Tally()).routes(), checks(admit))
            with accepting(node, lambda accepted: front.adopt(accepted, None)):
                parent.send(time.process_time())
                await asyncio.to_thread(parent.recv)
                parent.send(time.process_time())

    keys = keys_of(config, config.stores[0])
    uvloop.run(serve())


if __name__ == "__main__":
    run(parser_for(__doc__, Bands), lambda flags: measure(chosen(Bands, flags)))
