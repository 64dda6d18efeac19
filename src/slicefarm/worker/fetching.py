"""The first stage: gathering some rows of some frames from the cache or whichever stores hold them."""

import asyncio
import itertools
import logging
import math
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial

from slicefarm.blobs.bands import Band, is_sound, row_shape
from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import BandRequest
from slicefarm.model.bands import Bands
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.messages.workers import Usage
from slicefarm.net.complaints import Complaints
from slicefarm.net.hedging import Hedger
from slicefarm.net.pool import SILENCE_S
from slicefarm.worker.band_cache import BandCache
from slicefarm.worker.known_scan import KnownScan

log = logging.getLogger(__name__)

Pixels = Band
"""A job's rows of one frame. They stay packed until they are used."""
_Rows = range | Callable[[int], range]
"""Those of all frames, or of the one at each position."""

_LEAST_FROM_THE_ARCHIVE = 8
_WORTH_A_REQUEST = 1 / 4
"""If this share of a band is kept, the rows above it and those below it are asked for apart."""
_OTHER_HOLDERS = ""
"""Stands in a hedge for the second holders of a request's frames, which may be several stores."""
_ENDING_S = 1.0
"""A scan's last frames have a budget of hedges to themselves."""


class Fetcher:
    def __init__(self, stores: Stores, usage: Usage, cache: BandCache | None = None) -> None:
        self._stores, self._usage, self._cache = stores, usage, cache or BandCache()
        hedger = Hedger(stores.paths)
        self._hedgers, self._suspects = (hedger, hedger.with_own_budget()), hedger.suspects
        self._under_way = Counter[str]()
        """By store, the bands that it has yet to send."""
        self._complaints = Complaints(log)

    def kept_bands(self, scan: KnownScan, bands: Bands, positions: Sequence[int]) -> dict[int, Pixels]:
        """A frame that is not needed has an empty one."""
        runs = itertools.groupby(positions, partial(bands.at, scan.settings))
        return {at: band for rows, some in runs for at, band in self._cache.get(scan, rows, some).items()}

    async def fetch_bands(
        self, scan: KnownScan, bands: Bands, positions: Sequence[int], ended: Callable[[list[int]], object] = len
    ) -> dict[int, Pixels]:
        """Like `fetch`. Bands that move are not kept, since no other helix could use them."""
        if bands.starts is None:
            return await self.fetch(scan, bands.rows, positions, ended)
        ended(list(found := self.kept_bands(scan, bands, positions)))
        lacking, first = [at for at in positions if at not in found], scan.settings.position("projections", 0)
        for position in (at for at in lacking if at < first):  # Each may be a whole frame.
            found |= await self.fetch(scan, bands.rows, [position], ended)
        moving = [at for at in lacking if at >= first]
        await self._fetch_groups(scan, partial(bands.at, scan.settings), moving, found, ended)
        return found

    async def fetch(
        self, scan: KnownScan, rows: range, positions: Sequence[int], ended: Callable[[list[int]], object] = len
    ) -> dict[int, Pixels]:
        """These detector rows of the frames that could be had, by position. `ended` hears of each store's share."""
        ended(list(bands := self._cache.get(scan, rows, positions)))
        if not (positions := [position for position in positions if position not in bands]):
            return bands
        if _WORTH_A_REQUEST * len(rows) <= len(kept := self._cache.longest_run(scan, rows, positions)) < len(rows):
            runs = filter(None, (range(rows.start, kept.start), kept, range(kept.stop, rows.stop)))
            parts = await asyncio.gather(*(self.fetch(scan, run, positions) for run in runs))
            whole = (position for position in positions if all(position in part for part in parts))
            return bands | {position: b"".join(part[position] for part in parts) for position in whole}
        await self._fetch_groups(scan, rows, positions, bands, ended)
        return bands

    async def _fetch_groups(
        self, scan: KnownScan, rows: _Rows, positions: list[int], bands: dict[int, Band], ended: Callable[..., object]
    ) -> None:
        async def fetch_group(store: str, some: list[int]) -> None:
            await self._fetch_group(scan, rows, store, some, bands)
            ended(some)

        by_owner = (some for _, some in itertools.groupby(positions, scan.owner_id))  # A request names one scan.
        groups = [group for some in by_owner for group in self._by_store(scan, some, avoiding=None).items()]
        await asyncio.gather(*(fetch_group(*group) for group in groups))

    async def _fetch_group(
        self, scan: KnownScan, rows: _Rows, store: str, positions: list[int], bands: dict[int, Band]
    ) -> None:
        async def attempt(source: str) -> None:
            if not (missing := [position for position in positions if position not in bands]):
                return  # An attempt that is still running has brought them.
            groups = {store: missing} if source == store else self._by_store(scan, missing, avoiding=store)
            await asyncio.gather(*(self._read(scan, rows, *group, bands) for group in groups.items()))
            if lacking := [scan.slots[position] for position in positions if position not in bands]:
                raise unavailable(f"No store gave {lacking[0]} of scan {scan.owner_id(positions[0])}.")

        with self._complaints.noting("Some frames did not come, and will be asked for again"):
            await self._hedgers[scan.left_s < _ENDING_S].ask(
                [store, _OTHER_HOLDERS], attempt, _size_bytes(scan, rows, positions), patience_s=SILENCE_S
            )

    async def _read(
        self, scan: KnownScan, rows: _Rows, store: str, positions: list[int], bands: dict[int, Band]
    ) -> None:
        names = list(map(scan.blob_name, positions))
        each, shape = [_rows_at(rows, position) for position in positions], row_shape(scan.settings)
        top = min(own.start for own in each)
        offsets = [own.start - top for own in each] if callable(rows) else []
        request = BandRequest(scan.owner_id(positions[0]), names, shape, top, len(each[0]), offsets)
        self._under_way[store] += len(positions)
        try:
            answer = await self._stores.read_bands(store, request, _size_bytes(scan, rows, positions))
        except Problem as problem:
            self._complaints.add(f"Cannot fetch from {store}", problem)
            return
        finally:
            self._under_way[store] -= len(positions)
        self._usage.fetched_bytes += sum(map(len, answer))
        for position, name, own, band in zip(positions, names, each, answer, strict=True):
            if is_sound(name, shape, own, band):
                bands[position] = band
                if not callable(rows):
                    self._cache.put(scan, rows, request.scan_id, name, band)
            elif band:
                self._complaints.add(f"Frames from {store} are damaged on the way", name)
        self._cache.fit()

    def _by_store(self, scan: KnownScan, positions: Iterable[int], avoiding: str | None) -> dict[str, list[int]]:
        """Picks a holder for each frame, preferring the quick and, to keep requests few, those that hold many.

        Chance settles near ties, or every worker would ask the same store. Those that are asked get even shares,
        counting what they still owe, since the sums wait for the last of them.
        """
        by_holders: defaultdict[tuple[str, ...], list[int]] = defaultdict(list)
        for position in positions:
            by_holders[scan.frames[position].holders].append(position)
        groups = self._share_archived(by_holders.pop((), []), avoiding)
        usable = self._stores.members.keys() - {avoiding}  # A record may name one that has left the configuration.
        left = [(stores, some) for holders, some in by_holders.items() if (stores := usable.intersection(holders))]
        chosen, uncovered = set[str](), left
        costs = {s: self._stores.crowding(s) for stores, _ in left for s in stores}
        while uncovered:
            held = Counter[str]()
            for stores, some in uncovered:
                held.update(dict.fromkeys(stores, len(some)))
            worth = {s: n * random.uniform(1, 1.5) / costs[s] / (1 + self._under_way[s] / n) for s, n in held.items()}
            chosen.add(best := min(held, key=lambda store: (self._suspects(store), -worth[store])))
            uncovered = [(stores, some) for stores, some in uncovered if best not in stores]
        suspects = set(filter(self._suspects, chosen))

        def burden(store: str) -> tuple[bool, float]:
            return store in suspects, costs[store] * (self._under_way[store] + len(groups.get(store, ())) + 1)

        for stores, some in sorted(((stores & chosen, some) for stores, some in left), key=lambda each: len(each[0])):
            for share in [some] if len(stores) == 1 else ([position] for position in some):
                groups.setdefault(min(stores, key=burden), []).extend(share)
        return groups

    def _share_archived(self, positions: list[int], avoiding: str | None) -> dict[str, list[int]]:
        """Any store of the tier can read these frames. The archive may be slow, so several read a run each."""
        stores = [store for store in self._stores.members.in_zone("tier") if store != avoiding] if positions else []
        stores = [store for store in stores if not self._suspects(store)] or stores
        chosen = random.sample(stores, min(len(stores), math.ceil(len(positions) / _LEAST_FROM_THE_ARCHIVE)))
        edges = [len(positions) * turn // max(1, len(chosen)) for turn in range(len(chosen) + 1)]
        return {store: positions[edges[turn] : edges[turn + 1]] for turn, store in enumerate(chosen)}


def _rows_at(rows: _Rows, position: int) -> range:
    return rows(position) if callable(rows) else rows


def _size_bytes(scan: KnownScan, rows: _Rows, positions: list[int]) -> int:
    return len(positions) * len(_rows_at(rows, positions[0])) * scan.settings.row_bytes
