"""Putting a box together from the pieces of the stores that hold its rows."""

import asyncio
import contextlib
import functools
import math
import time
from collections import OrderedDict, defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from msgspec.structs import replace
from numcodecs import blosc
from numpy.typing import NDArray

from slicefarm.blobs.format import Bytes
from slicefarm.blobs.pictures import tally_of, to_levels
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.looking import (
    CHUNK_SIDE,
    LEASE_S,
    TALLY,
    Box,
    Held,
    Locate,
    Located,
    Look,
    dtype_of,
    home_of,
    in_turn,
)
from slicefarm.model.ngff import BLOSC
from slicefarm.net.tasks import all_of
from slicefarm.store.viewing.pieces import Cutter, Piece, planes_of, room_for
from slicefarm.store.viewing.planes import Sketch
from slicefarm.store.viewing.sources import SLOW_FAILURE_S

_MOST_VOLUMES = 256
_ASK_GAP_S = 0.05
"""However many viewers wait for a volume, the leader is asked about it no more often."""
_LEADER_S = 4.0
_SMALL_VOXELS = 2 * CHUNK_SIDE**3
_LARGE_AT_ONCE = 8
"""Of those from the stores, and again of those that need the archive."""
_SHUNNED_S = 30.0
_FINISHED_PER_S = 3e8
"""About so many voxels are packed, or made grey."""
_Ask = Callable[[str, Piece], Coroutine[Any, Any, Bytes]]


