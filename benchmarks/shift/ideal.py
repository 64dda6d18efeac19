"""The ideal schedule: earlier scans first on the same cores, link and disks, with no overhead.

Work is a fluid that is saved, fetched, computed and returned. Only a slice is indivisible: one core computes it at a
time. This shares no code with the cluster's own forecast.
"""

import math
from dataclasses import dataclass

from benchmarks.shift.traffic import Offer

_STEP_S = 0.01


@dataclass(frozen=True)
class Machines:
    """Rates are of the whole cluster."""

    cores: int = 1
    updates_per_s: float = math.inf
    samples_per_s: float = math.inf
    link_bytes_per_s: float = math.inf
    disk_bytes_per_s: float = math.inf
    """Of both copies together."""
    frame_packing: float = 0.7
    slice_packing: float = 0.69

    def compute_s(self, offer: Offer) -> float:
        return offer.updates / min(self.updates_per_s, self.samples_per_s * offer.settings.columns)


class _Flow:
    """Each stage holds the share of the scan that has passed it."""

    def __init__(self, offer: Offer, machines: Machines) -> None:
        self.offer, self.saved, self.fetched, self.computed, self.returned = offer, float(bool(offer.rerun_of)), 0, 0, 0
        frames_bytes, slices_bytes = (
            offer.frames_bytes * machines.frame_packing,
            offer.slices_bytes * machines.slice_packing,
        )
        self.costs_s = {
            "saved": {"disk": 2 * frames_bytes / machines.disk_bytes_per_s},
            "fetched": {"down": frames_bytes / machines.link_bytes_per_s},
            "computed": {"cores": machines.compute_s(offer)},
            "returned": {
                "up": slices_bytes / machines.link_bytes_per_s,
                "disk": 2 * slices_bytes / machines.disk_bytes_per_s,
            },
        }
        alone_s = machines.compute_s(offer) * max(1, machines.cores / offer.settings.rows)
        self._most_computed_a_step = _STEP_S / alone_s if alone_s else math.inf

    def advance(self, now_s: float, left_s: dict[str, float]) -> None:
        offer = self.offer
        taken = 1 if now_s >= offer.end_s else (now_s - offer.start_s) / (offer.end_s - offer.start_s)
        self._move("saved", taken, left_s)
        self._move("fetched", self.saved, left_s)
        if self.saved >= 1 or not (offer.flats_last or offer.hides_center):
            self._move("computed", min(self.fetched, self.computed + self._most_computed_a_step), left_s)
        if self.saved >= 1:
            self._move("returned", self.computed, left_s)

    def _move(self, stage: str, limit: float, left_s: dict[str, float]) -> None:
        costs_s, before = self.costs_s[stage], getattr(self, stage)
        affordable = min((left_s[name] / cost_s for name, cost_s in costs_s.items() if cost_s), default=math.inf)
        setattr(self, stage, after := max(before, min(limit, before + affordable)))
        for name, cost_s in costs_s.items():
            left_s[name] = max(0, left_s[name] - (after - before) * cost_s)


def ideal_finishes_s(offers: list[Offer], machines: Machines) -> dict[str, float]:
    """`offers` are those that were accepted, in order. Re-runs give way to live scans."""
    offers = sorted(offers, key=lambda offer: bool(offer.rerun_of))
    flows, finishes_s, now_s = [_Flow(offer, machines) for offer in offers], {}, 0.0
    while flows:
        now_s += _STEP_S
        left_s = dict.fromkeys(("disk", "down", "cores", "up"), _STEP_S)
        for flow in flows:
            if flow.offer.start_s <= now_s:
                flow.advance(now_s, left_s)
        finishes_s |= {flow.offer.name: now_s for flow in flows if flow.returned >= 1}
        flows = [flow for flow in flows if flow.returned < 1]
    return finishes_s
