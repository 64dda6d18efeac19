"""What one volume asks of any worker. The leader needs that for every lease at every tick, so it is worked out once."""

import functools
import math

from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import FRAME_PACKING, ScanSettings
from slicefarm.model.speed import Speed


class Work:
    def __init__(self, settings: ScanSettings, sweep: Sweep | None) -> None:
        self.settings, self.slice_bytes = settings, settings.packed_slice_bytes
        by_samples, by_updates = Speed(1).on(sweep), Speed(math.inf, 1).on(sweep)
        self._finishing_samples = by_samples.finishing_s(settings)
        self._of_an_angle = functools.cache(
            lambda rows: (by_samples.adding_s(settings, rows, 1), by_updates.adding_s(settings, rows, 1))
        )
        self.band_bytes = functools.cache(lambda rows: settings.band_rows(rows) * settings.row_bytes * FRAME_PACKING)
        """Packed, for a task of so many rows."""

    def adding_s(self, speed: Speed, rows: int, angles: float) -> float:
        samples, updates = self._of_an_angle(rows)
        return angles * max(samples / speed.samples_per_s, updates / speed.updates_per_s)

    def finishing_s(self, speed: Speed) -> float:
        return self._finishing_samples / speed.samples_per_s
