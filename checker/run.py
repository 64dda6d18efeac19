"""One run of the workload: in the lab under seeded faults, or against a cluster that someone else hurts."""

import asyncio
import contextlib
import functools
import os
import random
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import msgspec

from checker.history import Fault, History, Remains
from checker.judge.copies import UNSEEN
from checker.lab.cluster import Cluster
from checker.lab.facility import Facility
from checker.lab.faults import WARM_UP_S, Saboteur
from checker.lab.inspection import drained, settled_audit
from checker.lab.plan import Plan, Sequel, Step
from checker.lab.sequel import SequelRun
from checker.workload.client import Access, Client, connect
from checker.workload.groups import Groups
from checker.workload.mix import Workload
from checker.workload.readers import read_everything
from checker.workload.scans import references

RUN_WITHIN_S = 280
"""A sequel has as long again."""
ROLLBACK_WATCH_S = 8.0
Faults = Callable[[], Awaitable[None]]


async def run_in_lab(seed: int, plan: Plan, cluster: Cluster, history: History) -> None:
    if plan.at_a_facility:
        await _run_at_a_facility(plan, cluster, history)
        return
    if plan.sequel and plan.sequel.kind == "foreign":
        await asyncio.wait_for(_shelve_a_trial(cluster, seed), RUN_WITHIN_S)
    async with asyncio.timeout(RUN_WITHIN_S) as limit, cluster.running(history) as client, asyncio.TaskGroup() as group:
        supervisor = group.create_task(cluster.supervise(history))
        workload, saboteur = Workload(client, seed), Saboteur(cluster, client, plan)
        groups = Groups(client, seed, "group", workload.scans)
        async with _beside(groups, saboteur.run) as faults:
            await workload.run(faults)
            await saboteur.wait_until_tidy()
        group.create_task(_add_references(workload, groups, at_once=3))
        if plan.last_copy:
            await settled_audit(cluster, client)  # Earlier damage must be mended first.
            await saboteur.leave_last_copies()
        history.add(await settled_audit(cluster, client))
        await groups.read_frames()  # Only now, since a read would mend the damage that scrubbing has to find.
        if plan.sequel:
            due_s, began_s = limit.when() or 0, history.now_s()
            limit.reschedule(None)
            await asyncio.wait_for(_run_sequel(plan.sequel, saboteur, cluster, client), RUN_WITHIN_S)
            limit.reschedule(due_s + history.now_s() - began_s)
        if plan.in_parts:
            due_s, began_s = limit.when() or 0, history.now_s()
            limit.reschedule(None)
            await asyncio.wait_for(_run_in_parts(plan.in_parts, saboteur, cluster, client), RUN_WITHIN_S)
            limit.reschedule(due_s + history.now_s() - began_s)
        if plan.rollback:
            async with saboteur.rollback(restart_everything=seed % 2 == 0):
                await asyncio.gather(workload.revisit(ROLLBACK_WATCH_S), groups.revisit(ROLLBACK_WATCH_S))
                # An old ledger does not know the newer blobs, and must not get them removed as orphans.
                history.add(Remains(copies=cluster.copies(), archive=cluster.archived()))
                supervisor.cancel()
        else:
            store = random.Random(f"drain {seed}").choice(cluster.role("store"))
            history.add(await drained(cluster, client, store.node.name))
            history.add(await settled_audit(cluster, client))
        supervisor.cancel()


async def _run_at_a_facility(plan: Plan, cluster: Cluster, history: History) -> None:
    """Each step has a workload of its own. After it the disks are audited, and the scans before it are read again."""
    async with cluster.running(history) as client, asyncio.TaskGroup() as group:
        supervisor = group.create_task(cluster.supervise(history))
        facility = Facility(Saboteur(cluster, client, plan), cluster, client)
        workloads = [Workload(client, ~plan.at_a_facility[0].seed)]
        await workloads[0].run(lambda: asyncio.sleep(WARM_UP_S))
        audit = await settled_audit(cluster, client)
        for step in plan.at_a_facility:
            async with asyncio.timeout(RUN_WITHIN_S):
                await facility.wait_until_ready()
                workloads.append(Workload(client, step.seed, group=f"step-{len(workloads)}"))
                faults = group.create_task(facility.take(step, audit))
                await workloads[-1].run(functools.partial(asyncio.shield, faults))
                await asyncio.gather(*(read_everything(client, scan) for scan in workloads[-2].scans))
                await cluster.wait_for_repair(client, damaged={}, tidy=True)
                history.add(audit := await settled_audit(cluster, client))
        supervisor.cancel()
    history.entries += await references([maker for each in workloads for maker in each.reference_makers()], at_once=3)


async def _shelve_a_trial(cluster: Cluster, seed: int) -> None:
    """Leaves each node a second disk, from a cluster with the same configuration and other scans of the same names."""
    async with cluster.running(History()) as client:
        await Workload(client, ~seed).run(lambda: asyncio.sleep(1))
    for process in cluster.processes:
        process.note("the trial has ended")
        process.disk.swap()
    cluster.archive.swap()


async def _run_sequel(sequel: Sequel, saboteur: Saboteur, cluster: Cluster, client: Client) -> None:
    workload = Workload(client, sequel.seed, group="sequel")
    await workload.run(SequelRun(sequel, saboteur, cluster, client, workload.is_served).run)
    await cluster.wait_for_repair(client, damaged={}, tidy=True)
    client.history.add(await settled_audit(cluster, client))
    client.history.entries.extend(await references(workload.reference_makers(), at_once=3))


async def _run_in_parts(steps: list[Step], saboteur: Saboteur, cluster: Cluster, client: Client) -> None:
    async def faults() -> None:
        for step in steps:
            await workload.send_in_parts(functools.partial(saboteur.take, step))

    await (workload := Workload(client, steps[0].seed, group="parts")).run(faults)
    await cluster.wait_for_repair(client, damaged={}, tidy=True)
    client.history.add(await settled_audit(cluster, client))
    client.history.entries.extend(await references(workload.reference_makers(), at_once=3))


@contextlib.asynccontextmanager
async def _beside(groups: Groups, faults: Faults) -> AsyncIterator[Faults]:
    """The groups work for as long as the faults that this yields run, and have finished when it ends."""
    healed = asyncio.Event()

    async def faults_with_groups() -> None:
        both.create_task(groups.run(healed))
        await faults()
        healed.set()

    async with asyncio.TaskGroup() as both:
        yield faults_with_groups


async def _add_references(workload: Workload, groups: Groups, at_once: int) -> None:
    workload.client.history.entries += await references(
        workload.reference_makers() + groups.reference_makers(), at_once
    )


async def run_against(cluster_file: Path, seed: int, seconds: float, history: History, history_file: Path) -> None:
    async with connect(msgspec.json.decode(cluster_file.read_bytes(), type=Access), history) as client:
        history.add(Fault(kind=UNSEEN, roles=[], nodes=[], start_s=0, end_s=seconds))
        # A name is never used twice, so each run has a group of its own.
        workload = Workload(client, seed, group=f"check-{secrets.token_hex(3)}")
        groups = Groups(client, seed, workload.group, workload.scans)
        async with _beside(groups, lambda: asyncio.sleep(seconds)) as faults:
            await workload.run(faults)
        await groups.read_frames()
        history.save(history_file)  # The references take a while, and the cluster's answers cannot be had again.
        await _add_references(workload, groups, at_once=len(os.sched_getaffinity(0)))
