"""When the disks, the link and the stores' cores are probed. The shell does so only while no scan gets anywhere."""

import math
import statistics
from collections.abc import Collection
from typing import Literal

from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.model.config import ClusterConfig
from slicefarm.model.messages.probes import Probe, Probed

Subject = Literal["disk", "link", "cores"]

_SHORT = Probe(seconds=0.5, most_bytes=16 << 20)
_THOROUGH = Probe(seconds=1.0, most_bytes=256 << 20)
_STEADY_S = 0.25
"""Nodes that start together are probed together."""
_INHERITING_S = 1.5
_GROWTH = 1.25
"""A few workers may be unable to fill the link."""
_SURE_FOR_S = 120.0
_SUBJECTS: dict[str, Subject] = {"link": "link", "disk": "disk", "stores": "cores"}
_STARVED_FOR_S = 20.0
"""Starved stores are probed this often, so that the reading is neither forgotten nor kept for too long."""


def joint_rate(results: Collection[Probed]) -> float:
    """Of nodes that began together. One that was held up does not stretch the time of all."""
    return sum(result.size_bytes for result in results) / statistics.median_high(result.seconds for result in results)


class Probes:
    def __init__(self, fleet: Fleet, config: ClusterConfig) -> None:
        self._fleet, self._link_is_stated = fleet, config.link_mb_s is not None
        self._subjects = {} if config.capacities else _SUBJECTS
        self._is_spread = len({store.host for store in config.membership.values()}) > 1
        """Its disks and link may be too fast for a short probe, so a thorough one follows."""
        self._nodes: tuple[set[str], int] = set(), 0
        """The boots of the tier's stores, and the number of workers behind the link."""
        self._changed_s = 0.0
        self._probed_stores, self._probed_workers = set[str](), 0
        self._probed_cores, self._cores_at_s = set[str](), -math.inf
        self._doubted = set[Subject]()
        self._thorough_at_s: dict[Subject, float] = {}
        self.running = False
        self.answers: dict[str, Probed] = {}
        """To the fleet's `link_probe`, by the workers' boots."""

    def time_passed(self) -> None:
        fleet = self._fleet
        if (nodes := self._present()) != self._nodes:
            self._nodes, self._changed_s = nodes, fleet.now_s
        if fleet.meters.inherited and fleet.now_s < _INHERITING_S:
            self._probed_stores = nodes[0] if fleet.meters.disk.measured else set()
            self._probed_cores = self._probed_stores
            self._probed_workers = nodes[1] * fleet.meters.fetching.measured

    def doubt(self, resource: str) -> bool:
        """Even an idle cluster would refuse a scan for this. Returns whether a better look at it is to come."""
        subject = self._subjects.get(resource)
        if subject and self._fleet.now_s - self._thorough_at_s.get(subject, -math.inf) > _SURE_FOR_S:
            self._doubted.add(subject)
        return subject in self._doubted

    @property
    def wanted(self) -> list[Subject]:
        stores, workers = self._present()
        grown = workers > _GROWTH * self._probed_workers and not self._link_is_stated
        due: dict[Subject, bool] = {"disk": not stores <= self._probed_stores, "link": grown}
        is_old = self._fleet.meters.starvation.holds and self._fleet.now_s - self._cores_at_s > _STARVED_FOR_S
        due["cores"] = is_old or not stores <= self._probed_cores
        measurable = (subject for subject in due if stores and subject in self._subjects.values())
        return [subject for subject in measurable if due[subject] or subject in self._doubted]

    def next(self) -> tuple[Subject, Probe] | None:
        if self._fleet.now_s - self._changed_s < _STEADY_S or not (wanted := self.wanted):
            return None
        subject = min(wanted, key=self._doubted.__contains__)
        return subject, _THOROUGH if subject in self._doubted else _SHORT

    def begun(self, subject: Subject) -> None:
        """One that fails is not repeated until a refusal casts doubt, so nodes that cannot answer hold up nobody."""
        self.running, (stores, workers) = True, self._present()
        if subject == "disk":
            self._probed_stores = stores
        elif subject == "cores":
            self._probed_cores, self._cores_at_s = stores, self._fleet.now_s
        else:
            self._probed_workers = workers

    def interrupted(self, subject: Subject) -> None:
        """A scan began meanwhile, so the probe saw only a part of the resource."""
        if subject == "disk":
            self._probed_stores = set()
        elif subject == "cores":
            self._probed_cores = set()
        else:
            self._probed_workers = 0

    def ended(self, subject: Subject, probe: Probe) -> None:
        self.running = False
        if probe == _THOROUGH:
            self._doubted.discard(subject)
            self._thorough_at_s[subject] = self._fleet.now_s
        elif self._is_spread and subject != "cores":
            self._doubted.add(subject)

    def _present(self) -> tuple[set[str], int]:
        fleet = self._fleet
        return {store.report.boot for store in fleet.tier_in_use() if store.report}, len(fleet.link_users())
