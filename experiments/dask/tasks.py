"""What runs on Dask's workers. Frames and slices cross the link packed, as they do for slicefarm."""

import asyncio
import random
import threading
from collections import Counter, defaultdict
from collections.abc import Coroutine, Iterator
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, TypeVar

import uvloop
from distributed import Worker, WorkerPlugin, get_worker

from experiments.dask.layout import DaskLayout
from experiments.dask.saved import Chunk, SavedFrames
from slicefarm import engine
from slicefarm.blobs.bands import Band, is_sound, unpack_bands
from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import BandRequest
from slicefarm.blobs.slices import pack_slice
from slicefarm.engine.rounding import Rounded
from slicefarm.engine.sweeps import Sums
from slicefarm.model.errors import unavailable
from slicefarm.model.messages.work import Task
from slicefarm.model.records import Record
from slicefarm.model.scan import FrameKind, ScanSettings, slot
from slicefarm.net.calls import node_session

T = TypeVar("T")

ENGINE = "engine"
"""A resource of which each worker has one: the engine uses all its cores."""
_CHUNK_BYTES = 1 << 23


class Toolbox(WorkerPlugin):  # type: ignore[misc]
    """What a worker's tasks share: the engine's threads, and connections to the stores on a loop of their own."""

    name = "toolbox"

    def __init__(self, layout: DaskLayout) -> None:
        self.layout = layout

    def setup(self, worker: Worker) -> None:
        self.threads, self._loop = engine.Threads(self.layout.worker_cores), uvloop.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        self.stores = self.begin(self._connect()).result()

    def begin(self, transfer: Coroutine[Any, Any, T]) -> Future[T]:
        return asyncio.run_coroutine_threadsafe(transfer, self._loop)

    async def _connect(self) -> Stores:
        config = self.layout.config(None)
        return Stores(node_session(config), config, "nodes")


@dataclass
class Sum:
    """Each task of a chain hands it on, changed in place. It cannot be pickled, so its tasks are pinned to a worker."""

    task: Task
    settings: ScanSettings
    running: Sums

    def __sizeof__(self) -> int:
        return engine.sum_bytes(self.settings, len(self.task.rows))

    def __getitem__(self, row: int) -> Rounded:
        closed = self.running.close(row - self.task.start)
        assert closed, "This experiment has no second, exact pass."
        return closed.final


def begin_sum(task: Task, settings: ScanSettings) -> Sum:
    return Sum(task, settings, Sums(settings, task.rows, _toolbox().threads))


def fetch(task: Task, chunk: Chunk) -> list[bytes]:
    toolbox = _toolbox()
    return [bytes(band) for band in toolbox.begin(_read(toolbox.stores, task, chunk)).result()]


def add(total: Sum, kind: FrameKind, bands: list[Band]) -> Sum:
    total.running.add(kind, unpack_bands(bands, range(len(total.task.rows)), total.settings))
    return total


def reconstruct(task: Task, packed_frames: bytes) -> dict[int, Rounded]:
    """A whole band in one task, which any worker may run. It fetches each chunk while it adds the one before."""
    frames, toolbox = SavedFrames.unpacked(packed_frames), _toolbox()
    angles = max(1, _CHUNK_BYTES // (len(task.rows) * frames.settings.row_bytes))
    chunks = [frames.chunk(span) for span in frames.spans(angles)]
    reads: Iterator[Future[list[Band]]] = (toolbox.begin(_read(toolbox.stores, task, chunk)) for chunk in chunks)
    total, coming = begin_sum(task, frames.settings), next(reads)
    for chunk in chunks:
        bands, coming = coming.result(), next(reads, coming)
        add(total, chunk.kind, bands)
    return {row: total[row] for row in task.rows}


def store(row: int, slices: Sum | dict[int, Rounded], scan_id: str) -> tuple[int, Record]:
    toolbox, packed = _toolbox(), pack_slice(slot("slices", row), *slices[row])
    stores, layout = toolbox.stores, toolbox.layout
    first = f"store-{layout.me}" if layout.placement == "nodes" else random.choice(stores.members.in_zone("tier"))
    holders = toolbox.begin(stores.put_two_copies(first, scan_id, BlobBatch.of({packed.name: packed.blob}))).result()
    return row, Record(packed.digest, holders)


async def _read(stores: Stores, task: Task, chunk: Chunk) -> list[Band]:
    """One request a store, preferring those that hold many of the frames. Dask retries a task that fails."""
    held, names_by_store = Counter(store for holders in chunk.holders.values() for store in holders), defaultdict(list)
    for name, holders in chunk.holders.items():
        names_by_store[max(holders, key=lambda store: held[store] * random.uniform(1, 2))].append(name)
    bands: dict[str, Band] = {}

    async def read_from(store: str, names: list[str]) -> None:
        request = BandRequest(task.scan_id, names, chunk.shape, task.start, len(task.rows))
        for name, band in zip(names, await stores.read_bands(store, request, _CHUNK_BYTES), strict=True):
            if not is_sound(name, chunk.shape, task.rows, band):
                raise unavailable(f"{store} has no sound copy of {name}.")
            bands[name] = band

    await asyncio.gather(*(read_from(*group) for group in names_by_store.items()))
    return [bands[name] for name in chunk.holders]


def _toolbox() -> Toolbox:
    toolbox = get_worker().plugins[Toolbox.name]
    assert isinstance(toolbox, Toolbox)
    return toolbox
