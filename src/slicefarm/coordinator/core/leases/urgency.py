"""The order in which one worker serves its scans.

Earlier scans go first. But a scan that ends sooner passes those that are still acquiring, if the worker can catch up
with them before their last frames.
"""

from dataclasses import dataclass

from slicefarm.coordinator.core.scan import Scan

_SPARE_S = 0.5
_SPARE_FACTOR = 1.15
"""Forecasts may be this far out without delaying the scan that was passed."""


@dataclass(slots=True)
class _Turn:
    scan: Scan
    done_s: float


def in_order(work_s: dict[Scan, float]) -> list[Scan]:
    """`work_s` is what the worker has left to do for each scan, the earliest scan first."""
    turns: list[_Turn] = []
    for scan, own_s in work_s.items():
        place = len(turns)
        while place and _can_wait(turns[place - 1], scan, own_s):
            place -= 1
            turns[place].done_s += own_s
        turns.insert(place, _Turn(scan, own_s + (turns[place - 1].done_s if place else 0)))
    return [turn.scan for turn in turns]


def _can_wait(turn: _Turn, other: Scan, other_s: float) -> bool:
    left_s = turn.scan.arrival.left_s
    return left_s > max(other.arrival.left_s, _SPARE_FACTOR * (turn.done_s + other_s) + _SPARE_S)
