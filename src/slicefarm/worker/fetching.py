"""The first stage: gathering some rows of some frames from whichever stores hold them."""

import asyncio
import logging
import random
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.bands import unpack_bands
from slicefarm.blobs.client import Stores
from slicefarm.blobs.format import DamagedError, check_block
from slicefarm.blobs.protocol import Band, BandRequest
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.messages import Usage
from slicefarm.model.records import Record, blob_name
from slicefarm.model.scan import BLOCK_ROWS, ScanSettings, blocks_of
from slicefarm.net.complaints import Complaints
from slicefarm.net.hedging import Hedger
from slicefarm.worker.conveyor import KnownScan

log = logging.getLogger(__name__)

Pixels = NDArray[np.generic]
"""A job's rows of one frame: (row, column)."""

_OTHER_HOLDERS = ""
"""Stands in a hedge for the second holders of a request's frames, which may be several stores."""


class Fetcher:
    def __init__(self, stores: Stores, usage: Usage) -> None:
        self._stores, self._usage = stores, usage
        self._hedger = Hedger(is_down=stores.is_down)
        self._tier = stores.in_zone("tier")
        random.shuffle(self._tier)  # Or every worker would begin with the same store.
        self._complaints = Complaints(log)

    async def fetch(self, scan: KnownScan, rows: range, positions: Sequence[int]) -> dict[int, Pixels]:
        """These detector rows of the frames that could be had, by position."""
        bands: dict[int, Band] = {}
        groups = self._by_store(scan, positions, avoiding=None)
        await asyncio.gather(*(self._fetch_group(scan, rows, *group, bands) for group in groups.items()))
        pixels = await asyncio.to_thread(_unpack, bands.values(), rows, scan.settings)
        return dict(zip(bands, pixels, strict=True))

    async def _fetch_group(
        self, scan: KnownScan, rows: range, store: str, positions: list[int], bands: dict[int, Band]
    ) -> None:
        async def attempt(source: str) -> None:
            missing = [position for position in positions if position not in bands]
            groups = {store: missing} if source == store else self._by_store(scan, missing, avoiding=store)
            await asyncio.gather(*(self._read(scan, rows, *group, bands) for group in groups.items()))
            if lacking := [scan.slots[position] for position in positions if position not in bands]:
                raise unavailable(f"No store gave {lacking[0]} of scan {scan.frames_id}.")

        with self._complaints.noting("Some frames did not come, and will be asked for again"):
            await self._hedger.ask([store, _OTHER_HOLDERS], attempt, _size_bytes(scan, rows, positions))

    async def _read(
        self, scan: KnownScan, rows: range, store: str, positions: list[int], bands: dict[int, Band]
    ) -> None:
        blocks = blocks_of(rows)
        names = [blob_name(scan.slots[position], scan.frames[position].digest) for position in positions]
        request = BandRequest(scan.frames_id, names, blocks.start, len(blocks))
        try:
            answer = await self._stores.read_bands(store, request, _size_bytes(scan, rows, positions))
        except Problem as problem:
            self._complaints.add(f"Cannot fetch from {store}", problem)
            return
        for position, name, band in zip(positions, names, answer, strict=True):
            if band and len(band) == len(blocks):
                self._usage.fetched_bytes += sum(map(len, band))
                with self._complaints.noting(f"Frames from {store} are damaged on the way", DamagedError):
                    for place, block in zip(blocks, band, strict=True):
                        check_block(name, place, block)
                    bands[position] = band

    def _holders(self, frame: Record) -> list[str]:
        """Any store of the tier can read an archived frame. A record may name one that has left the configuration."""
        return [store for store in frame.holders if store in self._stores.nodes] if frame.holders else self._tier

    def _by_store(self, scan: KnownScan, positions: Iterable[int], avoiding: str | None) -> dict[str, list[int]]:
        """Picks a holder for each frame, preferring those that hold many, to keep the requests few."""
        holders = {p: [store for store in self._holders(scan.frames[p]) if store != avoiding] for p in positions}
        held = Counter(store for stores in holders.values() for store in stores)
        suspects = {store for store in held if self._hedger.suspects(store)}
        groups: defaultdict[str, list[int]] = defaultdict(list)
        for position, stores in holders.items():
            if stores:
                groups[min(stores, key=lambda s: (s in suspects, len(groups.get(s, ())) // 8, -held[s]))].append(
                    position
                )
        return groups


def _unpack(bands: Collection[Band], rows: range, settings: ScanSettings) -> Pixels:
    """A re-run's rows need not begin or end with a block."""
    skipped = rows.start % BLOCK_ROWS
    whole_blocks = unpack_bands(bands, len(blocks_of(rows)) * BLOCK_ROWS, settings)
    return np.ascontiguousarray(whole_blocks[:, skipped : skipped + len(rows)])


def _size_bytes(scan: KnownScan, rows: range, positions: list[int]) -> int:
    return len(positions) * len(rows) * scan.settings.row_bytes
