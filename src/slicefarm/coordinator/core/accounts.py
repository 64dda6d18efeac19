"""Counts what each group uses. See journal/expiry-and-usage.md.

A term writes only its own sums, under one key a day. With them go the workers' counters as far as they are counted, so
the next leader goes on from there, and a takeover neither loses computing time nor counts it twice.
"""

import math
from collections import defaultdict
from collections.abc import Container, Mapping

import msgspec

from slicefarm.coordinator.core.writes import Write
from slicefarm.model.accounts import COUNTED_KEY, Used, day_of, day_prefix
from slicefarm.model.scan import group_of

_SAVE_EVERY_S = 10.0
_REMEMBERED_S = 86400.0
"""A worker that is back after a longer silence has its whole life counted again."""


class Accounts:
    def __init__(self, values: Mapping[str, bytes]) -> None:
        counted = values.get(COUNTED_KEY)
        self._counted = msgspec.msgpack.decode(counted, type=dict[str, tuple[float, float]]) if counted else {}
        """By a worker's boot: its computing time that the sums have, and when it was last known, in service time."""
        self._heard: dict[str, Mapping[str, float]] = {}
        """The same for each group, of those that this leader has heard."""
        self._unsaved = defaultdict[str, Used](Used)
        self._key, self._sums = "", defaultdict[str, Used](Used)
        self._saved_s, self.is_due = -math.inf, False

    def add(self, scan: str, used: Used) -> None:
        """It is saved with the change to the scan."""
        self._unsaved[group_of(scan)].add(used)
        self.is_due = True

    def worker_reported(self, boot: str, by_group: Mapping[str, float], now_s: float) -> None:
        """The group that it worked for last comes last."""
        total_s, counted_s = sum(by_group.values()), self._counted.get(boot, (0, 0))[0]
        left_s, before = total_s - counted_s, self._heard.get(boot, {})
        if left_s <= 0:  # Reports may overtake each other.
            return
        for group in reversed(list(by_group)):
            if (share_s := min(left_s, by_group[group] - before.get(group, 0))) > 0:
                self._unsaved[group].compute_s += share_s
                left_s -= share_s
        self._counted[boot], self._heard[boot] = (total_s, now_s), dict(by_group)

    def discard(self) -> None:
        """Nothing counts before cluster version 8."""
        self._unsaved.clear()

    def save(self, term: str, unix_s: float, now_s: float, boots: Container[str]) -> list[Write]:
        """`boots` are of the workers that the leader knows."""
        if not self._unsaved:
            self.is_due = False
        if not (self.is_due or (self._unsaved and now_s - self._saved_s >= _SAVE_EVERY_S)):
            return []
        if (key := day_prefix(day_of(unix_s)) + term) != self._key:
            self._key, self._sums = key, defaultdict(Used)
        put = {}
        if any(used.compute_s for used in self._unsaved.values()):
            self._forget_workers(now_s, boots)
            put[COUNTED_KEY] = msgspec.msgpack.encode(self._counted)
        for group, used in self._unsaved.items():
            self._sums[group].add(used)
        self._unsaved.clear()
        self._saved_s, self.is_due = now_s, False
        return [Write(put | {key: msgspec.msgpack.encode(self._sums)})]

    def _forget_workers(self, now_s: float, boots: Container[str]) -> None:
        for boot, (total_s, known_s) in list(self._counted.items()):
            if boot in boots:
                self._counted[boot] = total_s, now_s
            elif now_s - known_s > _REMEMBERED_S:
                del self._counted[boot]
                self._heard.pop(boot, None)
