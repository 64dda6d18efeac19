"""The real scheduler, except that workers in the tier first get a fixed share of each scan. They are plain workers."""

from collections import Counter

from experiments.early.setting import TIER_PREFIX, setting
from slicefarm.coordinator.core.leases.loads import Load
from slicefarm.coordinator.core.leases.scheduling import _ScanRound


class TierFirst(_ScanRound):
    def _quotas(self, ahead_s: dict[Load, float], units: int, unit: int) -> Counter[Load]:
        near = [load for load in self._takers if load.worker.report.name.startswith(TIER_PREFIX)]
        first, is_fresh = Counter[Load](), not self._leases and len(self._scan.unpublished) == self._scan.settings.rows
        for turn in range(round(setting().tier_share * units) if near and is_fresh else 0):
            load = near[turn % len(near)]
            first[load] += self._has_room(load, first[load] + 1, unit * self._row_bytes)
        rows = Counter({load: quota * unit for load, quota in first.items()})
        self._own_rows.update(rows)
        rest = super()._quotas(ahead_s, units - first.total(), unit)
        self._own_rows.subtract(rows)
        return first + rest
