"""Disks and links that work, but so slowly that scans will suffer. One slow moment is not worth a warning."""

import statistics
from collections.abc import Iterator
from dataclasses import dataclass, field

from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.health.roll import RollCall

_LASTING_S, _SHARE_OF_THE_TIME = 10.0, 0.7
"""It must have been slow for that share of about so long. Steady slowness takes 12 s to show."""
_SLOW_LEDGER_SYNC_S, _SLOW_STORE_WRITE_S = 0.05, 0.1
_SLOW_LINK_BYTES_PER_S = 10e6
_TIMES_WORSE = 4


@dataclass
class Slowness:
    _fleet: Fleet
    _stated_link_mb_s: float | None
    _seen: dict[tuple[str, str], tuple[float, str]] = field(default_factory=dict)
    """By code and subject, the share of the time, and the latest figure."""
    _best_link_bytes_per_s: float = 0

    def found(self) -> dict[str, list[str]]:
        """By the warning's code."""
        found: dict[str, list[str]] = {}
        for (code, subject), (share, figure) in sorted(self._seen.items()):
            if share > _SHARE_OF_THE_TIME:
                found.setdefault(code, []).append(f"{subject} ({figure})")
        return found

    def time_passed(self, elapsed_s: float, called: RollCall) -> None:
        weight = min(1, elapsed_s / _LASTING_S)
        self._seen = {key: (share * (1 - weight), it) for key, (share, it) in self._seen.items() if share > weight / 2}
        for code, subject, figure in (*self._slow_disks(called), *self._slow_links()):
            self._seen[code, subject] = self._seen.get((code, subject), (0, ""))[0] + weight, figure

    def _slow_disks(self, called: RollCall) -> Iterator[tuple[str, str, str]]:
        for name, sync_s in called.syncs_s.items():
            if sync_s > _SLOW_LEDGER_SYNC_S:
                yield "slow_ledger_disk", name, f"{1000 * sync_s:.0f} ms a sync"
        for store in self._fleet.tier_in_use():
            if store.report and store.report.write_s > _SLOW_STORE_WRITE_S:
                yield "slow_store", store.node.name, f"{1000 * store.report.write_s:.0f} ms for a small write"

    def _slow_links(self) -> Iterator[tuple[str, str, str]]:
        fleet = self._fleet
        rates = {it.name: it.link_bytes_per_s for store in fleet.tier_in_use() if (it := store.report)}
        usual = statistics.median_high([rate for rate in rates.values() if rate] or [0])
        for name, rate in rates.items():
            if rate and rate < min(_SLOW_LINK_BYTES_PER_S, usual / _TIMES_WORSE):
                yield "slow_link", f"that of {name}", f"{rate / 1e6:.1f} MB/s"
        if fleet.link_users() and (fleet.meters.fetching.measured or fleet.meters.returning.measured):
            rate = fleet.link_bytes_per_s()
            self._best_link_bytes_per_s = max(self._best_link_bytes_per_s, rate)
            if _TIMES_WORSE * rate < (1e6 * (self._stated_link_mb_s or 0) or self._best_link_bytes_per_s):
                yield "slow_link", "that of the workers", f"{rate / 1e6:.1f} MB/s"
