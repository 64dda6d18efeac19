"""Cutting a box out of the slices that this store holds."""

import asyncio
import contextlib
import functools
import math
import os
import threading
import time
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.format import Bytes, DamagedError
from slicefarm.blobs.slices import describe_slice, unpack_slice
from slicefarm.blobs.strips import npy_header
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.looking import Box, Held
from slicefarm.model.records import digest_of
from slicefarm.net.tasks import all_of
from slicefarm.store.viewing.planes import Cache, Plane, Sketch

Place = tuple[str, int, int]
"""A file, and a blob's offset and size in it. The size is 0 if the store knows of no such place."""

_SKETCHES_SHARE = 1 / 12
_QUICK_PIXELS = 1 << 21
"""So many are cut on the event loop, sooner than a thread would come back with them."""
_IN_USE_S = 60.0
"""Decoding ahead replaces nothing that was used so lately."""
_QUIET_S = 1.0
"""It decodes no slice a second time until no viewer has waited for a decoding for so long."""


class Piece(msgspec.Struct, frozen=True, array_like=True):
    box: Box | None
    """Without one, the slices are only decoded ahead, and the answer is empty."""
    slices: list[Held]


def room_for(box: Box, planes: int) -> NDArray[Any]:
    """Sums of rounded pixels are exact in float64, so a mean does not depend on which store added what."""
    shape = planes, *box.shape[1:]
    return np.empty(shape, np.float32) if box.bins == (1, 1) else np.zeros(shape)


