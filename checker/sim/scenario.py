"""One seed's run: work under faults, then time to finish and to repair, and then the judge."""

import asyncio
import contextlib
import itertools
import math
import random
from collections.abc import Awaitable, Collection

from checker.history import Fault, History, Remains
from checker.judge import judge
from checker.lab.inspection import drained, settled_audit
from checker.run import ROLLBACK_WATCH_S
from checker.series import judge_series
from checker.sim.faults import Saboteur
from checker.sim.kernel import kernel
from checker.sim.plan import TARGETS, WORK, Plan, draw_plan
from checker.sim.rebuilding import back_up, lose_and_rebuild, rolled_back
from checker.sim.rig import Rig
from checker.sim.work import Work
from checker.workload import series
from checker.workload.client import Client
from checker.workload.mix import FINISH_WITHIN_S

_FAULTS_WITHIN_S = 600
_MORE_WORK_S = 5
"""After the last fault has begun, new work begins for no longer."""


async def run(faults: Collection[str] = TARGETS, work: Collection[str] = WORK) -> None:
    """The seed picks among those kinds."""
    plan = draw_plan(kernel.chance("plan"), faults, work)
    kernel.note(plan.summary)
    async with (rig := Rig(plan.layout, plan.link_mb_s)).running(history := History()) as client:
        clients = Work(rig, client, kernel.chance("work"))
        saboteur, rng = Saboteur(rig, client), kernel.chance("rebuild")
        backup = asyncio.create_task(back_up(rig, rng.uniform(0, plan.busy_s)))
        try:
            await _work_under_faults(plan, saboteur, clients)
            await _settle(rig, client, saboteur, clients)
            if "drains" in plan.work and not clients.series and "rollback" not in plan.work:
                await _empty_a_store(rig, client, rng)
            if "rebuild" in plan.work:
                async with asyncio.timeout(2 * FINISH_WITHIN_S):
                    await lose_and_rebuild(rig, client, clients, await backup, rng)
                await _settle(rig, client, saboteur, clients)
            elif "rollback" in plan.work:
                with rolled_back(rig, history, await backup, restart_everything=rng.random() < 0.5):
                    await _for(ROLLBACK_WATCH_S, clients.revisit())
                    history.add(Remains(copies=rig.copies(), archive=rig.archived()))
        except TimeoutError:
            kernel.fail("The clients have not finished, although the faults have healed.")
    history.entries += await clients.references()
    for promise, evidence in (judge_series if clients.series else judge)(history).items():
        kernel.fail(f"{promise} is broken {len(evidence)} times: {evidence[0]}")


async def _work_under_faults(plan: Plan, saboteur: Saboteur, work: Work) -> None:
    over = asyncio.Event()
    async with asyncio.timeout(_FAULTS_WITHIN_S) as limit, asyncio.TaskGroup() as group:
        if plan.steps and (lone := plan.steps[0]).lone:
            group.create_task(_for(lone.for_s + 1, (await work.probes())()))
        group.create_task(work.run(plan.work, over))
        asyncio.get_running_loop().call_later(plan.busy_s + _MORE_WORK_S, over.set)
        await asyncio.gather(saboteur.run(plan.steps), asyncio.sleep(plan.busy_s))
        over.set()
        limit.reschedule(asyncio.get_running_loop().time() + FINISH_WITHIN_S)
    kernel.note("The clients have finished.")


async def _settle(rig: Rig, client: Client, saboteur: Saboteur, work: Work) -> None:
    history = client.history
    async with asyncio.timeout(FINISH_WITHIN_S):
        await work.read_back()
    await rig.wait_for_repair(client, saboteur.damaged, tidy=True)
    if "unconfirmed_deletions" in rig.alarms and _may_doubt_deletions(history):
        async with rig.client() as operator:
            await operator.confirm_deletions()
        await rig.wait_for_repair(client, saboteur.damaged, tidy=True)
    if work.series and not work.series.is_deleted:
        async with rig.client() as operator:
            history.add(await settled_audit(rig, client, work.series.blobs, (await operator.recipe(series.NAME)).id))
    else:
        history.add(await settled_audit(rig, client))
    async with asyncio.timeout(FINISH_WITHIN_S):
        await work.read_frames()  # Only now, since a read would mend the damage that scrubbing has to find.


def _may_doubt_deletions(history: History) -> bool:
    """Two stores were down together after a fault of the ledger. docs/retention.md then asks the operator."""
    faults = [each for each in history.entries if isinstance(each, Fault)]
    since_s = min((fault.start_s for fault in faults if "ledger" in fault.roles), default=math.inf)
    outages = [(node, fault) for fault in faults for node in fault.nodes if node.startswith("store")]
    return any(
        one != other and max(its.start_s, others.start_s, since_s) < min(its.end_s, others.end_s)
        for (one, its), (other, others) in itertools.combinations(outages, 2)
    )


async def _empty_a_store(rig: Rig, client: Client, rng: random.Random) -> None:
    store = rng.choice([store for store in rig.role("store") if store.zone == "tier"]).name
    client.history.add(await drained(rig, client, store))
    await client.insist(client.drain, store, False)


async def _for(seconds: float, endless: Awaitable[object]) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await endless