@dataclass
class _Volume:
    scan: str
    scan_id: str
    slices: dict[int, Held] = field(default_factory=dict)
    """The published ones, by row."""
    told: Located = Located("", 0, [], [], set(), "", 0)  # noqa: RUF009
    asked_at: float = -math.inf
    """When the leader was asked for what it last `told`."""
    asking: asyncio.Task[Problem | None] | None = None
    doubts_holders: bool = False
    ahead: dict[tuple[bool, bool], asyncio.Task[None]] = field(default_factory=dict)
    """By whether it was begun for Zarr, and for a coarse level."""
    shunned_until: dict[str, float] = field(default_factory=dict)
    """Stores that have kept it waiting in vain are asked last."""
    _choices: dict[tuple[int, tuple[str, ...]], list[str]] = field(default_factory=dict)

    def hear(self, told: Located, asked_at: float) -> None:
        if told.slices or not told.known:
            self.slices = (self.slices if told.known else {}) | {each.row: each for each in told.slices}
        self.told, self.asked_at, self._choices = told, asked_at, {}

    def shun(self, store: str) -> None:
        self.shunned_until[store], self._choices = time.monotonic() + _SHUNNED_S, {}

    def shares(self, rows: Iterable[int], failed: Mapping[str, str] = {}) -> dict[str, list[Held]]:
        """Every store deals the rows out alike, so each is decoded in one place. `failed` has each store's reason."""
        shares: dict[str, list[Held]] = {}
        for each in map(self.slices.__getitem__, rows):
            if not (store := next((name for name in self._in_order(each) if name not in failed), None)):
                why = "".join(f" {name}: {detail}" for name, detail in failed.items())
                raise unavailable(f"No store that holds slice {each.row} of {self.scan!r} can give it just now.{why}")
            shares.setdefault(store, []).append(each)
        return shares

    def _in_order(self, held: Held) -> list[str]:
        if (key := (held.row // CHUNK_SIDE, held.holders)) not in self._choices:
            names = in_turn(self.scan, held.holders, held.row, self.told.stores)
            up = [name for name in names if name not in self.told.down]
            up.sort(key=lambda name: self.shunned_until.get(name, -math.inf) > self.asked_at)
            self._choices[key] = up if held.holders else up[:2]
        return self._choices[key]


class _Sums:
    """A box that is being filled. It is part of no cycle of references, so its voxels are freed once they are sent."""

    def __init__(self, volume: _Volume, box: Box, ask: _Ask) -> None:
        self._volume, self._box, self._ask = volume, box, ask
        self.out = room_for(box, box.shape[0])

    async def add(self, store: str, slices: list[Held], failed: dict[str, str]) -> None:
        box = self._box
        try:
            answer = await self._ask(store, Piece(box, slices, self._volume.told.side))
        except Problem as problem:
            if problem.status != 503:
                raise
            # One damaged copy does not count against the store's others, whose twins may be damaged too.
            rows = {each.row for each in slices}
            bad = rows.intersection(problem.extra.get("rows", rows)) or rows
            self._volume.doubts_holders = True
            await all_of([self.deal(bad, failed | {store: problem.detail}), self.deal(rows - bad, failed)])
            return
        piece = np.frombuffer(answer, self.out.dtype).reshape(-1, *box.shape[1:])
        if len(slices) == len(box.rows):
            self.out = piece
        elif box.bins[0] == 1:
            self.out[list(planes_of(box, slices))] = piece
        else:
            self.out[list(planes_of(box, slices))] += piece

    async def deal(self, rows: Iterable[int], failed: dict[str, str]) -> None:
        await all_of(self.add(*share, failed) for share in self._volume.shares(sorted(rows), failed).items())


class Gatherer:
    def __init__(
        self,
        name: str,
        cutter: Cutter,
        locate: Callable[[Locate], Awaitable[Located]],
        ask: _Ask,
    ) -> None:
        """`name` and `cutter` are this store's."""
        self._name, self._cutter, self._locate, self._ask = name, cutter, locate, ask
        self._volumes: OrderedDict[tuple[str, str], _Volume] = OrderedDict()
        self._large = defaultdict[bool, asyncio.Semaphore](lambda: asyncio.Semaphore(_LARGE_AT_ONCE))

    async def gather(self, look: Look, band: Box) -> Bytes:
        """The bytes of one band of the box, if the whole box is final and in reach."""
        key = look.scan, look.scan_id
        self._volumes[key] = volume = self._volumes.pop(key, None) or _Volume(*key)
        if len(self._volumes) > _MOST_VOLUMES:
            self._volumes.popitem(last=False)
        await self._require_final(volume, look.box.rows)
        if band.start == look.box.start and band != look.box:
            volume.shares(look.box.rows)
        if volume.told.state == "complete" and (kind := (bool(look.chunk), Sketch.serves(band))) not in volume.ahead:
            volume.ahead[kind] = asyncio.create_task(self._decode_ahead(volume, *kind))
        async with self._place_for(volume, band):
            finish = functools.partial(_finished, look, await self._sums(volume, band))
            answer = await self._cutter.threads.run_briefly(finish, band.voxels / _FINISHED_PER_S)
        await self._hear_since(volume, time.monotonic() - LEASE_S)
        return answer

    def _place_for(self, volume: _Volume, band: Box) -> contextlib.AbstractAsyncContextManager[None]:
        if band.voxels <= _SMALL_VOXELS:
            return contextlib.nullcontext()
        return self._large[all(volume.slices[row].holders for row in band.rows)]

    async def _ask_while_up(self, volume: _Volume, store: str, piece: Piece) -> Bytes:
        """A store whose disk hangs still says that it is at work. So the leader's word ends the wait."""
        if store == self._name and all(map(self._cutter.has_plane, piece.slices)):
            return await self._ask(store, piece)
        asking, began_at = asyncio.create_task(self._ask(store, piece)), time.monotonic()
        try:
            while not (await asyncio.wait([asking], timeout=LEASE_S))[0]:
                if store in volume.told.down:
                    raise unavailable("It is down.")
                self._asking(volume)
            if asking.exception() and time.monotonic() - began_at > SLOW_FAILURE_S:
                volume.shun(store)
            return asking.result()
        finally:
            if not (asking.cancel() or asking.cancelled()):
                asking.exception()  # Or the loop would log it, if the viewer has just left.

    async def _require_final(self, volume: _Volume, rows: range) -> None:
        if (came_at := time.monotonic()) - volume.asked_at > LEASE_S / 2:
            self._asking(volume)
        await self._hear_since(volume, came_at - LEASE_S)
        if not all(map(volume.slices.__contains__, rows)):
            await self._hear_since(volume, came_at)
            if (row := next((row for row in rows if row not in volume.slices), None)) is not None:
                raise Problem(409, "not_final", f"Slice {row} is not final: the scan is {volume.told.state}.")

    async def _sums(self, volume: _Volume, box: Box) -> NDArray[Any]:
        sums, slices = _Sums(volume, box, functools.partial(self._ask_while_up, volume)), volume.slices
        own = [] if Sketch.serves(box) else list(filter(self._cutter.has_plane, map(slices.__getitem__, box.rows)))
        try:
            if len(own) == len(box.rows):
                await sums.add(self._name, own, {})
            else:
                others = set(box.rows).difference(each.row for each in own)
                await all_of([sums.deal(others, {}), *([sums.add(self._name, own, {})] if own else [])])
        except Problem:  # Repair or archiving may have moved the copies.
            volume.doubts_holders = True
            await self._hear_since(volume, time.monotonic())
            await self._require_final(volume, box.rows)
            if all(volume.slices[row] == slices.get(row) for row in box.rows):
                raise
            return await self._sums(volume, box)
        return sums.out

    async def _decode_ahead(self, volume: _Volume, is_zarr: bool, is_coarse: bool) -> None:
        """Whoever has looked at some of a volume will probably look at more.

        A Zarr viewer asks for thousands of chunks. They are cheapest where all their rows are, so each layer's home
        adopts the slices that it lacks.
        """
        told, slices = volume.told, [volume.slices[row] for row in sorted(volume.slices)]
        with contextlib.suppress(Problem):
            shares = volume.shares(each.row for each in slices).items()
            await all_of(
                self._ask(store, Piece(None, some, told.side, is_zarr and is_coarse)) for store, some in shares
            )
        up = set(told.stores if is_zarr else ()) - volume.told.down
        near = (replace(each, holders=(*some,)) for each in slices if (some := up.intersection(each.holders)))
        if adopted := [each for each in near if told.stores[home_of(volume.scan, each.row, told.stores)] == self._name]:
            await self._cutter.adopt(Piece(None, adopted, told.side))

    async def _hear_since(self, volume: _Volume, since: float) -> None:
        while volume.asked_at < since:
            if problem := await asyncio.shield(self._asking(volume)):
                raise Problem(problem.status, problem.code, problem.detail)

    def _asking(self, volume: _Volume) -> asyncio.Task[Problem | None]:
        async def ask() -> Problem | None:
            await asyncio.sleep(volume.asked_at + _ASK_GAP_S - time.monotonic())
            asked_at = time.monotonic()
            if is_afresh := volume.doubts_holders or asked_at - volume.asked_at > _LEADER_S:  # Repair moves copies.
                volume.doubts_holders = False
                volume.ahead = {kind: task for kind, task in volume.ahead.items() if not task.done()}
            asked = Locate(volume.scan, volume.scan_id, volume.told.term, 0 if is_afresh else len(volume.slices))
            try:
                async with asyncio.timeout(_LEADER_S):
                    volume.hear(await self._locate(asked), asked_at)
            except TimeoutError:
                return unavailable("No coordinator says where the slices are just now.")
            except Problem as problem:
                return problem
            return None

        if not volume.asking or volume.asking.done():
            volume.asking = asyncio.create_task(ask())
        return volume.asking


def _finished(look: Look, sums: NDArray[Any]) -> Bytes:
    deep, wide = look.box.bins
    voxels = sums if deep == wide == 1 else (sums / (deep * wide * wide)).astype(np.float32)
    if grey := look.grey:
        levels = to_levels(voxels, span := (grey.low, grey.high), np.dtype(dtype_of(grey)))
        if grey.tallied:
            return levels.tobytes() + TALLY.pack(*tally_of(voxels, span))
        voxels = levels
    if not look.chunk:
        return voxels.data.cast("B")
    if voxels.shape != look.chunk:  # A chunk at the edge is sent whole.
        voxels = np.pad(voxels, [(0, whole - size) for whole, size in zip(look.chunk, voxels.shape, strict=True)])
    packed: bytes = blosc.compress(voxels, *BLOSC)
    return packed