def planes_of(box: Box, slices: list[Held]) -> dict[int, list[Held]]:
    """The slices by their plane of the box. A piece has those planes, in this order."""
    planes: dict[int, list[Held]] = {}
    for each in slices:
        planes.setdefault((each.row - box.start[0]) // box.bins[0], []).append(each)
    return planes


class Cutter:
    def __init__(
        self,
        threads: int,
        cache_bytes: float,
        find: Callable[[list[Held]], Awaitable[list[Place]]],
        fetch: Callable[[Held], Awaitable[Bytes]],
    ) -> None:
        """Blobs are read straight from their places. `fetch` is slower, but knows the archive, and reports damage."""
        self._threads, self._find, self._fetch = threads, find, fetch
        self._decoders, self._cutters = ThreadPoolExecutor(threads), ThreadPoolExecutor(threads)
        self._planes = Cache[Plane]((1 - _SKETCHES_SHARE) * cache_bytes)
        self._sketches = Cache[Sketch](_SKETCHES_SHARE * cache_bytes)
        self._decoding: dict[str, asyncio.Task[tuple[Plane, Sketch] | Problem]] = {}
        self._under_way, self._scratch = asyncio.Semaphore(2 * threads), threading.local()
        self._ahead: dict[str, asyncio.Task[None]] = {}
        self._threads_ahead, self._needed_s = max(1, threads // 4), -math.inf
        self._few_ahead = asyncio.Semaphore(self._threads_ahead)

    async def cut(self, piece: Piece) -> NDArray[Any]:
        if not (box := piece.box):
            if (first := piece.slices[0].blob) not in self._ahead:
                self._ahead[first] = asyncio.create_task(self._decode_ahead(piece.slices))
                self._ahead[first].add_done_callback(lambda _: self._ahead.pop(first))
            return np.empty(0)
        cache, now_s = self._sketches if Sketch.serves(box) else self._planes, time.monotonic()
        planes = list(planes_of(box, piece.slices).values())
        out, found = room_for(box, len(planes)), {each.row: cache.get(each.blob, now_s) for each in piece.slices}

        def cut_what_is_kept() -> tuple[list[tuple[Held, int]], list[str]]:
            lacking, lost = list[tuple[Held, int]](), list[str]()
            for at, slices in enumerate(planes):
                plane = out[at]
                gone = [each.blob for each in slices if (kept := found[each.row]) and not kept.take(box, plane)]
                if gone:
                    plane.fill(0)
                lost += gone
                lacking += [(each, at) for each in slices if gone or not found[each.row]]
            found.clear()
            return lacking, lost

        is_quick = out.size * box.bins[0] * (1 if Sketch.serves(box) else box.bins[1] ** 2) < _QUICK_PIXELS
        lacking, lost = cut_what_is_kept() if is_quick else await _run(self._cutters, cut_what_is_kept)
        for blob in lost:
            cache.drop(blob)
        if lacking:
            await self._cut_anew(box, lacking, out)
        return out

    async def _cut_anew(self, box: Box, lacking: list[tuple[Held, int]], out: NDArray[Any]) -> None:
        """Each piece has only a few slices in the decoders' queue, so a small one does not wait behind a large one."""
        jobs = zip(lacking, await self._find([each for each, _ in lacking]), strict=True)
        is_coarse, failures = Sketch.serves(box), dict[int, str]()

        async def work() -> None:
            for (each, at), place in jobs:
                kept = (self._sketches if is_coarse else self._planes).get(each.blob, time.monotonic())
                if not (kept and kept.take(box, window := room_for(box, 1)[0])):
                    self._needed_s = time.monotonic()
                    if isinstance(decoded := await self._decoded(each, place, lasts=not is_coarse), Problem):
                        failures[each.row] = decoded.detail
                        continue
                    plane, sketch = decoded
                    if not (sketch if is_coarse else plane).take(box, window := room_for(box, 1)[0]):
                        raise unavailable("This store has no memory to spare for viewers.")
                out[at] = window if box.bins == (1, 1) else out[at] + window

        await all_of(work() for _ in range(min(len(lacking), 2 * self._threads)))
        if failures:
            raise Problem(503, "unavailable", failures[min(failures)], {"rows": list(failures)})

    async def _decode_ahead(self, slices: list[Held]) -> None:
        async def work(jobs: Iterator[tuple[Held, Place]]) -> None:
            for each, place in jobs:
                async with self._few_ahead:
                    while not self._planes.get(each.blob, now_s := time.monotonic()):
                        if not self._planes.has_room(now_s - _IN_USE_S):
                            return
                        if self._sketches.get(each.blob, now_s) and now_s < self._needed_s + _QUIET_S:
                            await asyncio.sleep(_QUIET_S)
                            continue
                        is_own = each.blob not in self._decoding
                        await self._decoded(each, place, lasts=True)
                        if is_own:
                            break

        with contextlib.suppress(Problem):
            jobs = zip(slices, await self._find(slices), strict=True)
            await all_of(work(jobs) for _ in range(self._threads_ahead))

    async def _decoded(self, held: Held, place: Place, lasts: bool) -> tuple[Plane, Sketch] | Problem:
        """All who ask share one decoding, which outlasts those who leave. The plane is kept only if it `lasts`."""
        if held.blob not in self._decoding:
            self._decoding[held.blob] = asyncio.create_task(self._decode_and_keep(held, place, lasts))
        return await asyncio.shield(self._decoding[held.blob])

    async def _decode_and_keep(self, held: Held, place: Place, lasts: bool) -> tuple[Plane, Sketch] | Problem:
        try:
            async with self._under_way:
                try:
                    plane, sketch = await _run(self._decoders, lambda: self._decode(held.blob, _read(*place), lasts))
                except (OSError, DamagedError):
                    blob = await self._fetch(held)
                    plane, sketch = await _run(self._decoders, functools.partial(self._decode, held.blob, blob, lasts))
        except (Problem, DamagedError, OSError, MemoryError) as error:
            return unavailable(f"Slice {held.row} cannot be read. {error}")
        finally:
            del self._decoding[held.blob]
        self._sketches.keep(held.blob, sketch, time.monotonic())
        if lasts:
            self._planes.keep(held.blob, plane, time.monotonic())
            asyncio.get_running_loop().call_later(0.02, plane.loosen)  # Those who waited for it have it first.
        return plane, sketch

    def _decode(self, name: str, blob: Bytes, lasts: bool) -> tuple[Plane, Sketch]:
        shape, step = describe_slice(name, blob)
        if (image := getattr(self._scratch, "image", None)) is None or image.shape != shape:
            image = self._scratch.image = np.empty(shape, np.float32)
        unpack_slice(name, blob, image)
        if not name.endswith(digest_of(npy_header(shape), image.data)):
            raise DamagedError(f"{name} does not have the digest in its name")
        return (plane := Plane(image, step, lasts)), Sketch(plane, shape[0])


def _read(path: str, offset: int, size: int) -> bytes:
    with Path(path).open("rb", buffering=0) as pack:
        return os.pread(pack.fileno(), size, offset)


def _run(pool: ThreadPoolExecutor, work: Callable[[], Any]) -> Awaitable[Any]:
    return asyncio.wrap_future(pool.submit(work))
