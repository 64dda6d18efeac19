"""Cutting a box out of the slices that this store holds."""

import asyncio
import contextlib
import functools
import math
import time
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.format import Bytes, DamagedError
from slicefarm.blobs.slices import block_sums, describe_slice, unpack_slice
from slicefarm.blobs.strips import npy_header
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.looking import Box, Held
from slicefarm.model.records import digest_of
from slicefarm.net.loops import Bell
from slicefarm.net.tasks import all_of
from slicefarm.net.threads import Threads
from slicefarm.store.viewing.planes import SKETCH_BIN, Cache, Plane, Sketch
from slicefarm.store.viewing.sources import Place, SilentError, Source, read_place

_Need = Literal["sketch", "image", "plane"]
"""Each includes those before it. An image is a plane that is not kept."""
_Decoded = tuple[Plane | None, Sketch]

_SKETCHES_SHARE = 1 / 12
_PIXELS_PER_S = 1e9
"""About how fast they are cut."""
_DECODING_BYTES_A_PIXEL = 14
"""For the blob, its spectrum, the image and the plane."""
_DEEP_ROWS = 256
"""A box with more is no chunk of a fine level, whose neighbours would be asked for next."""
_IN_USE_S = 60.0
"""Decoding ahead replaces nothing that was used so lately."""
_QUIET_S = 1.0
"""It rests until no first look has been under way for so long."""


class Piece(msgspec.Struct, frozen=True, array_like=True):
    box: Box | None
    """Without one, the slices are only decoded ahead, and the answer is empty."""
    slices: list[Held]
    side: int
    sketches_first: bool = False
    """A viewer has opened a coarse level, and will soon want all of it."""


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


class _Lane:
    """For decoding slices of about one size, so that a small one never waits behind large ones."""

    def __init__(self, threads: int, memory_bytes: float, side: int) -> None:
        at_once = max(1, min(threads, int(memory_bytes / (_DECODING_BYTES_A_PIXEL * side**2))))
        self.width = at_once + at_once // 4
        """So many from one source may be under way, and then a thread that ends one finds the next."""
        self.disk, self.stores, self.archive = (Source(self.width) for _ in range(3))
        self.readers, self.decoders = ThreadPoolExecutor(self.width), ThreadPoolExecutor(at_once)
        self.needed = 0
        """How many viewers' decodings are under way, or wait to be."""


