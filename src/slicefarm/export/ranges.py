"""One grey range for several exports, or one that leaves out the rarest values."""

import contextlib
import math
import threading

import numpy as np

from slicefarm.blobs.strips import Image
from slicefarm.client import AsyncClient
from slicefarm.export.feed import Feed
from slicefarm.export.metadata import GreyRange, Request
from slicefarm.model.errors import invalid
from slicefarm.model.recipe import Recipe
from slicefarm.model.scan import volume_name
from slicefarm.net.tasks import all_of, together

EVERY_VALUE = 0.0, 100.0
_MOST_VOXELS, _LEAST_SLICES = 1 << 28, 64
"""Percentiles of a larger volume are those of evenly spread slices."""
_DROPPED_BITS = 12
"""Values are counted by the rest of their float32, so a percentile is off by at most a 2,048th of itself."""
_SIGN = 1 << 31 - _DROPPED_BITS


class Values:
    """What the voxels of some exports hold."""

    def __init__(self, percentiles: tuple[float, float] = EVERY_VALUE) -> None:
        if not 0 <= percentiles[0] < percentiles[1] <= 100:
            raise invalid(
                "The percentiles are {:g} and {:g}. Give two from 0 to 100, the lower first.".format(*percentiles)
            )
        self._percentiles, self._lock = percentiles, threading.Lock()
        self._low, self._high, self._counts = math.inf, -math.inf, np.zeros(2 * _SIGN)

    async def add(self, client: AsyncClient, request: Request, recipe: Recipe) -> None:
        """Reads what that export would write, as it turns final. If it fails, nothing is added."""
        side = recipe.settings.slice_columns
        depth, *shape = request.region.shape if request.region else (recipe.settings.slices, side, side)
        volumes = range(*request.volumes or (0, 1))
        count = wanted = depth * len(volumes)
        if self._percentiles[0] > 0 and self._percentiles[1] < 100:
            wanted = min(count, max(_LEAST_SLICES, _MOST_VOXELS // math.prod(shape)))
        own, rows = Values(self._percentiles), dict[int, list[int]]()
        for place in range(wanted):
            time, row = divmod((2 * place + 1) * count // (2 * wanted), depth)
            rows.setdefault(volumes[time], []).append(row)
        for volume, some in rows.items():
            scan = volume_name(request.scan, volume) if request.volumes else request.scan
            with contextlib.closing(Feed(client, scan, recipe, 1, request.region, request.stack)) as feed:
                async with together() as group:
                    following = group.create_task(feed.follow())
                    await group.create_task(all_of(feed.take(range(row, row + 1), own._count) for row in some))
                    following.cancel()
        self._low, self._high = min(self._low, own._low), max(self._high, own._high)
        self._counts += own._counts * (count / wanted)

    def _count(self, plane: Image) -> None:
        low, high = float(plane.min()), float(plane.max())
        is_counted = self._percentiles != EVERY_VALUE
        counts = np.bincount(plane.view(np.uint32).ravel() >> _DROPPED_BITS) if is_counted else np.zeros(0)
        with self._lock:
            self._low, self._high = min(self._low, low), max(self._high, high)
            self._counts[: len(counts)] += counts

    def grey_range(self) -> GreyRange:
        low, high = map(self._at, self._percentiles)
        return low, high if high > low else low + max(abs(low), 1.0)

    def _at(self, percentile: float) -> float:
        if percentile in EVERY_VALUE:
            return self._high if percentile else self._low
        ascending = np.r_[2 * _SIGN - 1 : _SIGN - 1 : -1, 0:_SIGN]  # A negative float falls as its bits rise.
        below = self._counts[ascending].cumsum()
        bits = ascending[np.searchsorted(below, below[-1] * percentile / 100)] << _DROPPED_BITS
        return min(max(float(np.uint32(bits).view(np.float32)), self._low), self._high)
