"""Sending most of a slice before its scan ends: an estimate from the running sum, and at the end only what it misses.

Two stores keep a row's early layers, and join them with the last one. Any estimate gives the right bytes, and whatever
goes wrong here only makes the slice go whole.
"""

import asyncio
from concurrent.futures import Executor
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from slicefarm.blobs.slices import Packed, pack_slice, unpack_slice
from slicefarm.blobs.strips import Estimate
from slicefarm.engine.rounding import Rounded
from slicefarm.model.errors import Problem
from slicefarm.model.messages.workers import Part
from slicefarm.model.scan import slot
from slicefarm.worker.computing import Computer
from slicefarm.worker.fetching import Pixels
from slicefarm.worker.job import Job
from slicefarm.worker.pairs import Pairs

_POOR_SHARE = 0.9
"""A last layer with more than this share of the whole slice's bytes is not worth its room on the stores."""


class _Sent(NamedTuple):
    layers: tuple[Packed, ...] = ()
    holders: tuple[str, ...] = ()


class Layering:
    def __init__(self, pairs: Pairs, computer: Computer, packers: Executor, limit_bytes: float) -> None:
        """It keeps each early layer packed, and cuts no more once they have `limit_bytes`."""
        self._pairs, self._computer, self._packers, self._limit_bytes = pairs, computer, packers, limit_bytes
        self._sent: WeakKeyDictionary[Job[Pixels], dict[int, _Sent]] = WeakKeyDictionary()

    async def cut(self, job: Job[Pixels], row: int) -> Part | None:
        """Sends what the row's sum has gained since its last cut. Returns None if no store keeps it."""
        rows = self._sent.setdefault(job, {})
        held = (layer for some in self._sent.values() for sent in list(some.values()) for layer in sent.layers)
        if sum(len(layer.blob) for layer in held) >= self._limit_bytes:
            return None
        if any(map(self._pairs.is_down, rows.get(row, _Sent()).holders)):
            del rows[row]
        below, holders = rows.get(row, _Sent())

        def pack() -> Packed | None:
            with self._computer.witness.busy_with(job.scan.work):
                return _pack(row, self._computer.estimate(job, row), below)

        layer = await asyncio.wrap_future(self._packers.submit(pack))
        if not layer or not (holders := holders or self._pairs.choose(job.scan.id)):
            return None
        try:
            (holders,) = await self._pairs.put(job.scan.id, [layer], holders)
        except Problem:
            holders = ()
        if not holders:
            return None
        rows[row] = _Sent((*below, layer), holders)
        return Part(job.scan.id, row, layer.digest, below[-1].digest if below else "", holders)

    def last_layer(self, job: Job[Pixels], row: int, final: Rounded) -> tuple[Packed, tuple[str, ...]] | None:
        """With the stores that have the earlier ones. With none, it is the whole slice. Any thread may call this."""
        below, holders = self._sent.get(job, {}).pop(row, _Sent())
        layer = _pack(row, final, below) if holders else None
        if not layer or len(layer.blob) <= _POOR_SHARE * len(below[0].blob):  # A whole slice is larger still.
            return (layer, holders) if layer else None
        whole = pack_slice(job.scan.slice_slot(row), *final)
        return (layer, holders) if len(layer.blob) <= _POOR_SHARE * len(whole.blob) else (whole, ())


def _pack(row: int, top: Rounded, below: tuple[Packed, ...]) -> Packed | None:
    """None if the pixels could not be rounded."""
    if not top.step:
        return None
    base = Estimate("", np.empty_like(top.image))
    for layer in below:
        base = Estimate(layer.digest, unpack_slice(layer.name, layer.blob, base.image, base.digest))
    return pack_slice(slot("layers", row), *top, base if below else None)