class Cutter:
    def __init__(
        self,
        threads: int,
        cache_bytes: float,
        decoding_bytes: float,
        find: Callable[[list[Held]], Awaitable[list[Place]]],
        fetch: Callable[[Held], Awaitable[Bytes]],
    ) -> None:
        """Blobs are read straight from their places. `fetch` is slower, but knows the archive, and reports damage."""
        self._find, self._fetch, self.threads = find, fetch, Threads(threads)
        self._lane = functools.cache(functools.partial(_Lane, threads, decoding_bytes))
        self._planes = Cache[Plane]((1 - _SKETCHES_SHARE) * cache_bytes)
        self._sketches = Cache[Sketch](_SKETCHES_SHARE * cache_bytes)
        self._decoding: dict[str, asyncio.Task[_Decoded | Problem]] = {}
        self._ahead: dict[tuple[str, bool], asyncio.Task[None]] = {}
        self._threads_ahead, self._first_look_s = max(1, threads // 4), -math.inf
        self._few_ahead, self._progress = asyncio.Semaphore(self._threads_ahead), Bell()

    async def cut(self, piece: Piece) -> NDArray[Any]:
        if not (box := piece.box):
            if (key := (piece.slices[0].blob, piece.sketches_first)) not in self._ahead:
                self._ahead[key] = asyncio.create_task(self._decode_ahead(piece))
                self._ahead[key].add_done_callback(lambda _: self._ahead.pop(key))
            return np.empty(0)
        cache, now_s = self._sketches if Sketch.serves(box) else self._planes, time.monotonic()
        if cache is self._sketches:
            await self._sketch(piece, is_needed=True)
        planes = planes_of(box, piece.slices).values()
        wanted = [(each, at, cache.get(each.blob, now_s)) for at, slices in enumerate(planes) for each in slices]
        out, found = room_for(box, len(planes)), [entry for entry in wanted if entry[2]]
        are_sound, spoilt = await self._take([(kept, at) for _, at, kept in found], box, out), set[int]()
        for (each, at, _), is_sound in () if all(are_sound) else zip(found, are_sound, strict=True):
            if not is_sound:
                cache.drop(each.blob)
                spoilt.add(at)
                out[at] = 0
        if lacking := [(each, at) for each, at, kept in wanted if not kept or at in spoilt]:
            del wanted, found  # The cache may drop those meanwhile.
            await self._cut_anew(box, lacking, out, self._lane_of(piece))
        return out

    def has_plane(self, held: Held) -> bool:
        return held.blob in self._planes

    async def adopt(self, piece: Piece) -> None:
        """Makes the planes of slices that other stores hold, in what room its own leave."""
        while self._ahead:
            await asyncio.wait([*self._ahead.values()])
        await self._decode_ahead(piece)

    async def _sketch(self, piece: Piece, is_needed: bool) -> None:
        """Makes those that nobody else has made or is making, while there is room. So many chunks share the work."""
        lane, size_bytes = self._lane_of(piece), 8 * (piece.side // SKETCH_BIN) ** 2

        async def work() -> None:
            for each, place in jobs:
                while lane.needed >= lane.width and not is_needed:
                    await self._progress.wait()
                if each.blob in self._sketches or each.blob in self._decoding:
                    continue
                if not self._sketches.has_room(lane.width * size_bytes, time.monotonic() - _IN_USE_S):
                    return
                self._first_look_s = time.monotonic()
                await self._decoded(each, place, lane, "sketch", is_needed)

        if lacking := [each for each in piece.slices if each.blob not in self._sketches]:
            jobs = zip(lacking, await self._find(lacking), strict=True)
            await all_of(work() for _ in range(lane.width))

    def _lane_of(self, piece: Piece) -> _Lane:
        return self._lane(1 << (piece.side - 1).bit_length())

    def _take(self, kept: list[tuple[Any, int]], box: Box, out: NDArray[Any]) -> Awaitable[list[bool]]:
        take, wide = (Sketch.take, box.bins[1] // SKETCH_BIN) if Sketch.serves(box) else (Plane.take, box.bins[1])
        pixels = len(kept) * box.shape[1] * box.shape[2] * wide**2
        return self.threads.run_briefly(functools.partial(take, kept, box, out), pixels / _PIXELS_PER_S)

    async def _cut_anew(self, box: Box, lacking: list[tuple[Held, int]], out: NDArray[Any], lane: _Lane) -> None:
        """Each piece has only a few slices in the lane's queue, so a small one does not wait behind a large one.

        A *first look* through many slices keeps only their sketches, and leaves their planes to decoding ahead.
        """
        jobs = zip(lacking, await self._find([each for each, _ in lacking]), strict=True)
        is_coarse, is_deep, failures = Sketch.serves(box), len(box.rows) > _DEEP_ROWS, dict[int, str]()

        async def cut(each: Held, place: Place) -> NDArray[Any] | None:
            kept = (self._sketches if is_coarse else self._planes).get(each.blob, now_s := time.monotonic())
            if kept and all(await self._take([(kept, 0)], box, window := room_for(box, 1))):
                return window
            if is_first := is_coarse or (is_deep and not self._sketches.get(each.blob, now_s)):
                self._first_look_s = now_s
            need: _Need = "sketch" if is_coarse else "image" if is_first else "plane"
            kept = None
            while not kept:  # The decoding that it shares may make only a sketch.
                if isinstance(decoded := await self._decoded(each, place, lane, need), Problem):
                    failures[each.row] = decoded.detail
                    return None
                kept = decoded[1] if is_coarse else decoded[0]
            if not all(await self._take([(kept, 0)], box, window := room_for(box, 1))):
                raise unavailable("This store has no memory to spare for viewers.")
            return window

        async def work() -> None:
            for (each, at), place in jobs:
                if (window := await cut(each, place)) is not None:
                    out[at] = window[0] if box.bins == (1, 1) else out[at] + window[0]

        await all_of(work() for _ in range(min(len(lacking), lane.width)))
        if failures:
            raise Problem(503, "unavailable", failures[min(failures)], {"rows": list(failures)})

    async def _decode_ahead(self, piece: Piece) -> None:
        async def work(jobs: Iterator[tuple[Held, Place]]) -> None:
            for each, place in jobs:
                async with self._few_ahead:
                    while not self._planes.get(each.blob, now_s := time.monotonic()):
                        if not self._planes.has_room(4 * piece.side**2, now_s - _IN_USE_S):
                            return
                        if now_s < self._first_look_s + _QUIET_S:
                            await asyncio.sleep(_QUIET_S)
                            continue
                        is_own = each.blob not in self._decoding
                        await self._decoded(each, place, self._lane_of(piece), "plane", is_needed=False)
                        if is_own:
                            break

        with contextlib.suppress(Problem):
            if piece.sketches_first:
                await self._sketch(piece, is_needed=False)
            jobs = zip(piece.slices, await self._find(piece.slices), strict=True)
            await all_of(work(jobs) for _ in range(self._threads_ahead))

    async def _decoded(
        self, held: Held, place: Place, lane: _Lane, need: _Need, is_needed: bool = True
    ) -> _Decoded | Problem:
        """All who ask share one decoding, which meets the first one's need, and outlasts those who leave.

        It returns a problem with this slice, and raises one with its source.
        """
        if held.blob not in self._decoding:
            self._decoding[held.blob] = asyncio.create_task(self._decode_and_keep(held, place, lane, need))
        lane.needed += is_needed
        try:
            if isinstance(decoded := await asyncio.shield(self._decoding[held.blob]), SilentError):
                raise unavailable(f"Slice {held.row} cannot be read. {decoded}")
            return decoded
        finally:
            lane.needed -= is_needed
            if lane.needed < lane.width:
                self._progress.ring()

    async def _decode_and_keep(self, held: Held, place: Place, lane: _Lane, need: _Need) -> _Decoded | Problem:
        async def decode(source: Source, read: Callable[[], Awaitable[Bytes]]) -> _Decoded:
            async with source.blob(read) as blob:
                return await asyncio.wrap_future(lane.decoders.submit(_decode, held.blob, blob, need))

        async def decode_nearest() -> _Decoded:
            if place[2]:
                with contextlib.suppress(OSError, DamagedError):
                    return await decode(lane.disk, lambda: read_place(lane.readers, *place))
            return await decode(lane.stores if held.holders else lane.archive, lambda: self._fetch(held))

        try:
            plane, sketch = await decode_nearest()
        except SilentError as error:
            return SilentError(error.detail)  # Without the traceback.
        except (Problem, DamagedError, OSError, MemoryError) as error:
            return unavailable(f"Slice {held.row} cannot be read. {error}")
        finally:
            del self._decoding[held.blob]
        self._sketches.keep(held.blob, sketch, time.monotonic())
        if plane and need == "plane":
            self._planes.keep(held.blob, plane, time.monotonic())
            asyncio.get_running_loop().call_later(0.02, plane.loosen)  # Those who waited for it have it first.
        return plane, sketch


def _decode(name: str, blob: Bytes, need: _Need) -> _Decoded:
    if need == "sketch" and (sums := block_sums(name, blob)) is not None:
        return None, Sketch(sums)
    image, lasts = unpack_slice(name, blob), need == "plane"
    if not name.endswith(digest_of(npy_header(image.shape), image.data)):
        raise DamagedError(f"{name} does not have the digest in its name")
    return Plane(image, describe_slice(name, blob)[1] if lasts else 0, lasts), Sketch.of(image)
