"""A series under seeded faults. Each volume is sent, read and judged as a scan of its own."""

import asyncio
import contextlib
import random

from checker.history import Call, History
from checker.judge import Verdict, judge
from checker.lab.cluster import Cluster
from checker.lab.faults import Saboteur
from checker.lab.inspection import settled_audit
from checker.lab.plan import Plan
from checker.workload.mix import FINISH_WITHIN_S, READS_PER_S
from checker.workload.readers import POLL_S, browse, probe_apart, read_some, wait_until
from checker.workload.scans import references
from checker.workload.series import NAME, Sender, Windows

KINDS = "kill,pause,empty,old"
"""Those that a seed draws from, unless others are named."""
ALL_KINDS = f"{KINDS},flip,partition,one_way,pair,power"
_SCRUBBING_S = 900
"""A store may get 140,000 blobs. It reads 500 a second, and may have to end a pass, rest as long, and make another."""
_WINDOWS = Windows((32, 13, 32), stride=2048, first=2032)
"""Every fourth lies across the edge of two segments."""


async def run_series(seed: int, plan: Plan, cluster: Cluster, history: History) -> None:
    """Running out of time is not an error here: the judge finds what is unfinished."""
    cluster.scrubbing_s = _SCRUBBING_S
    async with cluster.running(history) as plain, asyncio.TaskGroup() as group:
        client, rng = (sender := Sender(plain, _WINDOWS, seed)).client, random.Random(seed)
        beside = [
            *map(group.create_task, (cluster.supervise(history), browse(client, sender.readable, rng, READS_PER_S)))
        ]
        saboteur = Saboteur(cluster, plain, plan)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FINISH_WITHIN_S) as limit:
                async with asyncio.TaskGroup() as sending:
                    starter = sending.create_task(sender.keep_starting(sending))
                    while not sender.readable:
                        await asyncio.sleep(POLL_S)
                    await wait_until(client, sender.readable[0].name, lambda status: status.state == "complete")
                    limit.reschedule(None)
                    beside.append(group.create_task(probe_apart(client, sender.readable[0])))
                    await saboteur.run()
                    starter.cancel()
                    limit.reschedule(asyncio.get_running_loop().time() + FINISH_WITHIN_S)
                await sender.finish()
                await asyncio.gather(*(read_some(client, volume, rng) for volume in sender.readable))
        for task in beside[1:]:
            task.cancel()
        await saboteur.wait_until_tidy()
        history.add(await settled_audit(cluster, client, sender.blobs))
        beside[0].cancel()
    history.entries += await references([detector.reference for detector in sender.detectors], at_once=3)


def judge_series(history: History) -> Verdict:
    verdict = judge(history)
    last = [None, *(call.report for call in history.all(Call) if call.scan == NAME and call.report)][-1]
    if not (last and last.state == "complete" and last.final_volumes == last.volumes):
        verdict.setdefault("everything_finishes", []).append(f"{NAME} did not finish: {last}")
    return verdict
