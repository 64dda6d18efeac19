"""Probes the disks, the link and the stores' cores. All nodes take part at once, since they may share any of those."""

import asyncio
import itertools
import logging
import secrets
import statistics

from msgspec.structs import replace

from slicefarm.blobs.client import Stores
from slicefarm.coordinator.core.measuring.probes import joint_rate
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import unavailable
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.messages.probes import LinkProbe, Probe, Probed
from slicefarm.net.complaints import Complaints

log = logging.getLogger(__name__)

_LOOK_EVERY_S = 0.05
_GRACE_S = 1.5
_WORKERS_A_STORE = 8
"""More would only queue there."""


class Prober:
    def __init__(self, term: Term, stores: Stores) -> None:
        self._term, self._farm, self._stores = term, term.farm, stores

    async def keep_probing(self) -> None:
        probes, complaints = self._farm.probes, Complaints(log)
        ways = {"disk": self._probe_disks, "link": self._probe_link, "cores": self._probe_cores}
        while True:
            await asyncio.sleep(_LOOK_EVERY_S if probes.wanted else HEARTBEAT_S)
            while (due := probes.next()) and self._farm.staffing.is_idle:
                subject, probe = due
                probes.begun(subject)
                with complaints.noting(f"Cannot measure the {subject}"):
                    await ways[subject](probe)
                probes.ended(subject, probe)

    async def _probe_disks(self, probe: Probe) -> None:
        names = [store.node.name for store in self._farm.fleet.tier_in_use()]
        answers = await asyncio.gather(*(self._stores.probe_disk(s, probe) for s in names), return_exceptions=True)
        if not (results := [answer for answer in answers if isinstance(answer, Probed)]):
            raise unavailable(str(answers[0]))
        if not self._farm.staffing.is_idle:
            return self._farm.probes.interrupted("disk")
        self._farm.fleet.meters.disks_probed((rate := joint_rate(results)) / len(results))
        return log.info(
            "%d disks take %.0f MB/s together.", len(results), rate / 1e6, extra={"event": "disks_measured"}
        )

    async def _probe_cores(self, probe: Probe) -> None:
        fleet, brief = self._farm.fleet, replace(probe, seconds=probe.seconds / 2)
        calls = (self._stores.probe_cores(store.node.name, brief) for store in fleet.tier_in_use())
        answers = await asyncio.gather(*calls, return_exceptions=True)
        if not (shares := [answer for answer in answers if isinstance(answer, float)]):
            raise unavailable(str(answers[0]))
        if not self._farm.staffing.is_idle:
            return self._farm.probes.interrupted("cores")
        fleet.meters.cores_probed(each := statistics.fmean(shares), statistics.fmean(fleet.store_cores() or [1]))
        return log.info("A store's thread gets %.2f of a core.", each, extra={"event": "cores_measured"})

    async def _probe_link(self, probe: Probe) -> None:
        rates, each_way = [], replace(probe, most_bytes=probe.most_bytes // 2)
        for fetching, returning in (True, False), (False, True), (True, True):
            rates.append(await self._link_rate(each_way, fetching, returning))
            if not self._farm.staffing.is_idle:
                return self._farm.probes.interrupted("link")
        self._farm.fleet.meters.link_probed(*rates)
        text = "The link carries %.0f MB/s to the workers, %.0f from them, and %.0f both ways at once."
        return log.info(text, *(rate / 1e6 for rate in rates), extra={"event": "link_measured"})

    async def _link_rate(self, probe: Probe, fetching: bool, returning: bool) -> float:
        farm, tier = self._farm, self._term.running_tier()
        workers = farm.fleet.link_users()[: _WORKERS_A_STORE * len(tier)]
        stores = dict(zip((worker.report.boot for worker in workers), itertools.cycle(tier)))
        order = LinkProbe(secrets.token_hex(8), probe, fetching, returning, stores)
        farm.link_probe_changed(order)
        answers = farm.probes.answers
        await self._term.until(order.id, lambda: len(answers) == len(stores), probe.seconds + _GRACE_S)
        farm.link_probe_changed(None)
        if 2 * len(answers) <= len(stores):
            raise unavailable(f"Only {len(answers)} of {len(stores)} workers answered.")
        return joint_rate(answers.values())
