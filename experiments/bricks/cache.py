"""A cache of bricks, which are the packed Zarr chunks of level 0.

Each layer of chunks has a home. That store fetches the layer's slices from their holders, and cuts it into bricks.
Binned boxes are still cut from planes and sketches. No store may fail.
"""

import asyncio
import itertools
import time
from typing import Any
from unittest.mock import patch

import numpy as np
from numcodecs import blosc

from slicefarm.blobs.protocol import Link
from slicefarm.blobs.slices import unpack_slice
from slicefarm.model.credentials import LinkKey
from slicefarm.model.looking import CHUNK_SIDE as N
from slicefarm.model.looking import Box, Held, Look, home_of
from slicefarm.model.ngff import BLOSC
from slicefarm.net.keys import keys_of
from slicefarm.net.pool import Pool
from slicefarm.net.tasks import all_of
from slicefarm.net.tls import authorities
from slicefarm.store.viewing import process
from slicefarm.store.viewing.gathering import Gatherer
from slicefarm.store.viewing.pieces import Cutter, Piece
from slicefarm.store.viewing.planes import Cache

_store: dict[str, Any] = {}
"""This process's `config`, `node` and `cutter`."""


class BrickCutter(Cutter):
    """A piece that is not binned lies in one layer, and lists all of that layer's slices."""

    def __init__(self, threads: int, cache_bytes: float, *others: Any) -> None:
        super().__init__(threads, cache_bytes, *others)
        self.bricks, self._making = Cache[Any](cache_bytes), dict[str, asyncio.Task[None]]()
        self._pool, self._few = Pool(lambda _: "", authorities(_store["config"])), asyncio.Semaphore(2)
        self._spare: list[Any] = []
        _store["cutter"] = self

    def brick(self, first: Held, y: int, x: int) -> Any:
        return self.bricks.get(f"{first.blob} {y} {x}", time.monotonic())

    async def adopt(self, piece: Piece) -> None:
        pass

    async def cut(self, piece: Piece) -> Any:
        if not (box := piece.box):
            await self._sketch(piece, is_needed=False) if piece.sketches_first else None
            return np.empty(0)
        if box.bins != (1, 1):
            return await super().cut(piece)
        (z, y, x), (depth, height, width), first = box.start, box.shape, piece.slices[0]
        corners = list(itertools.product(range(y // N * N, y + height, N), range(x // N * N, x + width, N)))
        while not all(bricks := [self.brick(first, *corner) for corner in corners]):
            if first.blob not in self._making or self._making[first.blob].done():
                self._making[first.blob] = asyncio.create_task(self._make(piece))
            await asyncio.shield(self._making[first.blob])

        def assemble() -> Any:
            out = np.empty(box.shape, np.float32)
            for (top, left), brick in zip(corners, bricks, strict=True):
                voxels = np.frombuffer(blosc.decompress(brick), np.float32).reshape(N, N, N)[z % N :][:depth]
                part = voxels[:, max(0, y - top) : y + height - top, max(0, x - left) : x + width - left]
                out[:, max(0, top - y) :, max(0, left - x) :][:, : part.shape[1], : part.shape[2]] = part
            return out

        return await self.threads.run(assemble)

    async def _make(self, piece: Piece) -> None:
        config, node, side = _store["config"], _store["node"], piece.side
        key = LinkKey(keys_of(config, node).link_key)

        async def decode(held: Held) -> None:
            holder = node.name if node.name in held.holders else held.holders[held.row % 2]
            path = Link(held.folder, held.blob, [holder], {}, packed_with=[]).path(key)
            async with self._lane_of(piece).stores._places:
                blob = await self._pool.request("GET", config.url(config.membership[holder], node.zone), path)
                image = layer[held.row % N, :side, :side]
                await self.threads.run(lambda: np.copyto(image, unpack_slice(held.blob, blob)))

        async def pack(y: int) -> None:
            def line() -> dict[int, bytes]:
                return {x: blosc.compress(layer[:, y : y + N, x : x + N].copy(), *BLOSC) for x in range(0, side, N)}

            for x, brick in (await self.threads.run(line)).items():
                self.bricks.keep(f"{piece.slices[0].blob} {y} {x}", memoryview(brick), time.monotonic())

        async with self._few:
            self._spare = [each for each in self._spare if len(each[0]) == side + N]
            layer = self._spare.pop() if self._spare else np.zeros((N, side + N, side + N), np.float32)
            await all_of(map(decode, piece.slices))
            await all_of(map(pack, range(0, side, N)))
            self._spare.append(layer)


class BrickGatherer(Gatherer):
    async def gather(self, look: Look, band: Box) -> Any:
        if look.chunk == (N, N, N) and band.bins == (1, 1) and (volume := self._volumes.get((look.scan, look.scan_id))):
            await self._require_final(volume, band.rows)
            if not look.grey and (brick := _store["cutter"].brick(volume.slices[band.start[0]], *band.start[1:])):
                return brick
        return await super().gather(look, band)

    async def _sums(self, volume: Any, box: Box) -> Any:
        async def part(first: int) -> Any:
            start, stop = max(first, box.rows.start), min(first + N, box.rows.stop)
            own = Box((start, *box.start[1:]), (stop - start, *box.shape[1:]))
            slices = [volume.slices[row] for row in range(first, first + N) if row in volume.slices]
            answer = await self._ask(
                (tier := volume.told.stores)[home_of(volume.scan, first, tier)], Piece(own, slices, volume.told.side)
            )
            return np.frombuffer(answer, np.float32).reshape(own.shape)

        if box.bins != (1, 1):
            return await super()._sums(volume, box)
        return np.concatenate(await all_of(map(part, range(box.rows.start // N * N, box.rows.stop, N))))


def install() -> None:
    serve = process._serve

    def noting(config: Any, node: Any, *others: Any) -> Any:
        _store.update(config=config, node=node)
        return serve(config, node, *others)

    patch.multiple(process, _serve=noting, Cutter=BrickCutter, Gatherer=BrickGatherer).start()
